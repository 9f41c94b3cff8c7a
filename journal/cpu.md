# Where the CPU goes

Profiles are 12 s of one node (`NODE_FLAGS=--pprof`) on a busy shared Xeon, so trust their shares and not their sums. The rates are
from a quiet machine unless it says otherwise, and differ by 10 to 20% from one series of runs to the next. That is as large as anything tried here.

| workload | measured | target | of the profile |
|---|---|---|---|
| `cpu-requests` | 30,500 to 32,100 a core-second | 35,000 | writing replies 30%, reading and epoll 11%, the cut 6%, the sequence check 5%, sending segments 4%, the fold 4%, packing 3% |
| `cpu-reads` | 1.25 to 1.46 core-seconds a GB | 1 | `writev` 30%, `Lane.Read` 21%, noting readers for relays 7%, the rest of the fetch 14% |
| `cpu-batches` | 3.1 to 3.5 core-seconds a GB | 4 | not profiled; 2.6 before there was packing |

A node that flushes with almost no load uses 0.10 to 0.14 cores. The scheduler waking threads is a quarter of that profile, and the S3 client a sixth.
These workloads need under one core a node, so that is a good part of each miss.

## Reads: a lock for 64 partitions

A live fetch finds about 3 KB in each of 256 partitions. For each it took two locks, made five map lookups, searched all unpacked runs,
and touched the first batch's header: mostly cache misses. Now 64 partitions share a lock, the last few segments are remembered,
the search starts at the end, and a read that begins at a run's start never looks inside it (0bc33dc).

We could not see the gain in the total: 1.25 with that commit, 1.24 for the baseline, which packs nothing, and 1.46 later on, in the same series as the baseline.
With no groups, the same appends cost 0.54 of that last run's 1.41 cores, which leaves 0.90 a GB for reading.
What does help is fewer, larger fetches: a 46 ms interval gave 1.19, even with every put sent twice.

## Requests: longer rounds, reverted

A microbenchmark had shown a tenth more requests with rounds of 4 ms ([connections](connections.md)). ee60ff1 lengthened a round with the
size of the last, up to that. On the quiet machine it gave 30,500 against an earlier 32,100. In turn on the busy one it gave 29,200, 29,400 and 33,100 against
28,600, 32,000 and 28,400, for 2 to 4 ms more at the median. e412534 reverts it.

## The cut stays on the caller's goroutine

An append that finds the flush due copies the segment itself, on the poller. That looked like a stall worth removing, but it is 6% of
the profile, which is about 0.6 ms a flush. On a timer's goroutine it would hold the lane's lock for as long, and the poller would wait for that. To copy
outside the lock, the core would have to hand out a segment whose checksums are not yet known. Not built.

## Not tried

The reply's system call is the largest item left, and only batching across sockets, as io_uring does, would shrink it.

## The price of TLS

This is how it stood before [TLS was put on the poller](tls.md).
With TLS to clients and HTTPS to the store, the nodes should use at most 1.25 times the processor of plain text. **Both workloads miss that,** and `swarm` by more than the 1.45 that was reported earlier.
These are three runs of each in turn, at 8d67b29 on an otherwise idle machine of 32 cores. Every run kept its rate, and none had a failed append or a wrong answer.

    make bench WORKLOAD=swarm SET='cluster.tls=true warmup=8s duration=15s'    # and false, and fan-out

| | the nodes' cores, in plain text | with TLS | by the medians | events a core-second |
|---|---|---|---|---|
| `swarm` | 3.21, 2.63, 2.86 | 4.94, 4.84, 4.80 | **1.69 times**; 1.54 to 1.84 by round | 20,954 and 12,402 |
| `fan-out` | 5.49, 4.78, 5.33 | 8.28, 8.06, 8.29 | **1.55 times**; 1.51 to 1.69 by round | 28,182 and 18,128 |

The bench called itself overloaded in three of `swarm`'s six runs and one of `fan-out`'s, so we give no latencies. The round of `swarm` in which it did not has the highest ratio.
The runs are short, and were not profiled. The 1.45 was not measured again beside them, so they do not show that TLS has become dearer.
