# Letting a node use its cores

An independent review found that a node of four cores stopped at 31,000 one-event requests a second with half of them idle, that 5,000 quiet groups took 63% of a core,
and that a core did 15 to 35% less than in our first version, 854446d. It also computed a roofline: about 20 µs to read a request and answer it, nearly all of that in the kernel.

The limits on what one node can do have been raised. **The work for each event has hardly fallen,** and this page says where it goes.

[A second look](fewer-wakings.md) replaced the pollers below with one, and has later figures.

## How it was measured

Variants ran side by side on separate cores of a 32-core AMD EPYC virtual machine that had nothing else on it, three times, in a new order each time. Two runs of one build differ by about 3%,
so a smaller gain cannot be seen. Shares are from `perf record -g` on a busy machine of the same kind. The quiet groups and *checkout* are an outside rig's.
Checkout is 1,000 franz-go producers that send 15,000 events/s one by one, to two nodes of two cores, with twelve groups of four members.

## Against the targets

`swarm`, and the rows from checkout's second on, are of a build that also has [fewer lanes with copies of each put](copies-of-puts.md) and the new gate. Unless a row says otherwise, the load is a part of its workload, on two nodes of two cores, for 6 to 10 s.
All three runs are given, as ratios to 7108f58 beside them.

| | target | 7108f58 | now |
|---|---|---|---|
| 5,000 quiet groups, the busiest node; one run | 20% of a core | 63%, by the review | 17% |
| requests a second, on a node of four cores with TLS; nearly all of one event | 60,000 | 32,700, 34,300, 36,000 | **53,900, 54,100,** 60,400 |
| `swarm` with `compression=lz4`, events a core-second | | 17,500 to 19,900 | 1.17, 1.22, 1.24 times |
| checkout, with the first writers, waking and timers below | 1.5 times | 11,800 to 14,300 | **1.05, 0.98, 1.07** |
| checkout, with everything | 1.5 times | 12,500 to 14,400 | **0.93, 0.97, 0.93** |
| `slice`, all six nodes sharing ten cores with the bench, which was overloaded | 1.8 times | 7,700 to 9,100 | **0.99, 1.04, 1.00** |
| a quarter of `fan-out` | 854446d's: 1.22 to 1.27 times | 39,500 to 42,800 | **0.84, 0.85, 0.88** |
| a quarter of `kestrel-rate` | 854446d's: 1.35 to 1.41 times | 106,000 to 137,000 | **0.89, 0.82, 0.82** |
| one-event batches a second into one partition, on six nodes of two cores that are offered 280,000 | twice | 271,000, 288,000, 216,000 | **248,000, 283,000, 282,000** |

**With everything, a core does less than at 7108f58 unless events are compressed.** We did not take that apart. The likely cause is the price of quicker acks: where there were two lanes there is one,
so half of the events are forwarded and fed back over TLS, and each flush is put several times. Checkout's median ack fell from 131 to 94 ms for it, and `fan-out`'s from 170 to 146.
But ack p99 rose on `fan-out`, from 207 to 223-253 ms, and on `kestrel-rate`, from 219 to 300 in the two runs in which the bench kept up. One owner of two cores had all of that load.

The limit of one partition was not found. Both builds were near what the bench can offer, and both had appends unanswered a second after the load: 39,000 to 333,000 then, and 71 to 134,000 now.
At 110,000 a second the owner uses 0.57 cores and each member 0.76, so the members' processors are what runs out.

## What each change gained

| change | by itself |
|---|---|
| **Acks are written by as many goroutines as there are idle cores** (`transport/writers.go`). The goroutine that delivers a commit still encodes them in order, so nothing that depends on that order has changed. One queue serves owners and members. | A node of four cores with TLS, offered 70,000 events/s by 14,000 producers: 32,700 to 36,000 requests a second became 42,500 to 54,400. No gain for each core. |
| **A poller for every two cores,** where it was four. | That became 53,900 to 60,400. On `slice`, whose nodes are mostly idle, it gave 0.98 to 1.02 times the work a core. |
| **A commit wakes only its partitions' fetches** (`lane/waiters.go`). | 5,000 quiet groups: the review's 63% of a core became 29%, together with a fetch's timers, below. Nothing on checkout, where every commit has something for every fetch. |
| **A client's key is hashed without `hash/crc64`'s function.** That has a frame of 16 KiB, so each fetch grew a stack of 32 KiB, and the collector shrank it again. | With the next row, 29% became 17%, and resident memory fell from 314 to 205 MiB. Moving stacks had been 11% of that profile. The lanes also made a third fewer puts by then, which is worth about one point. |
| Readers and store calls grow their stacks in one step. | Too small to see on checkout, where moving stacks was 2.4%. |
| A fetch sets no timer unless it waits for the store. It had made three, and each took a lock of the whole server's. | 1% of checkout's profile. |
| **Small compressed batches are checked on the poller.** Up to eight in a request, each within 64 KiB. Anything else, and any error, goes the old way, which alone gives verdicts. | 1.09, 1.11 and 1.14 times the work a core, on `swarm` with lz4. |
| **Huge pages for the heap's lowest quarter.** | 1.03 to 1.05 times on checkout, and 1.04 to 1.06 on `fan-out`. 0.94 to 1.00 on `kestrel-rate`, which soon leaves that quarter. |

The queue of writers first lost a reply. A refusal was queued, the reader met the end of the stream, and the connection closed before the write. An existing test caught it, 435 times in 500.
So refusals are still written at once. The spacing of acks counts a connection's requests in flight, and must leave out those whose acks are only queued.

A fetch that is loading, or has an error, still wakes at any change: more than a commit can put it right. Partitions share 4,096 lists of waiters, so there is nothing to create or free for each,
and a fetch that stops waiting only sets a flag.

## Where an event's time goes

Checkout, at the start: 100 µs an event on the busy machine, and 75 on the quiet one.

| | share | of which in the kernel | system calls an event |
|---|--:|--:|--:|
| reading a request, checking it, and giving it offsets | 25% | 6% | 1.0 |
| its ack | 24% | 16% | 0.95 |
| fetches: 2,700 a second, each of 32 partitions | 21% | 7% | 0.2 |
| Go's scheduler, putting threads to sleep and waking them | 11% | 7% | 0.5 |
| the store's client | 6% | 1% | 0.05 |
| cutting segments, and folding them at the owner and the standby | 6% | 1% | |
| the rest | 7% | | |

The system calls are at their floor: one to read and one to answer. The rest is flat. No function of ours has 2%, and those at the top are single loads: a map's bucket, a producer's row, the first field of a connection.
A request comes to each connection a few times a second, so all its objects have left the cache. **A load that misses took 470 to 640 ns on that virtual machine,** or 250 to 350 in huge pages, and an event has some dozens.
To go much further, a connection's and a request's state would have to lie in a few adjacent lines, where today five packages each keep their own. That is a redesign of `transport`, `api` and `compat`, for perhaps a fifth.

## What was lost since the first version

On `kestrel-rate`, as shares of today's profile:

| | share | can it come back? |
|---|--:|---|
| Packs: each byte is sent to the store a second time, with a checksum for each chunk and one for the object. | 10% | No. The first version never packed, and so could not keep 14 days. |
| The store's checksum of each segment, the digest that tells a retry from another batch, and decoding each header before it is put. | 3% | Each closed a way to lose data. |
| The forwarder's queue, which local appends pass too so that they can be held while a lane changes hands. | 2% | Not without that. |

We first blamed page faults, which were 29% of one profile against 9% of the first version's. That was most likely the order of the runs. The host must find a page that the guest has not used lately, which costs 8 µs,
and the second run was given the first one's. A node touches its memory once: at 75 MB/s it has done so in 20 s, and then has next to no faults. A short run of `kestrel-rate` is mostly of that time.

## What gained nothing

| tried | on checkout |
|---|---|
| Rounds of 4 ms on the poller, or of 2. | 0.99 to 1.06 times the work a core in five pairs, for 2.5 ms on every ack. Waking for rounds is a small part of the scheduler's share. |
| One map of uncommitted producers for a lane, in place of one for each partition. | Nothing that could be seen. The maps were 1.7%. |
| Huge pages for the whole heap. | 1.04 to 1.10 times. But `kestrel-rate` had 0.85 in one pair on the busy machine, and free pages inside a huge one could take a node past `--memory`. |
| A build guided by profiles of `slice` and `swarm`. | 1.02, 0.96 and 0.99 times, for three minutes of processor at each new build. |

Not built, since the profile says that each is under 2%: splitting the forwarder's lock (a member spends 4% of its time under it, which allows some 25 cores), prefetching producers' rows, and a segment's body that is not zeroed first.
Collecting garbage more often would halve the memory that a node touches, and so speed up its first 20 s, at a cost ever after.
