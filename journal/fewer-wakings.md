# Waking fewer threads

## The problem

After [the first look](hot-path.md) a core did no more on `slice` or checkout than at 7108f58, and 11 to 18% less on `fan-out` and `kestrel-rate`.

A profile of `slice` showed what checkout's nodes of two cores had hidden. Go's scheduler and its monitor took 14%, most of it in the kernel, putting threads to sleep and waking them.
A node that saw ten cores had five pollers. Each woke a thousand times a second, for one or two requests, on a core whose caches were cold.

## How it was measured

Variants ran side by side on separate cores of a 32-core AMD EPYC virtual machine, for 7 to 10 s after a warm-up. Its host was shared: figures drift by a fifth between sets, and by about 3% within one. So compare only within a row.

## What each change gained

| change | by itself, in events a core-second |
|---|---|
| **One poller,** which starts another reader for each 64 sockets that are ready in a round, up to one for two cores. | `slice`: 8,305 became 9,431 with one poller and no further readers, at the same latency. A node of four cores held 70,000 one-event requests a second with TLS both before and after, at 22,600 and 22,900. |
| The index of producers has a tag from each id's hash, in bits that were unused. | Not timed. Searches were 1.2% of `slice` and 2.9% of checkout. |
| An uncompressed batch is checked without allocating. | Not timed. That was 0.3%. |
| A request with over eight batches is not begun on the poller. Its first eight had been decompressed twice. | Not timed. |

## With everything

These are single runs side by side. The last three rows are on two nodes of two cores. Each cell is ack p50 / p99 in ms, and events a core-second.

| | against | then | now |
|---|---|---|---|
| `slice` | 7108f58 | 145 / 199; 7,700 | 140 / 200; 8,300 |
| half of checkout | 7108f58 | 130 / 175; 12,700 | 95 / 173; **12,600** |
| a quarter of `fan-out`, three pairs | 5b3c11be | 169 / 212; 40,300, 167 / 206; 39,700 and 167 / 204; 43,200 | 165 / **271; 34,300**, 173 / **256; 34,100** and 170 / **243**; 42,400 |
| a quarter of `kestrel-rate` | 5b3c11be | 189 / 241; 105,700 | 187 / 250; 125,700 |

**`fan-out` is still worse than it was.** A node now carries less on one lane, so that load ends on two lanes, and has lost the quicker median too. It was timed from its ninth second, soon after the split, which may be the cause. [Later runs](one-sizing-rule.md#the-second-rule) put part of it down to that.
Both loads still pay for that split: ack p99 in their first five seconds was 615 ms against 250, in the pairs whose memory the host had already provided.

**`slice` through one door (`cluster.door=true`) did not keep up** in its one run: 24,600 events/s of 37,500, and an ack p99 of 13 s, with no failed append or wrong answer.
The cause was later found to be the door's limit of 20,000 open files: 3,600 producers need 14,400 connections, and it held 9,660. With 2,200 producers it kept up.

## What gained too little

Each is one run with one poller, of `slice` unless it says otherwise.

| tried | work a core | why not |
|---|---|---|
| Rounds of 4 ms, and of 12 | 1.04 to 1.07, and 1.09 times | Each request waits half a round, and fetches too. |
| Forwarded appends gathered for 3 ms, where it is 1 | 1.05 on half of checkout | Acks took 97 / 165 ms for 95 / 173. It is worth more runs, and the fault tests, which it has not had. |
| Huge pages for the whole heap | 1.03 | They could take a node past `--memory`. |
| A writer of acks for each 256 connections, where it is 32 | 1.00 | |
| Each node pinned to one core | 1.25 | Acks took 148 / 213 ms (p50 / p99) for 137 / 190. It bounds what a node could gain by using fewer processors while it is quiet. |
| The kernel's TLS | | That machine's kernel is built without it, so it could not be tested. Go's cipher is 11% of `slice`. |

## What is left

Shares of the nodes' profiles. That of `slice` is from before these changes, and checkout's has only the first.

| | `slice` | checkout |
|---|--:|--:|
| reading and checking requests | 21% | 21% |
| writing acks, most of it in the kernel | 16% | 21% |
| fetches | 13% | 21% |
| forwarding and feeding, at both ends | 23% | 19% |
| the scheduler | 14% | 8% |

An independent review's roofline gives `slice` about 50 µs an event: 24 for the request with TLS, 12 for twelve readers, 10 to feed five members, and 4 to forward and put it. **So its target of 20,000 a core-second is the roofline itself,** and we are at under half.
The largest step left is to carry many clients' bytes in one connection from a door to a node. That would spare both of them a read and a write for each request, about a quarter of a node's work. It needs a new protocol for doors, and was not built.

With small batches of text, checking them takes 22% of a node with zstd and 29% with gzip. Seven eighths of that is inside the decoders, much of it building each batch's tables. Without it a batch that no consumer can read would be stored.

## A wrong guess: it was not the copies

We had blamed the loss on three copies of each large put, and meant to make their number follow its size. This is a quarter of `fan-out` on two nodes of two cores, all four at once, before this page's changes:

| | ack p50 / p99, ms | events a core-second | puts a second |
|---|---|--:|--:|
| 5b3c11be, from before copies | 175 / 260 | 34,500 | 90 |
| a lane a node | 174 / 245 | 33,100 | 91 |
| one lane, one copy | 175 / 223 | 30,100 | 45 |
| one lane, with copies | 143 / 210 | 29,800 | 86 |

**Copies cost 1%, and take 32 ms off the median,** so their rule is unchanged. Halving the lanes costs 9%, since half of the events are forwarded and all are fed back.
The worse p99 of `kestrel-rate` came with a split: a new cluster began with one lane, and acks took 0.9 s in the second in which it became two.

## Where the store sets the limit

These are for a store of 30 to 150 ms.

**A commit after each poll.** A hurried lane puts six copies every 23 ms. The quickest of six takes 43 ms at the median, and the waits for the flush and for earlier slots bring that to 57.
Half of checkout, with 48 such members, measured 48 ms for the put, 64 to 68 for an append inside a node, and 73 for a commit at its client. The target of 60 leaves 3 ms for all but the store.
By arithmetic, eight copies every 30 ms give 56, and four every 15 ms give 63. To gather all members into one flush of twelve copies might give 55 at the client, but puts each byte twelve times. It was not built.

**Stock Java into one partition** has five batches of 16 KB in flight, or 75 events of 1 KB. At 115 ms an ack that is 650 events a second, and it was measured at 676. If every put took the store's least, 30 ms, it would be 2,500.
A hurry would give about 1,100, for three times the bill, where [two settings](wide-maps.md#producers-that-only-a-setting-can-help) give 34,800 for nothing.

**One stock librdkafka** has 320 requests in flight with a wide map, each for one of 512 partitions. So a partition's turn comes every 1.6 round trips, or 185 ms, and an event that just misses one then waits up to 165 more.
A p99 of 300 ms needs more connections, which [gained nothing](wide-maps.md#options), or a larger bill.

**A transaction's commit** is still three writes. [Option C](bugs/early-end-txn.md) weakens a promise, and was neither modelled nor built.
