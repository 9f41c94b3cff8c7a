# Calmer doors

[At full size](where-the-time-goes.md#the-full-size), the producers' doors took 1.9 million connections in five minutes, where 200,000 were needed. Members' slowest 1% of acks took 1.5 s, and clients' 5 s.
The first two sections are from that run's counters, which were read every 5 s.

## Why connections ended

| connections | why | now |
|--:|---|---|
| 1,025,000 | A node ended one whose map was from before a move, or that a door wanted elsewhere. One counter has both. In the settled time only the crews that had lost partitions ended any, so those were all of the first kind. | A move ends none for its map, and a door moves fewer. |
| 248,000 | "No way to an owner". Members reset them 1.2 s after an owner went silent, and reset the new ones too: 12,600 a second at the worst. | As before. Holding them was tried, and [taken back](#the-hold-was-taken-back). |
| 117,000 | A door reset those of a frozen or cut node. | As before. |
| 71,000 | A node that was cut off shed them. Doors had probably reset most already. | As before. |

Those of killed and stopped nodes, and 280,000 that only asked for Metadata, are most of the rest.

**The 4,000 a second were mostly the bench's fault.** 41 partitions moved in the first 25 s. A node then closed each connection that brought one of those, at a quiet moment, so that its client would ask for Metadata.
franz-go reads no idle connection. It loses its next append, backs off, and asks. The bench's light copy of it saw the end at once, dialled again without asking, and was sent away again 5 to 10 s later.
So a machine had 65 broken connections a second and 5 requests for Metadata. The copy now does as franz-go does, and a story in `TestALightProducerMeetsEachFaultAsFranzGoDoes` compares the two.

The copy had a second fault. In a later, overloaded run one append failed on "an orderly end before the first answer", in the second in which a stopping node exited. We found no way for that node or the door to send a FIN there.
But Linux tells of a reset once, and the copy ignored a failed write and went by its reader, which then sees an orderly end. A story shows that, and it is mended. That it was this run's cause is an inference.

## Where the acks waited

The number of events that wait somewhere is the time that they spend there in each second. These are means.

| events | settled | under failures | share of the rise |
|---|--:|--:|--:|
| due and not acknowledged | 99,000 | 268,000 | |
| read by a member, and not decided | 91,000 | 122,000 | 18% |
| at 1,080 connections that members' windows held back, at ten each | 0 | 11,000 | 6%, by arithmetic |
| backing off after 4,400 broken connections a second, at two each | | 9,000 | 5%, likewise |
| waiting for Metadata after 210 refusals a second, at five each | 0 | 1,000 | 1%, likewise |
| the rest: behind an earlier request of their connection | 8,000 | 125,000 | 70% |

**A wrong guess:** we expected handshakes and back-offs. But a client has five requests in flight on a connection, and replies leave in order. So a stalled lane stops every connection that carries it.
Those doors had `--lanes-per-broker 4`, which gave 22 lanes five brokers. A long takeover or move therefore stopped up to a fifth of all events, and not a twenty-second. With a quarter's four to six lanes the flag does nothing, which flattered that run.

The last row is a remainder, so we tried it in virtual time: 26 nodes, 12 lanes, and 24 franz-go producers of 15 events a second behind a door. Each cell has three seeds.

| | a lane a broker | three |
|---|---|---|
| acks over 1 s, when one lane's puts take 3 s longer for 3 s | 97, 85, 79 | 217, 201, 281 |
| acks over 0.3 s, when three owners freeze in turn | 31, 32, 54 | 59, 49, 95 |

A short stall spreads less, since many connections send that lane nothing meanwhile.

No node can mend that. An early REQUEST_TIMED_OUT makes franz-go back off from the whole broker, and NOT_LEADER_OR_FOLLOWER holds the partition for up to 5 s. So [the manual](../docs/doors.md#many-producers-on-a-large-cluster) now gives the flag's price.

**Reads were late mostly because acks were.** Their p99 of 7 s counts from when an event was due. From the ack it was 0.57 s for Java, and 0.50 for librdkafka.
But on six of 42 machines some partitions fell 40 to 60 s behind while nothing moved, until about 245 s. No node's reads of the store or bytes sent show it, and we have not found why.

## A move nudges, and ends no connection

| option | |
|---|---|
| End the connection, as before. | It costs two handshakes, and franz-go's back-off from the whole broker. A reader kept its old crew following the new lane for 5 to 10 s first, and a large lane takes 2 s to load. |
| Give a hint with the new leader (KIP-951). | Clients take one only with a higher leader epoch, and a door's [never rise](bugs/door-remade-topic.md). |
| Name the new broker as a preferred replica. | Not tried. Java takes only one that Metadata has listed, and a reader may ask for Metadata at any time anyway. |
| Tell producers nothing. | Their appends take one hop in any case. But after a split the old crew would keep all the load for five minutes, with half of its members. |
| **Refuse a reader its moved partitions at once, and a producer one batch if a fifth of them stray.** | Chosen. It is the nudge that direct clients get. |

A producer is nudged only once nothing has moved for 5 s. Otherwise franz-go may just have had Metadata, and would hold the partition until it may ask again.
A reader that is still back after a second is served, since this node may be the one that is out of date.

These are the 30 s after one lane split into three or four, in virtual time, with 10 nodes, 20 franz-go producers and three readers. Each cell is the median and the range of eight seeds. Both builds have the same rules for lanes.

| | before | after |
|---|---|---|
| from due until read, p99, ms | 690 (432 to 1,051) | 380 (309 to 522) |
| the latest read | 1,520 (1,343 to 1,770) | 950 (711 to 1,088) |
| reads over 1 s, of 15,000 | 58 (17 to 157) | 1 (0 to 9) |
| MB of feeds since the start | 20.5 (17.7 to 22.1) | 16.3 (15.3 to 18.4) |
| acks over 0.3 s, of 5,000 | 59 (33 to 74) | 49 (26 to 76) |
| connections ended | 130 (104 to 143) | 107 (90 to 120) |

An earlier run of the new build had 78 reads over 1 s in one seed of three, and the latest took 2.0 s.
**Most connections still ended.** That split deals two thirds of the members to other lanes, and the door then moves their clients, with a reset at a quiet moment. A move between lanes that keep their crews has no such cause.
Java 2.8 and 4.4 and librdkafka each followed a split behind a door, with no complaint and at most one refused batch.

## An owner that has gone silent

A member gives up on an owner after 1.2 s, if other nodes are still thought to hear it. In a burst of failures that word was late, and 23 members reset every connection that brought the lane a batch, at up to 1,400 a second each.
The door led the clients to members that did the same. franz-go doubles its back-off each time.

Whether the fault is the member's own is already judged: it then gives up its place in the crew, and doors hear of that. So a door's patient append is now refused for a lost link only after that, or after the usual 3 s.
Only the pure core's test shows this. No run has had such a burst since.

## A member that comes back

A door evens a crew out until no node has a fifth more than the emptiest. So every failure moved its clients twice. In a crew of seven or more, a node must now have a fifth more than its share too, and the next failure fills the empty one.
We first began by that rule in every crew, and then evened it out fully. That gained small crews nothing, and turned a slow drift of weights into bursts.
Four freezes in a crew of nine ended about 100 connections. The door moved 43 to 47 more before, and 2 to 6 with that first rule, in three seeds of virtual time. The longest ack was 0.7 to 0.8 s either way.

## Pings

120 doors asked 96 nodes ten times a second. An idle door used 0.18 of a core, so pings were about 21 of the doors' 55 cores. They were 7.6% of eight members' profiles, and waking every watch at each change of the view was 2.1% more.

Bytes for a client already counted as a sign of life. Now they also stand for the answer to a ping, which goes once they have stopped for 100 ms. So a node's silence is noticed as soon as before.
A node with no clients is asked once a second, and must answer before it gets one. Three nodes are always asked, for their views. If fewer than two have been heard lately all are, since silence counts only while others answer.
In the keeper's test a door with 96 nodes sends 123 pings a second, where it sent 960.

On a quiet 32-core machine, 32 nodes and 16 doors had ten cores. The builds took turns. The host was busy in the first pair.

| cores used | before | after |
|---|---|---|
| doors with no clients | 1.03, 0.86, 0.72 | 0.64, 0.32, 0.36 |
| nodes with no clients | 3.44, 3.14, 2.82 | 3.38, 2.16, 2.09 |
| doors, at 1,500 events a second each | 2.27, 2.37, 2.31 | 2.24, 2.11, 2.09 |
| nodes, at that load | 4.36, 4.47, 4.43 | 4.48, 4.40, 4.39 |

So the loaded nodes show no gain here, where they have an eighth of the doors and the ten cores are nearly full.

| not built | |
|---|---|
| Nodes send beats, unasked. | That saves half at most. |
| Watch only the nodes that have clients. | A door needs the others just when something has failed. |
| A cheaper encoding than JSON. | It was a sixth of a ping's cost to a node. |

## All together

An outside rig ran `checkout-churn` through four doors on that machine, with the builds in turn. In the runs with \*, its processors waited 48 to 93 s for the host's. The old build's first run did not end within the 140 s that we allowed.

| | ack p99, ms | the latest read |
|---|---|---|
| before | none\*, 291\*, 245 | none\*, 1,034\*, 853 |
| after | 239, 252\*, 242 | 735, 751\*, 833 |

So nothing got slower, and there is no sure gain at this size. An earlier set on 22 cores was void, since the rig itself was late: 6,021, 469 and 402 ms before, and 591, 494 and 448 after.

## What a member's failure costs now

At a quarter of Kestrel with these changes, members' failures made about 13% of the acks over 1 s. The longest after a freeze took 1.4 to 1.7 s, and after a kill 1.0 s, while the mates' own acks stayed under 0.5 s.
By arithmetic that is 0.4 s until the reset, 0.3 of franz-go's back-off, 0.4 of waiting for a handshake, and the ack. Between two and nine nodes took the connections of each.

| not tried | |
|---|---|
| Spill a crowd at eight waiting clients, and not 16. | Each door counts its own, so a node's queue is that times the number of doors. It might save 0.2 s. But a door cannot tell readers, which make their new node load a lane. |
| End a stopping node's busy connections with a reset too, just after their last ack. | A quarter to a half of them find no quiet moment, get a FIN, and so back off. The reset must not overtake that ack. |
| Shed a held-back member's clients sooner. | Its share falls by a sixteenth each second, to five eighths, and doors then take 20 s. |

## Handshakes

They were 8% of those profiles, at about 0.6 ms each. Of that, X25519 took 22%, ML-KEM 22% and the ECDSA signature 12%. Nodes give session tickets, but each with a key of its own, so a client that changes nodes cannot resume.
A stock franz-go keeps no sessions. And TLS 1.3 repeats the key exchange when it resumes, so only the signature would be saved. A shared key would also have to be rotated. So we did not build it.
With an RSA certificate it might pay for Java. We kept ML-KEM, which clients ask for to protect what is recorded today.

## The hold was taken back

With a door's appends held while the member kept its place, a stock franz-go waited 3.5 to 8.4 s at worst in six runs of `make chaos-doors`, mostly in a cut between nodes. The run fails at 10 s. The one run before it had 2.4 s.
We guess that the hold's 3 s, a refusal and franz-go's 5 s wait for Metadata came one after another, and did not trace it. Only a unit test had shown a gain, so commit ce2c6ce3 was reverted.
The next run, without the hold, still had a wait of 5.3 s. So the hold was at most a part of it, and the cause was [a refusal on the next connection](bugs/refused-after-a-reset.md).
