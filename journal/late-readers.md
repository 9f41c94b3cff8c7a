# Why live groups got events late

The fault run times every event on its way to five real consumer groups, and in the first runs 0.3 to 0.4% took over 2 s. In [the latest full run](#a-full-run-and-javas-26-s) it was 0.97%, nearly all after one episode.
We laid each late stretch of a history beside its faults. The first was `driftlog-chaos --seed 3001 --duration 4m --clients java,librdkafka`, on six cores of a shared machine.

| what had just happened | late events a group | worst | |
|---|--:|--:|---|
| A node was cut off from clients. | 940 to 1,190 | 3.9 to 5.2 s | It waited 3.5 s before it left the maps. This was 97% of those in the first 275 s. |
| One node's store was a second slower, while answers were being lost for all. | 5 to 62 | 4.8 s | Not mended. A fetch waited 3.5 s at that node. |
| Two owners in a row froze. | 0 to 20 | 2.7 s | Not mended. librdkafka's fetches waited 2 s at sound nodes. |
| All nodes were replaced. | up to 38,000 | 5.9 s for librdkafka, 26 s for Java | Not mended. In a later run of this seed, with nearly the same waits, [both had asked a frozen node](#a-full-run-and-javas-26-s). franz-go was on time. |
| Eight nodes and a surge, on six cores. | up to 87,000 | 80 s | The processors were full: see [below](#with-tls-on-five-cores). |

So the promise is still an expected failure, and as wide as it was. A history does not show what a consumer was waiting for, so we [looked at the wire](#what-the-wire-showed) next.

## A cut from clients

A node that hears nothing cannot tell a cut from a group that only heartbeats, which it does every 3 s. But a node also calls its own advertised address,
and a failed call is no guess. It used to make that call after 1.5 s, give it 1.5 s, and then wait as long as it would have without it.

Now it calls after 200 ms without a client, gives the call 500 ms, and leaves the maps when that fails. A live reader leaves no such gap, so a node with one makes no calls.
A call that failed during a pause, or while the node's ticks were overdue, counts for no more than before.

| option | |
|---|---|
| A shorter wait for every node. | A consumer that takes a second over a poll would move every client's map. |
| A short wait when several readers stop at once. | A neighbour's sign of clients is 1.5 s old, so a stall of the clients' machine would look the same. Not built. |
| **A short wait when the node's own call fails too.** | It helps only if that call goes the clients' way, as through a load balancer, and as in the fault run. Any other cut still takes 3.5 s. |

With `--duration 100s --only 'long cut from clients,cut from clients'`, which makes a dozen cuts:

| | late events, of 2 million | worst |
|---|--:|--:|
| before | 18,058 (0.93%) | 6.8 s |
| after, two runs | 634 (0.03%) and 819 (0.04%) | 6.4 and 4.0 s |

What is left is mostly just over 2 s, since the nudge and the client's Metadata come after that second. The 6.4 s was librdkafka's, once the node was back: probably its wait between attempts to connect.

A node that had left the maps used not to count among those that nobody asks. A sound neighbour then looked less wanted than the rest, and left too. It counts now.

## What the wire showed

We logged each request and answer of the steady consumers ([the patch](../test/scale/variants/trace-consumers.patch), which writes to the file in `$TRACE`), and read the stretches that were late. The runs are [below](#the-runs).

**Seven causes were ours.**

| what the consumer met | why | now |
|---|---|---|
| Nudges gave a sound node an alias, for minutes. librdkafka followed it, was sent back by Metadata, and then did not reconnect for 7 s, probably because of its backoff. | The node had been killed and restarted at its address. Nodes that had not seen the old process hang up kept that broker id among the silent. So its next real failure also raised no epoch and caused no nudge, for producers either. | A process that another has replaced says nothing about its broker id. |
| librdkafka's Metadata took 300 to 460 ms at an idle node. | It asks on the connection that it fetches on, behind a long poll. | A long poll ends when a later answer is ready, by the rule that other held replies already had. |
| Not seen, since the rig's fetches wait for 0.5 s at most: a nudge waited for the next fetch. Stock franz-go's wait for 5 s. | A fetch was checked only when it arrived. | A waiting fetch is woken and nudged. |
| After a cut from clients, the nudge came at 1.42 s. franz-go had timed out at 1.25 s, and asked the node that was cut off for Metadata: 5.6 s. | A silent node has half a second to turn out to have only stalled. This one had said itself that it was unreachable. | Readers are told of such a node as soon as the leader epoch has risen. That took 0.88 s from the cut. |
| A node that was cut off 1.7 s after it woke stayed in the maps. | A failed call to itself counted only after 2 s of steady clients. | It counts after any client. That node left in 0.8 s. |
| A lone survivor's nudge had a hint but no alias. | A hint keeps franz-go from asking for Metadata. | It has no hint then. |
| Ten seconds into a cut from clients, franz-go asked that node for Metadata: 3.6 s. Its heartbeats had been going there all along. | The node had left the brokers, but it still owned a lane. So it was a replica, and Metadata lists every replica. | franz-go is not given its address. |

Also, Java and franz-go stop reading a partition whose leader epoch has changed until OffsetForLeaderEpoch is answered, and that waited for the store. An epoch that is over is now answered
from memory, which was 28% of those requests. The rest ask about the current epoch, since a member has already served them events from it. At a node whose store is a second slower, franz-go with short timeouts
never gets that answer, and waits until the node yields: 2.3 to 4.2 s. We could answer at once with an offset that is too high, which consumers would accept. That is a wrong answer, so we did not.

**What is left is mostly a consumer that has put its question to a silent node.** It has one question for Metadata in flight, and no other node can take that back.

| client | what it does | seen | |
|---|---|---|---|
| franz-go | Asks each broker in turn, whether or not that has just timed out. Hints wait behind the question. | 2.1 to 9 s, with two or more nodes failing within a second, and 2.4 s after one cut | `TestStockFranzGoAsksNobodyElseWhileItWaitsForASilentBrokersMetadata` |
| Java | Asks nobody else for 30 s (`NetworkClient`, `hasFetchInProgress`). | 3.1 to 10.9 s, until the node woke. In the worst, it asked 40 ms after a second node froze. | not pinned |
| librdkafka | Prefers the broker that it wrote to last (`rd_kafka_broker_weight_usable`), which its own questions keep a frozen one. | 3.6 s, with all but one node failed | not pinned |
| librdkafka, after all nodes were replaced | Its seed led to a frozen node, and it had no other connection. | 6.3 s | `TestAStockLibrdkafkaConsumerWaitsTenSecondsForASilentSeed` |

Three causes are still ours, at least in part:

- **A node that is cut off from clients while it has none** is given partitions, and leaves the maps only 2.4 s later. That happened as the store began to take puts again, and events took 3 s. Its failed call to itself could count here too. We have not tried that on a starved machine.
- **A node with little bandwidth** keeps its readers until its links fail or it is found slow, which took 2.4 s, and events up to 5.3 s. A refusal from that node would queue behind its replies, so it cannot send readers away by itself.
- **Java rebalances when it starts again from its seeds,** and then needs its group's owner. With no checkpoint for 70 s, new nodes took 5 and 6.5 s to take over that lane ([stale-lanes.md](stale-lanes.md)), and events took 8.2 s. The 26 s has [another cause](#a-full-run-and-javas-26-s).

### The runs

One of each, on six cores, with `--clients java,librdkafka`. Seed 11 has 190 s of the fifteen episodes that are hardest on readers, and seed 5 has 100 s of cuts from clients. Neither has the opening.

| seed | build | late events | worst |
|---|---|--:|--:|
| 3001, all 8 minutes | before | 11,851 (0.29%) | 8.2 s |
| 3001, its first 5 minutes | before | 938 | 6.8 s |
| 3001, ended after 5 minutes | the first six cures | 479 (0.017%) | 3.6 s |
| 11 | the first four | 19,972 (0.94%) | 9.0 s |
| 11 | the first six | 18,382 (0.82%) | 10.9 s |
| 5 | all seven | 3,630 (0.43%), all around the one cut that met a store without puts | 4.6 s |

**These totals prove no gain,** since one consumer that asks a frozen node makes thousands of events late. In the second run of seed 11, 17,000 followed two or more failures within a second.
The evidence for each cure is its stretch of the log, and a test that fails without it.

So the promise is still an expected failure, and the checker excuses nothing more than it did.

## A full run, and Java's 26 s

`make chaos` (seed 3001, 15 minutes, twelve cores) had 69,672 late events of 7.2 million, or 0.97%. One episode made 93% of them, and all the rest of the run made 4,985 (0.07%).

| what had just happened | franz-go's three groups | Java | librdkafka | worst |
|---|--:|--:|--:|--:|
| One node had been frozen for 16 s, and all the others were replaced. | 0 | 50,818 | 13,869 | 26.0 s for Java, 5.5 s for librdkafka |
| Two owners froze, 0.9 s apart. | 2,463 | 0 | 7 | 5.1 s |
| All nodes but one failed at once, twice. | 1,066 | 736 | 532 | 4.9 s |
| Seven other faults | 153 | 26 | 2 | 4.4 s |

We traced only the first row. The checker counts from 358 s, when the new nodes had run for 3 s, so each consumer's real wait was about 5 s longer than the table says.

**librdkafka** dialled its seed as the nodes died, at 352.4 s. That seed stands for a name that lists every running node, and only the frozen node was running.
Its log has `Timed out ApiVersionRequest in flight (after 10013ms` at 362.4 s, and it had caught up by 363.5 s. This is the ten-second wait for a silent seed that we had already pinned.

**Java** has a seed that never leads a new connection to a silent node. But it made no new connection. This is from its log and the history:

| time | |
|--:|---|
| 331.3 s | The only node that the consumer knew has been killed. It bootstraps again, and keeps that connection open as "node -1". |
| 336.4 s | The node at the other end freezes, for 150 s. We know that it is that node because every other one is killed by 352.3 s, and the connection does not close. The same node is the consumer's coordinator. |
| 352.4 s | The other nodes are dead. The consumer logs `Rebootstrapping`, and in the same millisecond sends Metadata to node -1, on the old connection. |
| 355.1 s | Five new nodes are ready. The consumer knows none of their addresses, so none can tell it anything. |
| 369.1 s | Its requests to the coordinator time out. It sends FindCoordinator to node -1 too. |
| 382.5 s | `Disconnecting from node -1 due to request timeout`, 30,055 ms after that Metadata. It dials its seed, has rejoined its group 0.6 s later, and has caught up by 384.7 s. |

Java's `NetworkClient` agrees. When `DefaultMetadataUpdater.maybeUpdate` finds no node available, it puts the seeds back in its list and closes nothing, so the open connection to a seed is the one it picks.
The wait is `request.timeout.ms`. We had [met this in producers](one-nudge.md#java), and with `--healthy-bootstrap` a node closes that connection. The fault run does not set the flag, and should not: its Java producers bootstrap from the name that lists frozen nodes.

To prove it, [a patch](../test/scale/variants/kept-seed.patch) bootstraps a stock Java 4.4 consumer from one of three nodes, freezes that node, kills the last of the others 16 s later, and starts new ones.
The table has the time from the last kill until the consumer has read new events, which were acknowledged after 3.7 to 4.1 s. Each figure is of three runs.

| the frozen node was | without the flag | with `--healthy-bootstrap` |
|---|--:|--:|
| not the consumer's coordinator | 30.6 to 31.1 s | 3.9 to 4.4 s |
| its coordinator, as in the fault run | 30.9 to 31.0 s | 15.2 to 15.4 s |

Without the flag, the consumer never dialled its seed while the new nodes started. The 15 s that remain are the rest of its 30 s wait for the frozen coordinator, which it needs for the rebalance.

| option | |
|---|---|
| Close Java's bootstrap connection without the flag too. | It would have halved this wait, and still missed 2 s. But a node takes any connection that names no cluster in ApiVersions for a seed, and a client with `metadata.recovery.strategy=none` never names one. With the flag, an idle producer with that setting was disconnected 22 times in 20 s, and without the flag never. Every cluster would get that fault. |
| Set the flag in the fault run. | It would promise something that the producers' seed does not keep, and leave the default untested. |
| **Leave the default, and tell operators that the flag helps consumers too.** | Chosen. The wait needs a node to freeze and every other node that the consumer knows to go. The checker excuses none of it. |

The flag's needless disconnections are not mended.

## After an outage or a cut

An independent check on separate machines found groups that were late after a fault had ended.

**After an outage of the store, franz-go took up to 5.3 s.** We guessed at its wait between requests for Metadata, and were wrong. Release 1.22 doubles its wait each time that a partition of a fetch is refused,
from 0.25 s to 5 s, and nothing but a good answer resets that. A node without the store has to refuse, since it cannot know that there is nothing more.

| option | |
|---|---|
| Hold the fetch until the store is back. | A node cannot tell that all the others lack the store too, so the client must go on asking for Metadata. Its fetch would also time out. |
| Answer that there is nothing more. | That may be false. |
| **Refuse the session, not its partitions.** | Chosen. After FETCH_SESSION_TOPIC_ID_ERROR franz-go asks for Metadata and fetches again at once, so the node first waits 0.5 s. A first refusal, and any that has a hint, is as before. |

We ran twelve outages of 9 to 12 s on three nodes, with 100 events/s. The latest event after each:

| | franz-go | librdkafka | Java |
|---|--:|--:|--:|
| before | over 2 s after five of them, and up to 4.0 s | 0.7 s | 0.9 s |
| after | 0.7 s | under 1 s | under 1 s |

In the check librdkafka was 2.7 s late once, and Java up to 4.2 s. We did not reproduce that. There the producers sent a whole outage's events at once, at a far higher rate, which may be all that it was.

**After a cut of 15 s had healed, Java took up to 8.7 s** on the partitions that the node got back. It still had a fetch open there, and sends a node one at a time. TCP doubles its wait too, and next
tried 26 s or so after the cut began. A reset during the cut would be lost, so a node now resets its silent readers' connections when it is back.
We dropped a node's Kafka packets for 15 s with `nft`. Java was 8.4 to 8.5 s late in three runs of four before the change, and at most 0.8 s in four after it.

**After a kill during a surge, Java fell 22.5 s behind, once.** That is not mended. The lag began 4 s after the kill, on about two lanes' partitions, and no other client had it. Each Java consumer got those events in lumps of
4,000 to 9,000, about 5 s apart at first, which looks like single replies arriving at 1 to 2 MB/s. We suspect its `receive.buffer.bytes` of 64 KiB, on a network whose packets were 60,000 bytes. Over loopback, with no delay, that pair is fast,
so this is only a guess. The same check with `receive.buffer.bytes=-1` would settle it.

## A backlog that nobody waits for

That change moved the simulator's traces, and seed 210 failed for another reason. After a minute of a slow store, a lane spent over 15 s storing batches whose producers had long
given them up. A batch without idempotence that has waited 10 s for room is now refused. Its request was answered with a timeout long before. See [overload.md](overload.md#a-retry-needs-no-room).

## With TLS on five cores

`driftlog-chaos --secure --zones 2 --seed 3001` collapsed twice in two runs, each time just after a split and for half a minute or more. Every probe at every node was late at once.
A late probe began another reader every 100 ms, each with two logins, so the rig starved itself. Now at most three of a probe's readers wait at one node.

In one run since, with `--duration 3m`, the first 285 s broke no promise, though two events reached a live group after 2.09 s. Nodes yielded twice, both times under a cut between nodes.
Then "grow and shrink" put eight nodes and a surge on the five cores, while checkpoints failed. Acks took up to 90 s, events up to 126 s, and nodes yielded 63 times. The build before these changes
did much the same in plain text on six cores.

That has not happened on cores that nothing else used. These runs had `--duration 40s --only 'grow and shrink'`, and we sampled each process's processor time:

| cores | in that episode, the nodes took | the rig and its proxies | the store | yields | readable within 2 s |
|---|--:|--:|--:|--:|---|
| five | 1.6 to 2.0 | 1.6 to 1.9 | 0.3 to 0.4 | 0 | kept |
| five, with checkpoints failing too | 1.4 to 2.5 | not sampled | 0.3 to 0.6 | 0 | kept |
| three | 1.0 to 1.5 | the rest | 0.3 to 0.4 | 0 | **30% late, by up to 7 s,** and acks took up to 38 s |

So the episode needs four cores, and the rig takes nearly half of them. With fewer everything is late, but no node took itself for isolated. The 63 yields were on a shared machine, and we could not bring them back, so we changed nothing for them.

## A reader that seemed stuck after a move

Under the race detector, a test's reader stopped at the last offset before a move. The node was not at fault: all its partitions had stopped, and it sent no fetch.
franz-go was calling the test's hook for each batch, and the hook waited for a lock that the test's audit held nearly all the time.
