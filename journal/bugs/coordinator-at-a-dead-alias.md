# franz-go dialled its coordinator at an alias that had died

**Found by** killing the three nodes in turn under the franz-go loop of `test/apps`, again and again. On crowded cores two of some 400 kills stalled an instance, for 48 and 170 s.
On idle cores, where a kill came every 7 s, five of six clusters stalled for good within 21 kills. Any such stall fails `TestALoopCopiesExactlyOnce/franz-go`, which has six kills.

## How it stalls

A broker's id follows from its address, so a node that is started again has its old one.

1. Node 2 is killed. The client is given node 3's address for that id, as an [alias](../leaving-a-frozen-node.md#aliases), and keeps it.
2. Node 2 is back, and node 3 is killed. Node 2 takes the shards.
3. FindCoordinator names node 2, with its true address. franz-go takes only the id, dials node 3's address, and asks again.

A failed append or fetch makes franz-go ask for Metadata, but a failed EndTxn does not. Its group's loop would, and waits for a lock that `End` holds. So nothing ends this but Metadata's age of five minutes, or node 3's return.
If it was sending its offsets, it gives up and closes. Its LeaveGroup then fails in the same way, and the others wait 45 s for it.

## Why the alias stayed

**A wrong guess** was that the hint had crossed the client's last request for Metadata. We built two cures for that: no alias for a killed node, and a second nudge after one.
Then a loop in virtual time counted the clients that still had an alias 6.5 s after a kill. Neither cure changed that.

| | clients with an alias, of 192 |
|---|--:|
| before | 45 |
| no alias for a killed node | 41 |
| a second nudge | 38 |
| **a killed node is not taken for frozen** | 0 |

The aliases came only with a node's second death. A node that has just started knows each earlier process by its heartbeat, and has not seen it hang up. Such a process was not counted as silent
[while another had its broker id](../what-a-failure-costs.md#a-node-that-had-started-again-was-taken-for-frozen), and so it was again once that one was killed. Metadata keeps a silent node's alias for 13 s, on purpose.

**The first fix.** A process that has been replaced stays so. `TestANodeThatIsKilledAgainIsNotSilentForItsFirstProcess` fails without it.

## After a real freeze

An alias for a node that was frozen stalls EndTxn in the same way, and a producer is not nudged to drop it.

**The second fix.** While some node is absent, franz-go is not sent to a transactions' coordinator that has come, or come back, in the last six minutes. The node that it asked names itself, and serves it as a deputy.
franz-go asks its brokers in turn, so one right address is enough. Its EndTxn then takes one more hop, until it next looks for its coordinator.

| option | |
|---|---|
| Name itself when a connection asks the same again. | Built first. The commits took up to 8.7 s, against 1.2 s now. Among 60 nodes the second question would come minutes later. |
| Stand in only for a coordinator that this node has seen absent. | Built second. A node that has just started has seen nothing, and may be the only one that the client can reach. The five stalls above were with this. |
| Name an id that the client lacks, so that it asks for Metadata. | That reply would be untrue. |
| The same rule for a group's coordinator. | Not built. A deputy sends a member home, so that would have to change too, for every franz-go member in a cluster that keeps losing nodes. |

`TestFranzGoCommitsThoughItHasItsCoordinatorAtADeadAlias` failed 4 runs of 4 without any such rule, and 1 of 3 with the second option.

## Since

With both fixes, the loop had no stall in 357 kills on idle cores, where it had eight in about 200. `TestALoopCopiesExactlyOnce/franz-go` passed 24 runs of 24.

**What is left.** A node that started after the alias died knows of no absence. And a group's coordinator can still be at a dead alias for 14 s after a freeze, as in `refused-at-an-alias`.
