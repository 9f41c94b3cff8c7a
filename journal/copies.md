# Copies: a crew's members serve its readers

A copy has since become the [replica](one-replica.md), which the store advances too. The feed is as this page has it.

## The problem

With [crews](../docs/failover.md#crews), a client's leader is any node of the crew, for fetches and ListOffsets alike. A [relay](relays.md) could
not be that. It had single partitions, by its owner's appointment, and sent back whatever it lacked: an offset that was not in its
memory, any question about the latest, and every reader at each takeover. A leader has nobody to send them back to.

## A copy of the lane

So a member has what the owner has: the lane's state without its producers and groups, and the segments' bodies in its tail.
The owner's read side became `lane.Log`, which both run. The owner sends an image, and then each segment as it commits, without copying it.

| question | answer | what it replaced |
|---|---|---|
| How does a member know that it is current? | It sends its own clock's reading ten times a second, and the owner echoes that behind all that it has committed. | Polls. We had argued that a pushed message has no known age. A ping in the same stream gives it one. |
| What if it is slow, idle, or in another zone, or the owner is feeding too much? | The body is left out, and the member gets it from the store. | The planner, its appointments, and `--relay-above`. |
| What is the latest? | It asks the owner to confirm its lane, and the answer comes behind the commits: Raft's read index. A mirror backs that up, as it does for an owner. | Sending the reader back. |
| Is this offset out of range? | First a ping, since a reader that has just changed nodes is often a millisecond ahead. Then a confirmation. | The same. |
| An older leader epoch? | It is served, in the crew. No log is ever cut, so the check only ever moved clients. | An error for every partition at each takeover. |

## A copy that is stale

The plan was that a member which has lost touch with a live owner refuses its readers. By arithmetic that fails them. Metadata names the member
until its seat stops serving, 1.1 s after its last echo, so a refused client would come straight back, and reach another node late in its 2 s.
Instead the member serves from a [mirror](readable.md), seeded from its copy, for as long as maps name it. The same rule covers a takeover that
is slow. An owner that finds it has lost its lane says so, or its members would add their 600 ms to the second for which an idle zombie can go on.

A fetch that waits in vain ends without an error only if the end that it reports is under 1.6 s old. A mirror had no such bound.

## Another zone: fed, or from the store

A get costs $0.40 a million, and as much as 20 KB sent to another zone. So there is a third option, which is to feed only the segments below that size.
All three ran side by side for 30 s, twice, with two members in other zones than the owner's:

`make bench WORKLOAD=baseline SET='cluster.cores=0 cluster.zones=3 cluster.memory=512MiB producers=16 partitions=64 rate=RATE'`

| events/s | bodies | ack p99, ms | due-to-read p50 | p99 | fed across zones, MB/s | gets/s for segments | both, $ a month |
|--:|---|--:|--:|--:|--:|--:|--:|
| 300 | all fed | 230, 185 | 154, 134 | 229, 185 | 0.67 | 0 | 35 |
| 300 | all from the store | 226, 185 | 226, 212 | 357, 318 | 0.02 | 87 | 93 |
| 300 | **by size** | 231, 186 | 152, 133 | 248, 186 | 0.65 | 0 | 34 |
| 10,000 | all fed | 542, 1,156 | 235, 224 | 599, 1,375 | 21.2 | 0 | 1,117 |
| 10,000 | all from the store | 473, 535 | 323, 326 | 674, 725 | 0.19 | 89 | 104 |
| 10,000 | **by size** | 519, 471 | 333, 321 | 698, 634 | 0.28 | 80 | 99 |

The machine had 32 cores and a load of 40 to 240, so at the higher rate only the medians can be compared. Bytes and gets are from the first run, and the second was alike.
At Kestrel's 600 MB/s, feeding one member of each crew in each of two other zones would cost $63,000 a month, and the gets for 16 lanes $1,500.
The price is one get in each event's way to such a reader, so a due-to-read p99 of 2 R is not to be expected there.

The commit "feed: send every body to other zones" has the first option, and `crossZoneBodyBytes = 0` is the second.

## Readers at the wrong node

A node outside the crew serves a reader too, from a copy that it keeps as a guest. Then nothing would make the reader leave, and a map can change with no new
leader epoch, so no hint can either. Every 3 s a node holds a connection's partitions against its client's map, and at the second failure refuses one.
If that does not help, as with [librdkafka at a former owner](librdkafka-deadlock.md#a-second-way-to-stop), it names the leader as the preferred replica.
The intervals double, since a client behind several addresses has several maps.

## Wrong guesses

- Feeds are TLS, which makes a system call for each 16 KB. Gathering 64 or 256 KB under it saved nothing on loopback: 1.1 to 1.4 core-seconds
  a GB to send as it is, and 1.3 to 1.6 gathered. It was not kept.
- The simulator first missed a copy that counts from an echo's arrival, since its links delayed single messages and then caught up at once. Its feeds are now slow for seconds on end.

## What is left

A member is fed a whole lane for one reader of one partition. The owner's budget goes to its oldest feeds first, not to its standby.
