# Readable without an owner

The brief promises that an acknowledged event is readable within 2 s, and names no conditions. We promised it for one fault at a time on a sound
store, and the checker left about 40% of its probes unjudged. An independent review broke even that: in a hand-over with no fault at all, and on
5,120 partitions with one-core nodes. Both times the event was safe in the store, and its reader was waiting for a takeover, which is three puts in a row.

## Any node can read a lane

A segment in the unbroken run after a checkpoint is committed, whoever seals later. So a node can fold a lane and serve it with no owner and
no put: a *mirror*, which has since become part of the [replica](one-replica.md). It may be late, never wrong. An answer that claims to be the latest takes a look that began after the question, and
then the listing of rule 3. The two must be in that order, or a slot could be collected between them.

| option | |
|---|---|
| Make takeovers faster. | No help on a store that refuses puts, or when the successor fails too. |
| Serve from the heir's own fold. | The heir is one sequential procedure, and a seal that hangs stops it. Instead it gives the mirror a copy before each step, without the producers. |
| Catch up as a follower does, reading 32 slots, then 64, and so on. | Four rounds after the checkpoint for a busy lane, and two more for each epoch. |
| **List the slots, and read them and the open records at once.** | Three round trips from nothing, whatever the slots and epochs. It is the one listing that serves a client, and only while there is no owner. |
| Every node follows every lane, always. | Gets that grow with the square of the nodes, for something that is seldom needed. |

A mirror looks once for each time that a reader asks, and is forgotten 5 s after the last. A partition that has moved is followed by the departures in each
lane's state, and one between lanes is served from the release.

## Whom Metadata names, and when

Metadata has one leader for readers and writers, and a node cannot tell which is asking. Writers are best kept waiting for the next owner, which they then hear of at once.
So a reader is named only 0.9 s after the failure, when a takeover after a kill is usually over. These were reasoned out, and not measured:

| option | |
|---|---|
| Name the heir at once. | Writers get an error where they now get the new owner. Stock franz-go then waits 5 s before it asks again. |
| Name the heir at once, and hold its appends. | Replies leave in order, so the heir's own lane would wait too. |
| Always name the heir. | If it freezes as it is named, the next is found 0.5 s later, and starts cold. |
| Always name the node that was asked. | On a store that takes no puts, 56 nodes would each mirror 56 lanes. |
| **The heir; after a second failure the node that was asked, or with over eight nodes one that all agree on.** | In a small cluster every node starts its mirror at 0.9 s, so a second failure costs only the time to notice it. |

At first a reader was named at 0.8 s, and to every client. Against the commit before, Java's median gap on a kill rose from 1.08 to 1.38 s and librdkafka's from 1.50 to 1.86 s, in four trials each, one run after
the other. So those two are now told of no leader on a connection that has appended, and an append that has waited out a takeover at its winner gets a hint to try there again.
The loss may have been the machine's: run side by side with a build that names no reader, the first version was no slower. This is the last version, side by side with such a build.

| `driftlog chaos failover`, median (worst) of seven, s | | franz-go | Java | librdkafka |
|---|---|---|---|---|
| SIGTERM | with readers | 0.27 (0.48) | 0.52 (0.66) | 0.95 (1.08) |
| | without | 0.21 (0.28) | 0.40 (0.55) | 1.00 (1.24) |
| SIGKILL | with | 0.97 (1.12) | 1.20 (1.35) | 1.64 (2.00) |
| | without | 0.96 (1.24) | 1.26 (1.41) | 1.56 (1.83) |
| pause | with | 1.55 (2.19) | 1.74 (1.90) | 2.13 (2.36) |
| | without | 1.52 (2.31) | 1.56 (1.66) | 2.02 (2.22) |
| cut from the store | with | 1.57 (1.64) | 1.62 (1.75) | 2.23 (2.44) |
| | without | 1.52 (1.57) | 1.63 (1.73) | 2.15 (2.23) |

Seven trials on a shared machine cannot tell a cost of 0.1 s from none.

The leader epoch stays the last that an owner stated. Java, librdkafka and franz-go all follow a new leader in the same epoch, and a mirror ignores the epoch that they send.

A node that only clients cannot reach is named until it yields, since its peers hear it as ever. Its readers can ask any other node, but serving every stray fetch
would strand the clients that send no leader epoch: nothing else tells them that a partition has moved. So a fetch is refused once, and served if it comes back for the
same offset. Stock clients do not do that, and wait for the node to yield.

## 5,120 partitions

`make scale SCENARIO=wide` has three nodes on one core each, 2,000 events/s, and 600 clients that ask for Metadata twice a second, and ten times a second after a failure.
It fails a node the instant after an ack, three times each way. The machine was shared, with a load average of 45 to 80.

| | after a kill, s | after a pause, s | cores a node, before the failure |
|---|---|---|---|
| release 0.1 | 4.04, 2.30, 2.09 | 2.88, 1.98, 6.01 | 0.62 to 0.94 |
| with mirrors | 0.07, 1.35, 1.44 | 3.35, 3.56, 2.05 | 0.69 to 0.86 |
| and Metadata encoded once | 0.67, 0.72, 0.83 | 1.00, 0.81, 0.90 | 0.16 to 0.23 |

In the trial of 0.07 s another node served the event at once, so the lane had probably just changed hands.

Mirrors alone did not cure it. A Metadata reply cost about 2 ms, so the clients of the failed node took the cores that the takeover needed. Now a topic's partitions are encoded
once for each view, and all replies share the bytes. We had also suspected statements and the building of views, and changed neither.

## The checker

It now judges every probe for which the store's reads were well and one node had been healthy for 3 s. A probe whose entry node fails goes on by way of another. Two new episodes
fail the writer on a store that takes no puts, and all nodes but one at once.

| `driftlog chaos`, five nodes | judged | not judged | late | slowest |
|---|--:|--:|--:|--:|
| without mirrors: seed 1, 70 s of those two episodes and cuts from clients | 468 | 18 | 14 | 5.17 s |
| with them: seed 1, 150 s of the same, killed successors and pairs of zombies; Java and librdkafka too | 936 | 65 | 0 | 1.52 s |
| with them: seed 2, 180 s of the whole deck; Java and librdkafka too | 1,189 | 20 | 0 | 1.51 s |
| with them: seed 3, 180 s of cuts, slow nodes, pauses and shrinking, in two zones; Java and librdkafka too | 1,382 | 43 | 0 | 1.36 s |

Those runs, and the three above, named a reader at 0.8 s. With 0.9 s, `wide` took 0.92 to 1.17 s. A fault run like the second (seed 4) judged 1,177 probes and left 9, and
the slowest took 1.84 s. It broke another promise: a SIGTERM took 2.9 s, while builds and other tests kept every node waiting for a core.

The simulator has any node read any partition from a mirror, and holds that to the truth. In a quarter of its seeds it also leaves one node, which can put nothing and must serve everything within 2 s.
