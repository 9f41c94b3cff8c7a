# An overloaded cluster that does not recover, or passes its memory (open)

**Found by** an independent test of overload, and by the project's own [scenarios](../overload.md#where-it-stands). It is open, as `overload`.

Earlier runs ended before they could show a recovery. So we ran that test's rig for longer: three nodes with quotas of a quarter core, 1,000 franz-go producers, 512 partitions and four groups.
The load is 2,000 events/s, and 100,000 from second 8 to 28. Each row is one run.

| | ack p99 under 1 s again | peak, MiB | takeovers |
|---|---|--:|--:|
| 512 MiB, stock clients | 19 s after the flood | 450 | 0 |
| 512 MiB, timeouts of about a second | 38 s after | 451 | 0 |
| 512 MiB, 12,000 events/s throughout, and the store hangs for 10 s | 27 s after the outage | 445 | 0 |
| 128 MiB, stock clients | **not in 87 s** | **146** | 0 |

In the first three the nodes were full until the backlog had gone, and every event was acknowledged and read. Readers fell up to 1.4 million events behind meanwhile.

**Cause of the last.** The shares of `--memory` add up to more than the heap, and only the tail gives way. Of 74 MB that were live in a heap of 79, producers' tables had 25, requests 13, old events for the readers that had fallen behind 12, and the tail 6.
The collector then ran six times a second or more, and acks fell to about 4,000 a second.

**Not taken.** The [one queue](../one-queue.md) of the work that was set aside lets readers keep up in a flood. That is a rate, and it bounds none of those shares. On narrow links that tree kept less than this one.

**Left to try.** Have producers' tables and old reads give way too, once the tail is at its least. Narrow links were not run again.
