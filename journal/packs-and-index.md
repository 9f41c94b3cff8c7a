# Packs, and an index that costs no objects

## The problem

A lane writes 43 segments a second, each with a sliver of every partition. Eight lanes leave 416 million of them after 14
days, and a reader of one partition would make a get for each few kilobytes. The aims were at most 20 objects per GB, a
cold seek of at most five round trips, and a takeover that costs the same at any age.

## What was built

The owner writes a pack when it has 128 MiB unpacked (a third of the tail if that is less), or after 25 s. The body is the
segments' own memory, sorted by partition. A partition's **section** is cut into **chunks** of 256 KiB, each with a
checksum, and the pack's head lists them. Each partition has a **root** in the lane's state: a list of refs that carries
like a counter, 128 refs to a page.

**A page lies at the end of the pack whose section filled it.** That one choice removed most of the first sketch:

| where pages go | objects | puts in series | collection |
|---|---|---|---|
| objects of their own, one a partition | 50% more at 64 partitions a lane, 400% at 512 | two | a second kind of orphan |
| one shared object a round | 1 in 128 at best; twice as many once partitions drift out of step | two | dead only when every partition has passed it |
| a new right spine in every pack, with a root of one ref | none | one | none, but kilobytes a partition in each tiny pack, and a takeover must read the spine |
| **full pages only, in the pack** | **none** | **one** | **none: a page is needed exactly as long as its last section** |

Only the last was built; the other rows are arithmetic.

Refs stop at the pack's head, and not at chunks. That costs a round trip, but the hottest partition's index is then no
deeper than any other's, and the head is what tells the cold reader about its neighbours. A fan-out of 64 would need three
levels of pages at 14 days, so five round trips, and a lookup needs one more to show that its node is no zombie.

## Figures

`go test ./internal/log/archive -run '^$' -bench Fortnight` builds one of eight lanes after 14 days of Kestrel with the real
code. Heads are made again on demand, and chunks are stand-ins.

| packs | greatest offset | cold seek, by time or offset | roots in a checkpoint | roots in memory | pages in the store |
|---|---|---|---|---|---|
| 675,916 | 23,021,698,960 | **4 round trips**, no listing | 237 KB | 0.8 MB | 886 MB of 90 TB |

Pages and heads share a cache of at most 32 MiB a node. Opening a lane reads no page: the roots are in the checkpoint.

With real processes, `make bench WORKLOAD=baseline SET='rate=100000 duration=100s cluster.memory=1GiB
topic_config.retention.ms=600000'` (three nodes, on a machine with a load of 30), the bucket after 92 s held **75 packs of
9.85 GB, which is 7.6 objects per GB**, six checkpoints of 3.3 MB in all, and 2,184 segments, the last 20 s. Resident memory
peaked at 894 MiB. At that size, 14 days of Kestrel are 5.5 million objects, against 2.5 billion for a chain per partition.
Eight nodes at the same rate (`WORKLOAD=packs`) kept 10.1 objects per GB, which would be 7.3 million.

## When packing falls behind

One put of 128 MiB at 90 MB/s takes 1.5 s, which would cap a lane near 80 MB/s. So a backlog is cut into several packs that
are put side by side, and packing gets faster the further behind it is. With `WORKLOAD=like-s3 SET='rate=120000
cluster.nodes=1 groups=1 producers=64 linger=20ms'`, one node of 2 GiB packed 120 MB/s and never held an append back.

The tail never evicts what is unpacked. In plain order of age, a busy lane would push out a quiet one's segments long before
their 25 s were up. If unpacked bodies alone fill the tail, appends to the lanes that have the most wait, in order.

## Quiet lanes

A pack every 25 s is 48,000 tiny objects in 14 days. The newest small packs are merged eight at a time, up to three times,
while their refs are still in the root; a merge is just a notice that overlaps older refs. In
`TestAQuietLaneDoesNotPileUpPacks`, two days' **6,912 packs become 17**, for 14% more puts and 2.3 gets a pack. A merged pack
spans at most 1/64 of its retention, because it expires with its newest event.

## Limits

- Packs of 4 MiB or more are not merged, so a lane of 170 KB/s keeps about 240 objects per GB. That is 3,500 a day.
- Each distinct retention on a lane gets its own pack each round, so many of them multiply objects until merging catches up.
- [A lost segment](lost-segments.md) is packed as stand-ins.
