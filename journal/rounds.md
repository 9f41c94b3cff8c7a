# Rounds, and the rest of the processor

## The problem

At full size the nodes' processes took 128 µs for each event, and the [roofline](fewer-wakings.md#what-is-left) is about 50. The profiles of all 96 nodes, added up:

| | share | |
|---|--:|---|
| handshakes, and doors' pings | 15% | not this page's |
| reading and checking requests | 13% | one system call each |
| the first touch of memory | 10% | see below |
| Go's scheduler | 9% | by arithmetic, a member's two timers woke it 1,400 times a second |
| forwarding, at both ends | 12% | |
| writing acks | 7% | one system call each |
| zstd | 7% | 8.5 µs an event |
| fetches | 7% | |

No function of ours has 1%. So what can go is the wakings.

**We gained 6 to 8%, where the target needed 60%.** The quiet p99 of acks and of reads is where it was, and this page says what each is made of.

## What changed

- **A round leaves in one frame.** The first append of a poller's round used to wake the link's writer, take a frame to itself, and leave the rest to a timer. Now the writer is woken as the round ends, and sets no timer unless the last frame was too recent.
- **Busy rounds follow the store.** After a round of four sockets or more, the next comes after a fortieth of the store's latency, from 1 to 3 ms. A quiet node, or one on a fast store, keeps 1 ms.
- **Peers' sockets make raw system calls,** as clients' did. An ordinary one wakes the runtime's monitor thread, which was 4% of a small node's profile.

Longer rounds [had been tried](fewer-wakings.md#what-gained-too-little), and cost each forwarded append a wait for the round and another for the frame. Those are now one wait.

## What each gains

Variants ran four at a time, on eight cores each of a quiet 32-core machine, for three turns. The host's load changed between turns, so each figure is a ratio of events a core-second within one turn.
*Half* is half of the independent `checkout` test. *Slice* is `slice` with zstd, 25,000 events/s and five nodes; its generator was 20 to 76 ms late at p99, so we give no latencies.

| | against | half | slice |
|---|---|---|---|
| raw system calls | nothing | not run beside it | 1.02, 1.04, 1.02 |
| one frame a round | nothing | not run beside it | 1.00, 1.00, 0.99 |
| both, and rounds of 2 ms | raw calls for half, nothing for slice | 1.02, 1.02, 1.08 | 1.04, 1.03, 1.09 |
| both, and rounds of 4 ms | nothing | 1.08, 1.03, 1.06 | 1.06, 1.11, 1.09 |
| not kept: collecting a third as often | nothing | 1.01, 1.04, 1.01 | 1.00, 1.02, 1.02 |
| not kept: huge pages for the whole heap | nothing | 1.00, 1.04, 1.00 | |
| not kept: two processors of eight for each node | nothing | | 1.10, 1.11, 1.11 |

One frame a round saves nothing by itself: it is what makes longer rounds cheap. Fewer processors would slow the burst after a takeover.

All together, in turn with fe7667fa. Each cell is ack p50 / p99 in ms, and events a core-second. This build also had the longer queues that are described below.

| | fe7667fa | with rounds |
|---|---|---|
| `checkout`, on 16 cores; every run void, for the rig's own lateness | 115 / 196; 11,100 (it split its lanes), 98 / 175; 11,800, 98 / 168; 12,100 | 101 / 175; 12,100, 98 / 173; 13,200, 101 / 178; 12,500 |
| `slice` with zstd | 136 / 191; 9,100, 135 / 189; 9,600, 139 / 190; 9,500 | 139 / 190; 10,200, 140 / 191; 10,300, 133 / 191; 11,200 |
| that on five nodes of two cores; the generator was 22 to 42 ms late | 155 / 276; 11,500, 147 / 244; 12,400, 145 / 222; 11,900 | 151 / 270; 12,600, 153 / 250; 13,000, 147 / 225; 14,800 |

Acks are perhaps 1 to 3 ms later. On all 32 cores, a later build with timers in it had 94 / 168; 14,400 and 95 / 170; 13,700. Its third run was void, with 124 / 204; 11,800: one of its two lanes sent no copies.

## Where `checkout`'s ack goes

From those two runs, in ms. The percentiles of steps do not add up.

| | p50 | p99 |
|---|--:|--:|
| waiting for the flush | 17 | 35 |
| cutting it | 0.3 | 1 |
| the quickest of three puts | 56 to 59 | 117 to 131 |
| folding and delivering | 1.4 | 7 |
| **from reading a request to its answer, at an owner** | **80 to 82** | **144 to 149** |
| the same at a member | 88 to 90 | 155 to 165 |
| waiting for a writer, and the write | 3 | 16 |
| at the client | 94 to 95 | 168 to 170 |

So an owner is within 6 ms of [the model's 76 / 145](copies-of-puts.md), and the gap that had no explanation is the hop, the write and the client. The target of 90 / 155 leaves 10 ms at p99 for all three.
A commit releases 500 acks or more on a node of two cores, and writing them is the kernel's time.

## Copies for merged flushes: taken back

The rule for [copies](copies-of-puts.md) runs before a flush is merged. So it takes a lane of 35 MB/s with four members to have no room for a second copy, though that lane puts 12.
We [counted the merged bytes](patches/copies-by-merged-bytes.patch). This is `slice` with zstd at one bill, of 46 to 51 puts a second. The log-normal store has a median of 60 ms and a p99 of 250.

| store | | ack p50 / p99, three runs | events a core-second |
|---|---|---|---|
| log-normal | one copy | 128 / 287, 127 / 280, 130 / 304 | 11,400, 10,800, 11,200 |
| | the rule, by merged bytes | 106 / 215, 117 / 185, 116 / 192 | 11,900, 11,600, 12,000 |
| 30 to 150 ms | the rule, by merged bytes, which keeps one | 139 / 191, 142 / 198, 142 / 196 | 11,600, 11,000, 10,900 |
| | pairs | 124 / 199, 128 / 207, 127 / 205 | 12,200, 11,400, 11,500 |

The first row's build had timers in it, so its processor time is a little high.

**On separate machines it took part in a collapse.** A quarter of Kestrel ran on ten nodes whose links carry about 170 MB/s. Some owners put 50 to 64 MB/s of flushes for 14 of load, and thousands of packets a second were sent again.
We infer that a full link gives puts a tail, which the rule answers with more copies. The bound of 160 MB/s counts neither readers nor packs, and the wrong count had been what kept it safe. That cluster was not run without the change.
We had pushed it on a model's figures, in which no link fills.

So the rule counts unmerged bytes again. Only `--twins always` uses the room, and only for a pair, which for payments is still fewer bytes than the lane would put unmerged.
In the model a pair has 75 / 168 ms on the log-normal store, for 103 / 242, and 99 / 176 for 121 / 263 when one put in a hundred straggles. Pairs were not timed on such a store, nor on separate machines.
To make it the default, copies must give way to a full link, for which the kernel's count of packets sent again may be the sign.

## Why quiet readers are sometimes a get late

From its ack until a group has it, an event's p99 is either about 20 ms or 105 to 150, from one run to the next. The slow runs make 20 to 200 more gets.
A member takes two slow echoes in a row for [a queue on its owner's link](lenders.md#what-is-done), and then reads bodies from the store for 1 to 4 s. One such spell in 20 s is over 1% of the reads. Every logged run had some.

**A wrong guess:** that the echoes were only just over their 20 ms. We [asked for two of 50 ms, or five of 20](patches/longer-queues.patch). The p99 stayed at 104, 106 and 131 ms, so we took that back, since it also relieves a full link later.

Logs then showed that the feed stands still once, for 75 to 200 ms, and several echoes come together. In one run that was the member folding a pack's record, for 44 to 115 ms. In two others no lock was held for so long, and we did not find the cause.
An echo should count only if its ping left after the last slow one came back. That was not built, since it needs the runs with narrow links.

## The gap on a fast store

[That gap](put-price.md#measured) is probably a split. `checkout` opened two more lanes, 6 to 11 s into its load, in 3 of 12 runs that had fe7667fa's sizing. On the store of 3 to 9 ms the longest gap was then 176 and 452 ms, and otherwise 115 to 127.
Ack p99 without a split was 65 to 78 ms. All those runs were void, and the nodes used 4.5 to 5 of their 8 cores, so the target of 10 / 20 is still missed for want of processor.

## What gained too little

| | |
|---|---|
| [Prefetching a connection's objects](patches/prefetched-connections.patch), TLS's too, one socket ahead | 1.00 to 1.03 times, in six pairs. It needs assembly, and reflection into `crypto/tls`. [We had hoped for a fifth](hot-path.md#where-an-events-time-goes) from cache misses. |
| The first touch of memory | It ends once the heap has reached its size: a node of 1 GiB at 25 MB/s had 7,000 faults a second for 25 s, and next to none after 45. The full-size profiles were taken while tails still filled, and a fresh virtual machine pays about 13 µs a page. |
| Producers' tables | Not tried. Their searches are 1.1% at full size. |
| Compressing before the cut | Not built. At Kestrel's rate a lane's flush has about 30 events a partition, so few have a full 64 KiB before it. |
