# Members that wait on their commits

## The problem

Spring's listeners commit after each poll, and wait for the answer. A commit is a record in a lane's chain, so it waited for a flush, for its own put,
and for every put ahead of that: 115 to 150 ms at the median. With 500 events a poll, such a member read under 4,000 events/s and never caught up.

[Pairs for serial commits](tuning.md#pairs-for-serial-commits) did nothing for it. They needed a flush with no events and nothing else in flight, and a member that has
something to read shares its lane with producers.

## Options

A commit must be durable before it is answered, and slots count in order, so only quicker puts can help. Medians in ms, by arithmetic, for puts of 30 to 150 ms on a lane that flushes every 23 ms:

| | median | puts a second |
|---|--:|--:|
| as it was | 125 | 43 |
| every flush is a pair | 89 | 87 |
| and a commit does not wait for the interval | 83 | 115 |
| every flush is put three times | 74 | 130 |
| four times | 67 | 174 |
| **three times, events flush half as often, and a commit leaves at once** | 63 | 88 |

Sending only the commit's own flush three times gains little, since it then waits for the single puts ahead. The last row needs no change to `chain`: a lane that flushes
half as often [saves flushes](flushing.md#fixed-or-adaptive), and a commit spends one. With many members there is a commit for every interval, and it becomes the fourth row.

**Who is waiting** is told by the connection: its commit came within 400 ms of its last, and after that was answered. A lane cannot tell. To it, a hundred members that commit
every 5 s look like one that waits, and they would triple a large cluster's bill for nothing. The 400 ms does not follow the store on purpose. When commits take longer than that,
the cause may be a full link, and the hurry ends by itself.

## What it costs

While it *hurries*, a node makes up to three times its budget of puts: 147 a second for 49, or $1,900 a month if it never stops. `driftlog_store_hurried_puts_total` counts the extra ones.
There is no hurry with `--twins late` or `none`, with a flush interval over 50 ms, on a store that answers in under two intervals or is throttling,
while the lane's puts are late, or above 30 MB/s a node.

## Measured

`DRIFTLOG_FIRST_LANES=1 test/benchmark/producers/run commits MEMBERS RATE`: Java 4.4, four nodes, 512 partitions.

Each case had six cores of an idle machine. Figures are medians of three runs, before → after, and times are in ms.

| members | events/s | commit p50 | commit p99 | read a second | ack p50 | ack p99 | the cluster's puts a second |
|--:|--:|---|---|---|---|---|---|
| 1 | 300 | 121 → **65** | 166 → 130 | all | 161 → 115 | 192 → 180 | 44 → 85 |
| 1 | 5,000 | 119 → **67** | 172 → 131 | 4,175 → all | 157 → 139 | 236 → 210 | 88 → 130 |
| 8 | 20,000 | 123 → **82** | 170 → 141 | all | 150 → 138 | 191 → 209 | 158 → 252 |

The targets were 75 ms on a quiet cluster and 90 on a busy one. In the last row ack p99 is 18 ms worse, and we have not found out why. With members that commit by a timer, `quiet-bill` makes 46 puts a second, as before.

## Questions in series

As it starts, Sarama asks for its commits one partition at a time, and `aiokafka` for one of each node's at a time. Each answer waits for two gets side by side: the look at the lane's next slot, and the catalog.
So a member's OffsetFetch counts as a commit does, and in a hurry each of those gets is sent four times. A monitor's does not count.

`test/benchmark/producers/run starts MEMBERS CLIENT`, seconds until a new group has read each of 512 partitions, on four nodes:

| on three cores of a busy machine | before | after |
|---|--:|--:|
| kafka-go | 2.7 | 1.8 |
| `aiokafka` | 21 | 13, 14 |
| Sarama | 98 | 74 |
| Sarama, eight members | not run | 14 |

Sarama's test across a node's death took 268 s, where it had taken 360. That is still over the 240 s that other clients have, so it keeps [a longer limit](strict-again.md#each-test-that-was-weakened).

**One Sarama member cannot meet the 15 s that we wanted.** It asks 512 questions in series, and this store's quickest answer takes 30 ms. Then it asks two ListOffsets for each partition, in series on each connection.
Only an answer from memory would do, and a node that has lost its lane without knowing it would give a stale one. We [turned that down](other-peoples-clients.md#fresh-answers-are-slow-for-clients-that-ask-one-at-a-time) before, and do so again.

A third look, with `TestSaramaAsksAboutOnePartitionAtATime` to pin the client's part, found no way round that. Between any two questions another node may take the lane and acknowledge a commit, and only the store would know.
A read that was already under way when the question came proves nothing, since the store may have served it before that commit. Nor does it help that the member holds the partition: Kafka lets any member commit any partition,
and a successor may have dropped this one. So 512 questions take 15.4 s at the very least. On two idle cores the whole start took 61 s, `aiokafka`'s 10 s and kafka-go's 2.7 s.

The ListOffsets could be made quicker, by a [wide map](wide-maps.md) or by hurrying their gets through the feed. We built neither. The 512 OffsetFetch alone take about 35 s, so the target would still be missed, with one more mechanism.

## Not known

As for [pairs](pairs.md#not-known), this rests on puts to one key having independent latencies, which has not been measured on S3.

## Since then

A hurry now triples the node's budget, and [the rule for copies](copies-of-puts.md) spends that: four copies with one share of the bill, and six with two.
A commit also says whether its connection was waiting, so a member whose commits go through a [deputy](deputies.md) hurries the owner. Behind doors that is the usual way.

With 48 members that commit after each poll, beside 30,000 events/s on four nodes, the median commit went from 94 to 81 ms, and p99 from 161 to 141, at the same 533 puts a second. That is one run of each, by an outside rig on a separate 32-core machine.
**The target was 60, and is missed.** With so many members each flush has a commit, so a commit takes what any append does. The rule's model gives 57 ms for that, and this rig adds about 20 to every ack.
Less would need commits in a chain of their own, with no megabytes of events ahead of them, and that is another lane to pay for.
