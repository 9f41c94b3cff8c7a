# Reading old data without a get for every partition

## The problem

A 128 MiB pack holds about 200 KB of an ordinary partition out of 512. Reading each section alone is 5,000 gets per GB, and the
aim is 600. Reading whole packs makes a consumer of one partition pay for all. And a client takes 1 MiB a partition per fetch,
so partitions cross packs at different speeds, and neighbours that start together drift apart.

## What was built

The reader (`internal/archive/plan.go`) keeps a cursor for each partition that a connection is reading, and reads ahead
**pack by pack, oldest first**. Each get takes along the neighbours whose cursors have reached that pack, whoever they belong
to, up to 8 MiB. So read-ahead stays in step however the client consumes. A partition with nothing to read for 2 s goes first.

What a cursor has yet to pass is pinned, and each replay has an equal share of the memory. Nothing that has been read ahead is
evicted, except to give a newcomer its share. So short memory makes gets wait, and never repeats them.

## What went wrong on the way

Each of these showed in gets per GB, never in correctness.

| what | before | after | cure |
|---|---|---|---|
| Partitions one pack apart: the newer pack's head happened to arrive first, and the leaders ran off alone | 1,188 in one run | 503 in 24 of 24 | nobody goes while the oldest waits for its head |
| Four members with interleaved partitions: a get only grew forwards, and left the sections before it a get each | about 325, but 1,358 and 1,384 in 2 of 24 runs | 272 in 24 of 24 | a get first reaches back |
| The same four as real clients, 512 partitions on one node | **2,041, at 254 MB/s** | **173, at 486 MB/s** | wait for fellows |

The first two are from `go test ./internal/archive -run ReplaysShare -v`. The third was a wrong guess: that members of a group
start together and only have to be kept so. Real ones start some 100 ms apart, because each first asks for its offsets, and then
run at the same speed a pack apart for ever. The test's members had started in the same instant. Now a replay whose get would be
small waits, for at most a second a pack, for a neighbour that is up to eight packs behind and does not read its partitions.
Consumers whose partitions overlap never wait for each other, and nor does a reader of a few partitions.

That run is `make bench WORKLOAD=baseline SET='rate=50000 duration=60s cluster.nodes=1 cluster.memory=1GiB groups=0 linger=0s
producers=500 members=4 topic_config.retention.ms=600000 late_groups=[60s]'`, with the node's `driftlog_cold_*` metrics: 3.2 GB
through 133 MiB of memory on two cores, on a machine with a load of 30 to 50. It read 1.02 bytes for each delivered, and took
1.8 core-seconds per GB, down from 3.3.

## Figures

`go test ./internal/archive -run '^$' -bench Replay -benchtime 1x -cpu 2`: 24 packs of 170 Zipf partitions in one-event batches,
320 MiB of memory, 30 to 150 ms a get, and no network or Kafka. Consumers take 1 s over a GB, unless the row says otherwise.

| who reads | gets per GB | read per delivered | MB/s |
|---|---|---|---|
| one consumer, every partition | 134 | 1.00 | 567 |
| the same, with every other partition a pack ahead | 159 | 1.00 | 634 |
| four members with interleaved partitions | 153 | 1.00 | 1,172 |
| the same, starting apart and taking 5 to 8 s over a GB | 298 | 1.02 | 305 |
| three groups at one place | 45 | 0.33 | 1,933 |
| twelve groups at twelve places, taking 1 to 45 s over a GB | 204 | 0.91 | their own pace |
| one consumer, one small partition | 3,423 | 1.01 | 35 |

A single small partition costs a get a pack, since the alternative is to read the others.

## Three days behind

At 173 gets per GB, 150 TB are 26 million gets, or $10. At 486 MB/s a node, eight nodes deliver 3.9 GB/s, and gain on the
600 MB/s that keep arriving in about 13 hours. This is extrapolated from the one node above, with nothing else running on it.

## Limits

- A reader that falls out of memory waits two round trips, for a head and a chunk. Nothing is read ahead across that edge.
- A load that lands wakes every waiting fetch on the node, as a segment does.
- Members that are more than eight packs apart do not share gets.
