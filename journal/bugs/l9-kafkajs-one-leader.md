# KafkaJS reported success for events that were not stored

**How it showed.** In an orderly rolling restart of three nodes, two idempotent KafkaJS producers saw no error. Of their 10,544 events, 30 were missing and 4 were stored twice.

**The cause** is in the client. It keeps a send's answers by broker. When one leader fails it asks for Metadata, and sends again only to brokers that have not answered.
Events whose partition now belongs to one that has answered are dropped. And when one batch of a request is refused, it sends the whole request again.

**The fix.** Metadata names one node as the leader of every partition (`kafka/one_leader.go`), so a send is one request, and it fails or succeeds as a whole.
That node is one of the client's usual map, and a member if the map has one. A node that is stopping used to store the batches of its own lanes and refuse the rest. It now refuses all of such a request.
A nudge no longer touches KafkaJS's producer: that was [fixed before](../whom-to-refuse.md).

KafkaJS does not name its software, and greets only its seed. Its correlation ids go on across a reconnection, and its `clientId` is the user's.
So it is known by the versions of its requests alone, which takes in a few other clients of Kafka 2.0 to 2.3. An [independent review](../reviews/plain.md) found that
this harmed them in two ways, which are mended: only a request whose batches look like KafkaJS's, and that wants an ack, is refused whole, and a consumer of Kafka 2.0 is not nudged away from its one leader.

With one leader, KafkaJS without idempotence still stored 56 events twice in that restart. Its traits included a first correlation id of 0, so on a connection that it had opened again
it was not recognised, and the fence refused some of a request's batches. That trait is gone.

Ten were still stored twice in one of two more runs. A request that was taken just before the stop could have some batches stored, and others turned away by the hand-over.
So a node that is to stop first refuses KafkaJS's new requests, and waits up to 250 ms for those in flight (`kafka/hush.go`). That can cost the client one more of its retries.

**Tests.** `TestANodeThatIsToStopAnswersKafkaJSFirstAndTakesNoMoreOfItsRequests`, `TestClientsWithNoNameAreKnownByTheirTraits`, `TestKafkaJSIsToldOfOneLeaderForEverything` and `TestANodeThatIsStoppingTakesAllOfARequestOfKafkaJSOrNone`.

**The cost.** One KafkaJS client gets no more than one node can give. That holds for consumers too, since they look the same when they first ask, and their node keeps a replica of each lane that they read.
We did not measure it.

When a node or the store fails, one lane may store its part of a request while another does not. KafkaJS then repeats the stored part, as it does on Kafka.
With idempotence that is recognised, unless [the events have no keys](kafkajs-unkeyed-duplicates.md).

## Before the write version is raised

At first all this needed crews, and so `driftlog upgrade`. But a cluster may stay at write version 1 for as long as its operator might go back, and nothing is stored for one leader's sake.

**The fix.** Until the raise, each node reads every node's heartbeat once, to learn its build (`roster/builds.go`). If none is of release 0.1, or of another build from before this fix, KafkaJS is told of one leader.
A request that may be from such a client is marked `Anywhere`. Its appends and deletions are passed to their owners, and its reads are served from the store, as for a lane that has no owner.
Other clients are refused and sent to the owners, as before. After a rollback the one leader refuses a request whole, and Metadata names the owners again.

A node still names the owners for 30 s after the last old node has gone. The sends which that has failed are still being retried, and a new map would make KafkaJS drop or repeat parts of them.
It serves as the one leader at once, since a node that has just started has met no old one, and may name it.
[An independent review](../reviews/one-leader-before-the-raise.md) found that and four more faults, which are mended.

**A trial.** Three nodes on a bucket that release 0.1 had made were restarted in turn, under five producers of KafkaJS 2.2.4, three of them idempotent. These are acknowledged events, in one run each:

| | before: lost | twice | after: lost | twice |
|---|--:|--:|--:|--:|
| SIGTERM | 76 of 10,368 | 31 | 0 of 11,592 | 0 |
| SIGKILL | 19 of 7,548 | 28 | 0 of 10,968 | 38 |

All that were stored twice were without idempotence. Before the fix, SIGKILL also left two idempotent producers with OUT_OF_ORDER_SEQUENCE_NUMBER for good.

**Tests.** "KafkaJS is told of one leader before the write version is raised" (a test since deleted), "before the raise only a client that may have one leader is served anywhere" (a test since deleted), "after a rollback the one leader takes all of a request or none" (a test since deleted),
"a cluster is mixed while it has an old node and for a while after" (a test since deleted), "without crews only what may go anywhere is held and passed on" (a test since deleted), "without crews only what may go anywhere follows a lane that leaves" (a test since deleted)
and "without crews only a read that may be served anywhere waits at another node" (a test since deleted).

**The cost,** until the raise. A KafkaJS consumer's median delay went from 0.2 s to 0.6 s. Its node gets the segments of each other lane that it reads from the store.
Each change of its one leader costs it 5 s, which KafkaJS sleeps at a broker that has no partitions, as after the raise. It may also be refused a fetch while a lane changes hands.
In the restarts its p99 was 3 to 16 s, against 2 to 4 s before the fix and 1 to 5 s after the raise.
Any client of Kafka 2.3 or older that greets as KafkaJS does, or not at all, is served at a node that has lost its partition, as it is after the raise.
If it has the versions of Kafka 2.0 or older, its batches without idempotence are passed on too, since it may have been told of one leader.
They can then be late as `late-batch` says, and a partition that moves leaves no legacy at version 1. A heartbeat's `Build` has a new hint, which earlier builds skip.

## What is left

While a node of release 0.1 runs, KafkaJS has several leaders. It keeps such a map until a request fails or its `metadataMaxAge` of five minutes has passed, so one more send can be harmed up to six minutes after the last has gone, whatever the write version.
That is open as `kafkajs-before-upgrade`, which "KafkaJS is told of one leader beside a node of the first release" (a test since deleted) shows. In a rollback under the trial's load, 48 events of 11,436 were lost.

**No node of this build can prevent it.** Take old nodes A and B, each with a lane, and a new node N that is starting, or is paused for a few seconds. The client has its map from A, and sends to A and B.
A stores its part and answers. B dies, and A takes its lane. The client asks A for Metadata, finds that A leads everything and has answered, and reports success.
No message has gone to N or come from it, so this happens whatever N's code is. Nor could N have prepared for it. Every rolling upgrade begins with such a map, and before N exists.

The same holds once all nodes are new, for a client that still has that map. A must answer its part without knowing that there is another: a request does not say so, and to refuse all that may be parts
is to refuse the client's one leader too. A node that refuses only if it is *not* the one leader causes the loss with no fault, since the one leader answers its own part. Nothing but a failed request makes KafkaJS ask for Metadata early.

These would not even narrow it safely. They were judged from the client's source, and not built:

| | why not |
|---|---|
| New nodes name one leader beside old ones. | An old owner takes no appends from a peer. The client also asks any node for Metadata, so it would go from one kind of map to the other in the middle of its retries, which drops or repeats events. |
| A new node takes every lane. | One node would have all the load, old nodes would take lanes back, and each change of owner is a chance of this loss. |
| Each lane or partition has a broker id of its own, so that none moves to a broker that has answered. | KafkaJS uses one object for all ids at its seed's address, and keeps only the last id. It would drop the others' events with no fault. |

### A fresh id for the one leader was tried, and failed

KafkaJS makes a new object for a broker whose id or rack is new, and that has not answered. So with an old map it would repeat the stored parts of a send, and not drop the rest.
Four ways to bring that about were built, and each ran on three nodes at write version 1 under 48 producers of KafkaJS 2.2.4. Half were busy, and half sent every 2 or 3 s.

- **An old map.** Idempotent producers had the owners' map, all nodes then began to name one leader, and one was killed. About 30,000 events were acknowledged in a run.
- **A change of build.** Producers without idempotence, which asked for Metadata each second, ran while the nodes were put back in turn to the build without the change. About 105,000 were.

| the one leader's map has | old map: lost | twice | change of build: lost | twice |
|---|--:|--:|--:|--:|
| nothing new, as now (the worst of three runs) | 72 | 0 | 0 | 0 |
| a second id for that node | 12 | 120 | 22,632 | 8 |
| another rack for that node | 8 | 224 | 0 | 192 |
| both (the worse of two runs with an old map) | 0 | 112 | 0 | 204 |
| another rack for every node | 16 | 216 | 0 | 192 |

None ends the loss, since the object at the seed's address is never made anew. And each harms a case that is exact now, so none was kept:

- The seed's object keeps the second id when a node without the change names the first. By the client's source every later send is then empty, and succeeds.
- A new rack makes KafkaJS close the seed's connection and open it again. The send that follows fails with a closed connection though it is stored, and is repeated. With every rack new, an upgrade did that as a rollback did.
- With racks, idle idempotent producers stored whole sends twice, where now they store them once. By the source, a send that cannot connect leaves the old object among those still to be sent to, beside the new one.

**No fix is left to try.**
