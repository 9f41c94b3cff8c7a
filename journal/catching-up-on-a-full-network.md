# Catching up on a full network

## The problem

Ten nodes on separate machines took 90,000 events/s while eleven groups read them. When a twelfth began from offset 0,
**acks fell from 88,000 a second to 10,000**, and one partition had none for 12 s. Nothing had failed and the store sent no 503.
Its two machines went from sending 20 MB/s each to 400 or 600, which is all that they can, and flushes queued with the gets.

Catching up was [paced by 503s](store-priorities.md) alone, and counted requests. Each node could have 64 gets of up to 8 MiB in
flight. On one machine, where all of that was tuned, the network is never full. S3's own will not be either, but a small node's can.

## The signal

Whichever link is full, flushes get late, and they are what is to be protected. So they are the signal. A 30-150 ms store is noisy
and a real one has a tail, so flushes are judged 16 at a time by their third quartile. That is late at 130% of the usual.

## What was tried

`window_test.go` simulates nodes that flush and catch up through one queue of bytes. A cell is the flushes' p99 in ms over the first 20 s
and over five minutes more, and the share of the link that was used. With no catching up the p99 is 148.

| | 1 node, 100 MB/s | 1 node, 1 GB/s | 3 nodes, 300 MB/s | 10 nodes, 400 MB/s |
|---|---|---|---|---|
| a rate in bytes, cut when late | 370, 393, 67% | **2,883**, 430, 66% | 801, 336, 70% | 454, 294, 69% |
| a window of bytes in flight | 215, 239, 93% | 218, 252, 99% | 239, 288, 100% | 299, 393, 100% |
| and the usual is learnt only while it is idle or shut, or from a quicker round | 215, 174, 51% | 218, 160, 52% | 239, 195, 93% | 299, 481, 100% |
| **and only from a far quicker one, more slowly, with gentler cuts** | 222, 178, 61% | 219, 167, 90% | 240, 177, 89% | 300, 250, 100% |

- A rate was the first idea, since the pacer is one. But the signal takes half a second, in which a rate that is too high builds a
  queue without limit. A window slows itself.
- If every round teaches what is usual, a standing queue becomes usual, and the p99 creeps up.
- If every quick round does, luck ratchets the usual down, and catching up is cut for nothing.

## On the machines

The same load and the same schedule of faults, one run each. These are the 20 s after the late group started.

| | before | after |
|---|---|---|
| fewest acks a second, over 5 s | 10,000 | 89,000 |
| worst median ack, over 5 s | 4,678 ms | 245 ms |
| slowest ack | 17.5 s, and 25.8 s soon after | 2.9 s |
| the late group caught up in | 52.7 s, at 335 MB/s | 32.6 s, at 499 MB/s |

So it cost the late group nothing: it had been losing its own bytes to timeouts.

## What it does not cover

- A reader that is behind but within a node's memory needs no get, and is slowed only by the [size of its replies](a-run-from-many-machines.md#readers-that-never-catch-up).
- A node that neither flushes nor [forwards](pacing-packs.md#two-lanes-of-kestrel) has no signal, and does not hold back for other nodes' flushes.
- If flushes are late for another reason, catching up slows too, until that has become usual.
