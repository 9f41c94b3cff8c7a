# Doors at Kestrel's size

## The question

Kestrel has 40,000 producers with TLS, and is to run on 48 nodes of four cores. A process there may have 20,000 open files, which is 17,950 connections for a node and 9,660 for a door. Do the connections fit?
This is arithmetic, from before [the runs](kestrel-through-doors.md).

## The arithmetic

A producer has a connection for each leader. A stock franz-go has about two more, which are idle, and give way when a node or a door is full. Owners with three members take no clients, and two nodes are reserves.
A handshake costs a node 0.5 ms with ECDSA, and four times that with RSA.

| lanes | lanes a broker | connections | a serving node has | if one fails, each of its mates has | handshakes at each mate | doors that they fill |
|--:|--:|--:|--:|--:|--:|--:|
| 8 | 1 | 320,000 | 8,000 to 10,000 | 10,000 to 13,300 | 1.0 to 1.7 core-s | 34 |
| 8 | 2 | 160,000 | 4,000 to 4,400 | 4,400 to 5,000 | 0.3 | 17 |
| 12 | 1 | 480,000 | 13,300 | **20,000** | 3.3 | 50 |
| 12 | 3 | 160,000 | 4,400 | 5,000 | 0.3 | 17 |
| **14** | 1 | 560,000 | 13,300 to 17,100 | **20,000 to 30,000** | 3.3 to 6.4 | 58 |
| **14** | 3 or 4 | 160,000 | 3,300 to 5,700 | 3,600 to 6,700 | 0.2 to 0.5 | 17 |
| 16 | 1 | 640,000 | 17,100 | **30,000** | 6.4 | 67 |
| 16 | 4 | 160,000 | 4,300 | 4,800 | 0.3 | 17 |

So eight lanes fit until a crew loses two members, and twelve do not. The sizing rule gives Kestrel fourteen.
Even with more files, a node fails every four seconds, and its few mates would each spend a second or more of processor on handshakes.

## The options

| option | |
|---|---|
| Four brokers for every writer, each leading to any node. | Every owner would hear from every member, in frames of about one append. |
| Tell writers from readers, and give only writers fewer brokers. | A node cannot. franz-go and Java ask for Metadata alike for both, and on connections that do neither. |
| Choose a writer's lanes by a hash of its name. | All producers at one address would choose the same. |
| **A door's flag: up to four neighbouring lanes share a broker, which leads to all their crews.** | Chosen. The operator knows which doors stand at the producers' sites. All of a door's clients still have one map, and the door still spreads them. |

At first the lanes that were left over had a broker of their own. With thirteen lanes that left one crew with all 40,000 connections again, so they are now dealt among the others. Lanes share by their numbers, busy or not. So after many have retired, a broker may have few nodes.

It is off by default, since a reader behind such a door makes its node follow all four lanes. A node of an earlier build ignores the flag, and its clients are still served.

## A sixteenth through one door

`slice` did not keep up through one door, with an ack p99 of 13 s. It has one lane, but a door's client has four leaders at least. So its 3,600 producers need 14,400 connections, and the door could have 9,660.
Here is one run of each at 37,500 events/s, with the nodes, the store, the door and the clients all on eight cores. The bench was overloaded in both, and far more in the first.

| producers | groups | connections | refused as `full` | acked a second | ack p99 | failed appends |
|--:|--:|--:|--:|--:|--:|--:|
| 3,600 | 12 | 9,660 | 29,863 | 25,092 | 23.9 s | 2,332 |
| 2,200 | 2 | 8,868 | 0 | 37,760 | 261 ms | 0 |

The door took 1.3 cores in the second. In the first, groups fell behind retention. Its appends failed on a FIN before a connection's first answer, which franz-go takes for a wrong setting.
We infer that the full door closed, as idle, connections whose starved clients had shaken hands and then sent nothing for 3.5 s.

The door's count of accepted connections also showed a fault in the bench: ten for each producer, where five were due. A light producer took a door's leader epoch of -1 for older than its own first value of 0.
So it ignored five Metadata replies, at the cost of five handshakes and 1.25 s. Both runs had that fault, which is mended.

## For the run

- Give the producers doors with `--lanes-per-broker 4`, and the groups others without it.
- Run 32 doors or more for the producers, at 1,250 each. That is 7,500 connections with the idle ones. Their 600,000 requests a second take about 24 cores in all.
- The groups' 7.2 GB/s take their doors another three cores.
- Use an ECDSA certificate.
- Watch the owners. Each gets its appends from four times as many members, so its frames are smaller. If that fills them, try 2.
