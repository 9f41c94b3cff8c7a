# Tests of clients and applications that could fail by chance

We ran `test-clients`, `test-apps` and `order` on eight cores, at one and a half to three times CI's crowding, and repeated the tests that fail nodes. Two failed, and a third in a rehearsal of CI. Two are mended, and the other is a client's known bug.

## A Java member that never saw its empty metadata

`TestAJavaMemberJoinsAnewOnceEveryBrokerThatItKnewIsGone` waited out its four minutes in the one full run, and in none of 40 repeats.

**Cause.** Its scripted broker closes a connection at the next request after its death. The member looks at its metadata only while it knows a coordinator. So a fetch had to fail, and a poll begin, before the next heartbeat failed.
The test killed the broker just after a heartbeat, which left it about 90 ms. With the kill 60 to 100 ms later, 6 of 40 runs hung, and each of their logs has the heartbeat failing first.

**Change.** The dead broker holds heartbeats and commits for as long as the seed holds its answers. The assertions are the same. None of 60 late kills then hung, nor any of 24 plain runs.

## A JVM's warning among a driver's reports

In a rehearsal, `TestProducersWithoutIdempotenceKeepTheirOrderWhileTheClusterChanges/java-3.9.2` failed because its driver printed "Cannot use file /tmp/hsperfdata_root/21170 because it is locked by another process".

**Cause.** The JVM writes its warnings to standard output, where the driver's reports go. We infer that the lock was that of a JVM which started beside it, and was looking for stale files. Any Java driver or tool could have met this, in the fault runs too.
With that file locked on purpose, a JVM printed the same line.

**Change.** These JVMs have no such file now, and their warnings go to standard error. With the file locked, the first change left no warning, and the second alone moved it.

## Java's poll, overtaken (not mended)

[`java-poll-overtaken`](java-poll-overtaken.md) ended a member in `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging/lanes/consumer`, as a lane was taken over on overfull cores.
An aimed run, of 18 members through 30 kills each, had no such exception. With all other runs on record that is about one in 800 for each member and failure, and CI has about 22 of those.
No node can prevent it. The driver could seek back, as the manual advises, but the test would then excuse an exception that fails it now. So it was left as it was, until it had failed again and [the race had been shown on Kafka](../reviews/tests-changed-for-eight-cores.md).

## Suspicions that came to nothing

| suspicion | what we ran | what we saw |
|---|---|---|
| Quix Streams starts again just as the frozen node returns. | 24 long freezes. Then 48 starts with a node frozen, which woke 0.5 to 6.5 s later. | An instance ends in every long freeze, about 65 s into it. No new instance ended. |
| The three tests that aim at a Quix assignment end in some other way. | 10 runs of each | All passed. |
| A dead member's partitions are read after the 53.5 s. | 59 runs with kills | 45.4 to 51.8 s. The four over 50 s were on overfull cores. |
| A classic Java group under pauses uses up its 240 s. | 13 runs | 123 s at most. |
| A stall of 100 ms fails `order`. | 3 runs at once on four cores | All passed, though one node stood still for 145 ms. |
| Downloads race in a fresh clone. | 27 installations at once | None failed. But what Quix Streams and boto3 need was not pinned, not even Quix's librdkafka. It is now. |

## Nearest to their limits

| test or wait | took | limit | why |
|---|--:|--:|---|
| `TestConsumerGroupCommand` | 204 s | 240 s | It starts about 15 JVMs in a row, and other work had most of its cores. |
| Kafka Streams after the long freeze | 139 s | 180 s | Both instances took 30 to 50 s to close or open a RocksDB store, and twice went on in the same instant. We infer that other work had stalled the disk. |
| Sarama across a death | 339 s | 478 s | It asks about 512 partitions one by one. |
| KafkaJS across a death | 164 s | 240 s | [It commits in series.](../failing-by-chance.md#kafkajs-near-its-limit) |

## The applications through doors

`test/apps` ran once with `-door`, which CI does not do, seven clusters at a time on four shared cores. All 17 passed, with no expected failure. No Quix instance ended in the three tests that aim at its assignment.
Each application had gone on without the frozen coordinator after 2 to 13 s. Of the direct ones in the full run, eight of twelve were still waiting when the freeze ended, at 70 s.
