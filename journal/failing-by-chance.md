# Failing by chance

CI failed once on a test that had always passed, so we looked for others that could.

## librdkafka and a frozen coordinator

[The release check](release-check.md#the-faults) saw stock librdkafka give up its session when the cluster's one node froze for 150 s, just as others
had come. Dealing 20,000 seeds shows those two episodes in that order in 2.1% of ten-minute runs. `driftlog chaos --seed 5798 --duration 100s
--clients librdkafka` opens with them, and the session lapsed at the first try. Two seeds that replace all nodes and then freeze one (946, 3408) did no harm.

We had put it down to the client's not knowing the new nodes, and meant to tell it sooner. **That was wrong.** In a throw-away test with three
nodes, all known to it, and no other fault, a frozen coordinator cost it its session in seven runs of seven. It asks for Metadata when a request fails, and its
requests to the frozen node take 45 or 60 s to do so. Under `make chaos` it is usually the *next* fault that saves it, by an error from another node.

| option | |
|---|---|
| Tell it of new nodes at once. | It would still have no reason to ask them anything. |
| Hand lanes to a new node at once, not after a second. | That second keeps lanes from a node that flaps, and a freeze can always come sooner. |
| A living node fails one fetch when another drops out. | [Built](#nudges). It saves a member that reads from several nodes. Here every partition was on the frozen one. |
| The checker excuses that one rebalance, since no node could have reached the member. | Built (8ce6536), and taken out again. [Its second reader](reviews.md#the-last-changes-before-the-release) found it less strict, and a check must not give way to a run that it has failed. |

So the checker is as it was, and about one fault run in fifty can still fail on this.

It still can, since reads stopped waiting for an owner. `driftlog chaos --seed 3 --duration 200s --rate 300 --clients librdkafka --only "down to one node,ancient zombie"`
dealt those two in that order seven times, among many frozen nodes, and the group rebalanced once. [A lifeline](a-lifeline.md) has since closed most of that gap.

## Nudges

The usual consumer has fetches open to living nodes. So 1.5 s after a node falls silent, each of the others answers one partition of one
fetch on each connection with NOT_LEADER_OR_FOLLOWER (`internal/kafka/steer/nudge.go`). The client asks for Metadata and finds the new owners.
From 2.10, librdkafka also drops a node that Metadata leaves out, and looks for a new coordinator if that was the one.

A throw-away test ran three nodes on the 30-150 ms store and one stock consumer of 12 partitions, and froze its coordinator for good.
Each was watched for 65 s, six times, with about twenty clusters at once on a busy machine. Times are from the freeze.

| | reads every partition again, before | after | next commit, before | after | rebalanced, before | after |
|---|--:|--:|--:|--:|--:|--:|
| librdkafka 2.16.1 | 48.7-49.2 s | 2.1-2.6 s | 53 s | 2.7-3.2 s | 6 | 0 |
| the same, four topics (three runs) | 49.2 s | 2.2-2.6 s | 53 s | 2.9-3.2 s | 3 | 0 |
| Java 4.4 | 29.7-30.4 s | 2.0-2.4 s | 33 s | 33 s | 0 | 0 |
| franz-go 1.22.4 | 14 s once, else over 65 s | 2.3-2.5 s thrice, else 11 s | 21 s once, else over 65 s | 3-21 s | 1 | 0 |

No error reached an application after the change. Java still waits out its request to the coordinator, which is within its session.
We did not find out what holds franz-go for 11 s, or for so long before. Other clients were not measured, and get no nudge.
`TestLibrdkafkaOutlivesAFrozenNodeWithoutARebalance` fails without the change. With it, `driftlog chaos --duration 4m --secure --zones 2
--clients java,librdkafka` (seed 907597713, 14 pauses, 126 takeovers) broke no promise.

The refused partition costs librdkafka its 500 ms back-off. These lost on a reading of its source:

| option | |
|---|---|
| An error for the whole fetch. | It applies that to each partition in the reply, so all back off. With none in the reply, it does nothing. |
| An error for a partition of the frozen node, which was not asked for. | It discards that, since the partition is another node's. |
| An unknown preferred replica. | The same back-off, and a line in its log. |
| Close the connection. | It would look again, but requests in flight fail, and with TLS every consumer shakes hands at once. |

A node that left, or whose connection to this one closed, causes no nudge for Java or librdkafka, since its clients saw the same. In a large cluster, a node
with no link to a killed one cannot tell, and nudges. None does so more than once in 5 s. A fetch pays one atomic load for each partition.

**A nudge when a node departs.** Kills and stops first caused no nudge, since clients see those for themselves. But a franz-go member of the consumer protocol (KIP-848) forgets a dead coordinator
only when a commit fails there, or when Metadata leaves that node out. One that committed nothing, and read from another node, kept dialling its stopped coordinator ([seed 2004](release-check.md#what-failed)).
So franz-go is also nudged when a node is killed or leaves. Such a member had no heartbeat for 45 s before, and for 2.2 to 2.5 s after (`TestAnIdleMemberFindsItsNextCoordinator`).

**What is left.** A consumer that reads only from the frozen node has no fetch to refuse. By its source, librdkafka before 2.10 keeps its coordinator.

## KafkaJS near its limit

`TestClientsCarryOnAcrossANodesDeath/kafkajs` has 240 s. A trace of its driver shows where they went:

| | |
|---|---|
| 150-170 s | Three passes over 512 partitions, with a commit after each batch, one at a time: 1,460 to 1,660 puts in series. |
| 39-52 s | It retries its dead coordinator with random back-offs, crashes, and restarts. Only then does it look for another. |

The second is the client's. `partitionsConsumedConcurrently` would cure the first, but that changes a fault test's workload. So the puts had to be faster,
and the first of a [pair](pairs.md) lands in 70 ms on average, not 90. A flush now goes as a pair if it holds only group records, is alone in flight,
follows the last commit within a flush interval, and the node's budget has saved enough. That is a consumer that commits and waits, again and again.
While one does, a quiet node makes some 26 puts a second and not 10, by arithmetic. A busy node has no savings, and is as it was. `--twins late` turns it off.

| side by side on a busy machine | runs | least | mean | most |
|---|--:|--:|--:|--:|
| before | 6 | 194 s | 215 s | 230 s |
| with pairs | 8 | 181 s | 196 s | 206 s |

Sarama's test is slower, but steady: 359 to 364 s of its 480 in seven runs.

## Takeovers near 2 s

In some two and a half hours of recorded faults, the slowest events to be readable again took 1.85 and 1.94 s, where the machine explained next to nothing.
Both times a node died as lanes were being handed over, and one of them was taken 1.4 to 1.5 s after its release. We infer that its receiver
had died, and another node started cold. That is up to [seven rounds of reads](tail-discovery.md) after the checkpoint. A cold follower
now starts with 32 slots, not 4, which makes four rounds. The case is too rare for us to have timed the gain.
It is not the only slow one: in the next ten-minute run (seed 225735829) a node froze in the middle of a move, and an event took 2.02 s, of which a starved machine explained 0.38.

That change dealt the simulator's seeds anew, and 3449 failed. A node had created a topic and died 10 ms later, and the other would not
have heard of it until its next poll, up to 5 s on. Nodes now read the catalog whenever a member comes or goes. With that switched on from the moment of the death, the seed passes.

## Two failures that are not mended

One run of CI at 3ba970e failed both fault runs. Both had passed at 1bcb7e2, half an hour before. Other tests were running on the machine at idle priority when each broke, which may have played a part. Neither was run again.
Since then [the first](bugs/m5-waking-memory.md) has been fixed, and [the second](bugs/c3-silent-seed.md) explained.

- **A node that woke passed `--memory`** (`chaos-fresh`, seed 86652930). Three seconds after a long freeze it had 267 MiB of its 256, during the episode of a slow node. We have not found what held the memory.
- **A librdkafka group rebalanced** (`chaos`, seed 3001). All nodes were replaced while an earlier one was still frozen. The consumer went back to its seed, got no answer to ApiVersions five times in a row, and lost its session
  before it reached a living node. Its events were up to 47 s late. We infer that the seed was the frozen node. It knew of none of the new nodes, so the cure may be to tell readers of new nodes before the last old one goes.
