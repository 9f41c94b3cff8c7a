# Doors: what an independent review found

The review read both sides of a [door](doors.md), and ran 60 end-to-end tests that were written for direct clients through one. 42 passed. Most others need a node to be named in Metadata, and one found a fault. Each fault below has a test that failed before its fix.

## A door that wakes

A node that wakes refuses old requests ([waking.md](waking.md)), since their clients may have gone on elsewhere. A frozen door keeps such requests just the same, and delivers them to nodes that never paused.
In the test, a DeleteRecords from during the freeze removed five later events, a commit went back from 10 to 1, and two abandoned appends were stored.

| option | |
|---|---|
| Rely on the client's FIN, which follows its request. | The door passes the request on first, and the node can carry it out before the FIN comes. KafkaJS gives up without closing. |
| Tell the nodes of the pause, on the watch. | Nothing orders a watch against the relayed connections, and the door cannot put a word into a stream of TLS. |
| Reset a connection when its client next speaks. | An idle producer with `acks=0` would lose its next events, any time later. |
| **Reset all connections at once, and check again before each write to a node.** | Chosen. The check is a reading of the clock. Answers that came during the pause are delivered first. |

Connections in the listen backlog are as old. To reset all that arrive in the next half second would hit the clients that are coming back, and franz-go stops naming itself after two resets.
So each listener notes when it is first empty after a pause. Its accept has a deadline of a second, which any pause makes run out.

What is left is a pause between that check and its system call, and bytes in the kernel of a machine that is suspended whole. To a node both are a network's delay.

## Nodes that are cut off together

Two nodes that lose the store and the other nodes in one cut have no witness, and to them it is an outage in which the others froze. They answered the door and wanted clients. Members and producers without idempotence stayed there for as long as the cut lasted.

A node cannot tell the two cases apart, and if it sheds its clients in an outage their waits to connect double. The door sees both sides. So a node reports that its store is silent, the door takes its views from nodes whose store is not,
and it resets the clients of a storeless node that such a view has lost.

The other way round, an unfit node reset its clients every second even if their door could reach no other, as with the last node of two in an outage. Each ping now says whether the door has another node that wants clients.

## Order without idempotence

- Behind a door a route has connections at several nodes, and the fence compared their times of opening, which are on each node's own clock. A namesake's new connection at a young node vouched for an abandoned one at an old node, whose late batch was stored. Each node now has its own voucher.
- To spare them all refusals, doors' producers were marked as if they had `acks=0`. An overloaded lane reads that mark too, and kept their batches long after they had been sent again. They now only count as sharing a name.

- A stopping node stopped reading a busy producer, and closed once it had answered the rest. librdkafka with `retries=0` failed all that it sent meanwhile: 74 and 95 events in a rolling restart of three nodes.
  It repeats a refusal even with that setting, so its new batches are now refused once the lanes have moved, and its connection falls quiet. The same two runs then had no error.

## Strangers at the door port

256 silent connections held the listener for 2 s at a time, while the watch went on answering, so doors kept sending clients. Now the oldest gives way. One address could also take all 1,024 watches, and no door that started later could use that node.

## Smaller things

- DeleteRecords and DescribeProducers are refused while a lane has no owner. A direct client's Metadata waits for one, and a door's does not, so franz-go used up its tries in one takeover. Behind a door they now wait themselves.
- franz-go 1.20.7 greets on one connection and produces on another, now often at another node. A door's client that does not greet gets `doubt-in-transactions`, which harms nobody.
  We did not give such clients the oldest releases' producer epoch, since `no-refusals` could mislead any other client. That stays in `unrecognised-franz-go`.
- A node that had stopped in good order closed its watches with a reset, which doors take for a death.
