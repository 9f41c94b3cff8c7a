# Reading old data without a get for every partition

## The problem

A 128 MiB pack holds about 200 KB of an ordinary partition out of 512. Reading each section alone is 5,000 gets per GB, and the
aim is 600. Reading whole packs makes a consumer of one partition pay for all. And a client takes 1 MiB a partition per fetch,
so partitions cross packs at different speeds, and neighbours that start together drift apart.

## What was built

The reader (`internal/log/archive/plan.go`) keeps a cursor for each partition that a connection is reading, and reads ahead
**pack by pack, oldest first**. Each get takes along the neighbours whose cursors have reached that pack, whoever they belong
to, up to 8 MiB. So read-ahead stays in step however the client consumes. A partition with nothing to read for 2 s goes first.

What a cursor has yet to pass is pinned, and each replay has [a share](#shares-by-weight) of the memory. Nothing that has been read ahead is
evicted, except to give a newcomer its share. So short memory makes gets wait, and never repeats them.

## What went wrong on the way

Each of these showed in gets per GB, never in correctness.

| what | before | after | cure |
|---|---|---|---|
| Partitions one pack apart: the newer pack's head happened to arrive first, and the leaders ran off alone | 1,188 in one run | 503 in 24 of 24 | nobody goes while the oldest waits for its head |
| Four members with interleaved partitions: a get only grew forwards, and left the sections before it a get each | about 325, but 1,358 and 1,384 in 2 of 24 runs | 272 in 24 of 24 | a get first reaches back |
| The same four as real clients, 512 partitions on one node | **2,041, at 254 MB/s** | **173, at 486 MB/s** | wait for fellows |

The first two are from `go test ./internal/log/archive -run ReplaysShare -v`. The third was a wrong guess: that members of a group
start together and only have to be kept so. Real ones start some 100 ms apart, because each first asks for its offsets, and then
run at the same speed a pack apart for ever. The test's members had started in the same instant. Now a replay whose get would be
small waits, for a second a pack or more, for a neighbour that is up to eight packs behind and does not read its partitions.
Consumers whose partitions overlap never wait for each other, and nor does a reader of a few partitions.

That run is `make bench WORKLOAD=baseline SET='rate=50000 duration=60s cluster.nodes=1 cluster.memory=1GiB groups=0 linger=0s
producers=500 members=4 topic_config.retention.ms=600000 late_groups=[60s]'`, with the node's `driftlog_cold_*` metrics: 3.2 GB
through 133 MiB of memory on two cores, on a machine with a load of 30 to 50. It read 1.02 bytes for each delivered, and took
1.8 core-seconds per GB, down from 3.3.

## Figures

`go test ./internal/log/archive -run '^$' -bench Replay -benchtime 1x -cpu 2`: 24 packs of 170 Zipf partitions in one-event batches,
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

`make bench WORKLOAD=replay` gave 438 MB/s at 186 gets per GB, and `storm` 316 per GB. So 150 TB are 28 to 47 million gets, or $11 to
$19, and 12 hours on eight nodes if the store does not throttle. [earlier-figures/history.md](earlier-figures/history.md) has the runs and the arithmetic.

## What a throttle and slow consumers showed

Three groups at different places in 16 packs, with 202 MiB of memory, in virtual time. The throttle is 22 gets a second.
The cases that `TestReplaysShareGetsWithinTheirMemory` keeps are smaller versions of these.

| who reads | before | after | cure |
|---|---|---|---|
| two members a group, throttled | 602 gets per GB, 131 s | 155, 34 s | patience is eight gets' time, queueing included, and not a second |
| four members a group, throttled | 904, 197 s | 412, 90 s | the same |
| six groups that fetch every 8 s | 762, and 1.95 bytes read for one | 176, and 1.03 | a replay that comes back after being dropped is kept twice as long as it was away |
| four members that start 100 ms apart (4 packs) | 1,559 and 1,756 | 897 to 1,064 | for half a second, a newcomer reads only its first pack alone |

Under a throttle the requests are all used either way, so the size of a get is the replay's speed.

That test once failed on a busy machine. Virtual time does not order goroutines, and both the latencies drawn and the reader's walks
over maps depended on the order. Now a get's latency is a hash of the get, to the nanosecond, and the reader keeps lists. Three runs
print the same figures, and `-replay-seeds N` tries other latencies: the second seed found the last row above.

## Shares by weight

With stock clients, late groups could read more slowly than the log grew. We suspected the stock 1 MiB a partition, and that was wrong: one reader of a
40 MB/s partition caught up at 249 MB/s. The cause was the equal share. A replay reads about its share in each round trip to the store, and thirty members
on a node of 1 GiB had 2.9 MB each. That is some 20 MB/s, for the member with the hot partition too, while the others had more than they could use.

Now a quarter of the memory is shared equally, and the rest by how much of a pack each replay's partitions fill. So members gain on the log at about the same pace.
Weighing by backlog was not built: a group that is a minute behind would get nothing beside one that is three days behind.

`make bench WORKLOAD=baseline SET='stock_clients=true partitions=128 zipf_exponent=2 rate=60000 producers=8 groups=0 members=10 cluster.nodes=1 cluster.cores=0
cluster.memory=1GiB topic_config.retention.ms=600000'`, on six cores of a shared machine, one run each. The hottest partition gets about 36 MB/s.

| | equal shares | by weight |
|---|---|---|
| `late_groups=[20s,24s,28s] duration=60s`: caught up in | 39, 35 and 31 s | 24, 20 and 16 s |
| six groups, from 10 s and 4 s apart, `duration=70s` | 40 to 57 s, and none until the last was nearly there | 6 to 26 s |
| that run's ack p99 | 230 ms | 236 ms |
| its gets, and gets per GB | 193 a second, 655 | 150 a second, 853 |

A get is smaller for members with quiet partitions. There are fewer in all, since groups leave the packs sooner.

## Limits

- A reader that falls out of memory waits one round trip, for a chunk; the packer leaves each head in the cache.
- A load that lands wakes every fetch on the node that waits for packs, though no live one.
- Catching up [gives way](catching-up-on-a-full-network.md) to late appends, whatever makes them late. Under constant faults that may still hold a late group back, which we have not measured.
- Members that are more than eight packs apart do not share gets.
