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

## What the figures mean

- **Lag** counts the retained events past a group's commits, in the partitions where it has any.
- **The bill** is for 30 days like the minutes in the plots, at S3 Standard's list prices, with the storage that retention would keep by then.
  Appends and feeds that pass between nodes with different `--zone` count at $0.02 a GB. The bill leaves out the machines, and clients
  that connect to a node in another zone.
- **Events** are sought by offset (a negative one counts from the end) or by time. The first 6 KiB of a value are shown, always as text or hex.
- **The audit log** is read when you press Newest, 25 records at a time.

With authentication on, it takes the same users. The page needs Describe on the cluster, lists only the topics and groups that you may
describe, and shows events only with Read on the topic. It can change nothing. The page's JSON is at `/api/overview` and
`/api/events?topic=T&partition=P&offset=N` (or `&time=MILLIS`), and may change between versions.

`driftlog_group_lag_events` comes from each group's coordinator, which reports up to 800 pairs of a group and a topic: the 200 with the most lag,
then 200 of groups that have members, 200 of groups that stopped in the last day, and the 200 without members that committed last. So abandoned groups do not hide a live one.
`driftlog_group_lag_omitted_series` counts the rest, and the pairs that are missing because one of their partitions has no owner.
`driftlog_group_lag_omitted_max_events` is the most that a live group among the rest lags, and has an alert of its own.

### What the commands report

`driftlog status` lists nodes, how many partitions each owns, and lag, and exits with 1 if a partition or a lane has had no owner for two seconds, or no node is ready.
It shows the view of the node that answers, and warns of nodes that advertise the same address.

`driftlog produce` stops at the first line that it cannot store, and exits with 1. It then lists the lines that are stored, those that are not, and any that got no answer.
It does the same if the cluster acknowledges nothing for 30 s, or if it is interrupted before the end of a file or pipe.
It drops a byte order mark at the start of its input, and turns UTF-16 after one into UTF-8, or fails where that is malformed. So do the commands that read passwords, certificates and workloads.
For input that is not text, pass `--binary`, which also keeps a CR at the end of a line.

`driftlog topic trim` and `driftlog group seek` refuse an offset past the end of a partition, and a time in the future. `driftlog consume` warns of those, and prints nothing until
the position is reached. It also warns when it cannot read, and names any offsets that retention or a trim deletes before it has read them. It exits with 1 if its topic is deleted or its group is refused.
