# A console for the whole cluster, on any node

No node knows the whole cluster's rates, offsets or commits, and none is special. The page has to get them from all, without making a
cluster that nobody watches pay for it.

| option | verdict |
|---|---|
| Put figures in the statements that nodes flood | Not built. Every node would get every other's, every second, watched or not. |
| The browser, or the node, reads each node's `--http` | Not built. That port may be off or out of reach, and needs the visitor's password. |
| Be a Kafka client of the cluster | Not built. It shows no lanes or latencies, and each ListOffsets and OffsetFetch waits for the store. |
| HTTP with kept connections on the peer port | Built, and dropped unmeasured: relays had brought services on that port, and one way was worth more than saved handshakes. |
| **One connection a question on the peer port, while someone looks** | Kept. |

With 16 idle nodes, 512 partitions and 12 groups (`driftlog dev --nodes 16`, `curl /api/overview` once a second, CPU from `/proc`, two
runs of 10 s each way, on a machine at load 80):

| | nobody looking | looking |
|---|---|---|
| the node that serves the page | 0.04 cores | 0.09 to 0.10 |
| all 16 | 0.65 to 0.68 | 0.76 to 0.80 |

An overview took 17 to 28 ms. The price is that plots start when you do. Reports come from memory and may be a zombie's, so of two
ends of a partition the greater counts, and only a group's coordinator is believed.

**Lag as a metric** could have been free: each node exports sums of ends and of commits, and Prometheus subtracts. That is wrong for a group
that commits in only some partitions, and while a zombie exports too. So a coordinator asks the owners at each scrape. In the same run that
made a scrape 12 to 25 ms on the eight nodes with groups, against 2 to 6 ms on the others.

The test that every metric in the alerts exists found that `driftlog_chore_failures_total` appeared only with its first failure,
already at 1, which `increase()` does not see. It now starts at 0.

**Limit.** A report holds all of a node's commits, and one over 16 MiB is dropped: that node then shows as not answering.
