# History and catch-up, measured

*This stood in the manual, in `history.md`, until release 0.2. [The current figures](../../docs/performance.md) are there.*

Real processes on one shared 32-core machine, with the local store at 30 to 150 ms. Each row is one run of
`make bench WORKLOAD=name`, with no failed append and no wrong answer. benchmarks.md explains the reports.
Rows marked * had `SET=cluster.cores=0`, because other work was using the cores that nodes are pinned to.
The figures are from before crews: they were recorded in commit b21e3a9, but for the row of release 0.1. None has been measured again since.

## Live traffic during catch-up

Three nodes of `--memory 1536MiB`, which peaked at 1,369 MiB. The aim is a live p99 within 1.2 times its quiet value.

| workload | ack p99, quiet and not | due-to-read p99 | slowest read | leftover requests used |
|---|---|---|---|---|
| `storm` | 210, 222 ms: **1.06** | 212, 226 ms: **1.07** | 400 ms | 93% |
| `storm`, at 0.1 | 201, 213 ms: **1.06** | 202, 217 ms: **1.08** | 392 ms | 89% |
| `storm` * | 200, 204 ms: 1.02 | 200, 206 ms: 1.03 | 306 ms | 94% |
| `storm-kill` | 216, 304 ms: 1.41 | 219, 292 ms: 1.34 | 1,223 ms | 82% |
| `storm-kill`, again | 213, 388 ms: 1.82 | 216, 415 ms: 1.92 | 1,374 ms | 63% |
| `twelve-groups` * | 203, 205 ms: **1.01** | 203, 205 ms: **1.01** | 317 ms | no throttle |

In a storm, three groups replay 7.8 GB each from different places, while 60,000 events a second arrive and the store takes 200
requests a second in all. One more run of `storm` gave 1.74 and 2.07, with a compiler on its cores and the bench reporting itself overloaded.

**With a kill the 1.2 is missed.** The failover takes about a second, and a third of one second's events are nearly 1% of the 40 s
measured. The survivors are also slow to take up the dead node's share of the requests, since all they have lately heard is 503s.

None of the twelve groups, from 10 s to 10 minutes behind at 20,000 events a second, waited more than 105 ms for events. They
read 92 GB from packs, at 239 gets per GB.

## Replay

One node of two cores and `--memory 1GiB`, and 3.4 to 4.2 GB of one-event batches in 512 partitions. The aims are 300 MB/s, 600 gets
per GB, and 1.2 bytes read for one delivered.

| who reads | MB/s | gets per GB | read per delivered |
|---|---|---|---|
| `replay`: a franz-go group of two | 438 | 186 | 1.01 |
| three groups of four, stock settings, starting 10 s apart | 324 to 394 each | 280 | 1.02 |
| kcat (librdkafka), stock settings | 300 | 135 | 1.02 |
| Java 4.4's ConsumerPerformance, stock settings | 219 | 126 | 1.02 |

The second row is `SET='members=4 stock_clients=true late_groups=[45s,55s,65s]'`. The last two were run by hand on a backlog that
`replay` wrote, and count the client's start; Java itself reported 273 MiB/s once it had joined. The machine's load was near 80
for those two, and it was not found out whether the node or the client was the limit.

## The bucket

The aims are 20 objects per GB beyond the last minute's segments, and 1.1 times the bytes of the retained batches.

| workload | retained | objects per GB | segments | the whole bucket |
|---|---|---|---|---|
| `packs` *: eight nodes of 1 GiB, 100 MB/s for 3 minutes | 19.7 GB | **10.1** | 3,940 | **1.03** times |
| `twelve-groups` *: three nodes, 20 MB/s for 11 minutes | 14.2 GB | 8.8 | 3,258 | 1.03 times |

## Age

| claim | shown by |
|---|---|
| A cold seek in 14 days of index takes four round trips | `make bench-archive` |
| Opening a lane takes the same requests at any age, and reads no pack | `TestOpeningALaneCostsTheSameAfterHoursAsAfterAMinute`; at 14 days the checkpoint is 237 KB larger |
| No segment or pack is listed to serve a client | `TestNoSegmentOrPackIsListedToServeAClient` |
| Ten seconds of retention take effect within a minute, however often the lane changes hands | `TestTenSecondsOfRetentionHoldAlthoughNoOwnerLastsThreeSeconds` |

## At 600 MB/s for 14 days

These are the figures above multiplied out, at $0.40 a million gets. They have not been run.

| | from | projected |
|---|---|---|
| objects | 726 TB at 8.8 to 10.1 per GB | **6.4 to 7.3 million**, against 2.5 billion for a chain per partition |
| a group reads 150 TB: cost | 186 to 316 gets per GB | 28 to 47 million gets: **$11 to $19** |
| the same: time on eight two-core nodes | 438 MB/s a node | **12 hours**, and 14 to draw level with the load |
| the same, with only 500 requests a second to spare | 316 gets per GB, as in the storm | 26 hours, and 42 to draw level |

The 438 MB/s is of a node that had nothing else to do, so nodes under full load need cores to spare for it.
