# Direct clients through a failure

*This stood in the manual, in `failover.md`, until release 0.2. [The current figures](../../docs/performance.md) are there.*

## Direct clients

```
make failover                                              # with one crew and with a lane a node; about an hour
./driftlog-chaos failover --only sigkill,pause --repeats 3 # franz-go only; `make build-chaos` builds it
```

Five nodes on the 30-150 ms store take 10,000 events/s of 1 KB into 48 partitions from franz-go, and 960 small events/s from
each other client. A node that owns a lane is failed, kept so until every client is over it (40 s at most), and brought back.
A **gap** is the longest time that one client has an append waiting on one partition and gets no ack there.

The run fails if, in any trial, a client with short timeouts misses a target, or there is a fight over lanes.

## The longest gap

In seconds: the worst of eight trials, and the median in brackets. **Bold** misses the target. These are of commit 774e498,
on a 32-core machine with a load average of about 25.

| short timeouts | target | franz-go | Java 4.4 | librdkafka |
|---|---|---|---|---|
| no failure | | 0.18 (0.10) | 0.41 (0.27) | 2.25 (0.59) |
| SIGTERM | 0.75 | 0.33 (0.22) | 0.53 (0.42) | **1.04 (0.89)** |
| SIGKILL | 1.5 | 1.06 (0.97) | 1.37 (1.19) | **1.79 (1.51)** |
| pause | 2.5 | 2.21 (1.62) | 1.98 (1.76) | 2.50 (2.20) |
| cut from the store | 2.5 | 1.67 (1.56) | 1.86 (1.77) | **2.64** (2.27) |

**librdkafka misses** because it sends one partition in a request (see below): its gap with no
failure at all is 0.6 s. Its own log of one SIGKILL shows where the time goes. Events had lingered for up to 0.4 s when the node
died, and the client knew the new owner 0.72 s later. That node then had twenty of its partitions to serve through five requests
in flight, so the last of the ten that moved was acknowledged after another 0.42 s. On a SIGTERM the middle part was 0.27 s.
Only that part is the cluster's, and it is the same for every client. Since those figures, librdkafka also [sends each moved partition's first batch twice](../bugs/c-librdkafka-aborts.md#a-refusal), which has added up to 0.6 s.

At release 0.1, on a quiet machine and with franz-go alone, the worst of eight was 0.28 s on SIGTERM, 1.17 s on SIGKILL and 2.22 s on a pause.
Other lanes' p99 rose from about 180 ms to between 201 and 225.

A worse run, recorded in commit 30c5425, of ten trials at a load average of 80 to 110, which held processes back by up to 0.27 s at a time:

| short timeouts | franz-go | Java 4.4 | librdkafka |
|---|---|---|---|
| no failure | 0.73 (0.17) | 0.84 (0.30) | 1.85 (0.61) |
| SIGTERM | **0.79** (0.29) | **1.14** (0.53) | **1.71 (1.13)** |
| SIGKILL | 1.17 (1.00) | **1.56** (1.26) | **2.34 (1.79)** |
| pause | 2.24 (2.20) | 1.82 (1.70) | 2.45 (2.30) |
| cut from the store | 1.81 (1.58) | 1.90 (1.75) | 2.40 (2.28) |
| cut from all but the store | 1.48 (1.38) | 2.42 (2.27) | 2.75 (2.16) |

And in that run, with no settings at all, before there were [nudges for producers](#clients-with-no-settings):

| stock settings | franz-go | Java 4.4 | librdkafka |
|---|---|---|---|
| SIGTERM | 0.80 (0.31) | 1.22 (0.49) | 3.39 (2.04) |
| SIGKILL | 6.19 (5.23) | 1.71 (1.33) | 3.83 (2.66) |
| pause | over 40 (20.2) | 30.4 (30.3) | over 40 |
| cut from the store | 1.80 (1.65) | 1.95 (1.69) | 3.87 (2.84) |
| cut from all but the store | 20.3 (20.2) | 30.5 (30.3) | over 40 |

A lane has a new owner about a second after a pause. The rest of that gap is the client's request timeout, which is why stock
settings took 20 s and more.

**Other lanes**, franz-go's ack p99 on the other nodes' partitions:

| | before | first 2 s of the failure | the same, in the worse run |
|---|---|---|---|
| SIGTERM | 211 ms | 217 ms | 262, 341 ms |
| SIGKILL | 194 ms | 204 ms | 223, 251 ms |
| pause | 196 ms | 199 ms | 259, 263 ms |
| cut from the store | 197 ms | 198 ms | 221, 220 ms |

## Clients with no settings

These figures were recorded in commit cdab605, and are older than [those below](#a-crowd-of-producers). The longest ack in seconds, and in brackets the longest time from sending to reading: the worst of three trials or more each for an owner and a member.
Three nodes had 512 partitions, and each client sent 15 events/s with keys. The machine's 32 cores had a load average of 25 to 140, and at 300 some figures doubled.

| stock settings | target | franz-go | Java 4.4 | librdkafka |
|---|---|---|---|---|
| a freeze | 3 | 2.4 (2.4) | 2.1 (2.1) | 2.5 (2.5) |
| SIGKILL | 1.5 (1.5) | 1.0 (1.4) | 1.1 (**2.1**) | **2.1** (**2.1**) |
| SIGTERM | 0.5 | 0.33 (0.33) | 0.33 (1.7) | 0.35 (0.35) |

`go test -tags clients ./test/clients -v -run StockClientsLeave` prints them. Each miss was one trial of the six. In `driftlog-chaos failover --stock`, at 960 events/s, franz-go's gap
was 2.2 s on a pause and 2.6 s on a cut from all but the store. Stock librdkafka cannot keep up with that rate, and has gaps of 3 to 8 s with no failure at all.

## A crowd of producers

```
./driftlog-chaos crowd --clients java,librdkafka --nodes 7 --only pause,sigkill,pause-member,sigkill-member,isolation --repeats 4
./driftlog-chaos crowd --clients java,librdkafka --nodes 10 --only pause,pause-member,isolation --every 2s --repeats 20
```

Sixty franz-go producers, six of Java 4.4 and six of librdkafka send 15 events/s each, with stock settings, to one lane. Java bootstraps from a name that leaves out silent nodes.
A failure lasts 6 s, which hides how much longer some clients would have waited. The figures are from three runs on an idle machine, before and after [one nudge](../one-nudge.md) and [quicker takeovers](../quicker-takeovers.md). "Now" is a build between commits 145381b and 4149cb2.

Each producer's longest ack in a trial, in seconds: the worst of all, and in brackets the median of the middle run. **Bold** misses the target.

| | target | franz-go: before | now | Java: before | now | librdkafka: before | now |
|---|---|---|---|---|---|---|---|
| a member freezes | 3 | 11.5 (1.8) | 2.0 (1.3) | 6.8 (1.7) | 2.0 (1.7) | 2.3 (1.8) | 2.1 (1.3) |
| the owner is cut off | 3 | 6.2 (1.3) | 1.6 (1.3) | 6.2 (1.3) | 1.5 (1.3) | 3.1 (1.3) | 1.4 (1.3) |
| the owner freezes | 1.0 | 5.8 (1.5) | **1.3 (1.04)** | 6.8 (1.5) | **1.3 (1.03)** | 2.4 (1.5) | **1.2 (1.04)** |
| the owner is killed (before: one run) | 0.8 | 5.1 (0.9) | **1.2 (0.84)** | 1.0 (0.9) | **1.0 (0.82)** | 1.1 (0.9) | **1.4 (0.84)** |
| a member is killed (one run) | 1.5 | 4.4 (0.3) | 0.9 (0.4) | 1.1 (0.2) | 0.4 (0.2) | 2.0 (0.3) | 1.5 (0.3) |
| twenty failures, one every 2 s | 3 | 23.7 (8.3) | **12.6** (1.8) | 24.1 (10.8) | **14.8 (4.7)** | 9.7 (6.3) | **6.3** (1.8) |

With one node frozen or cut off at a time, 70 of 2,592 such figures were over 3 s before, and none is now.
The rows for kills are from before a last fix, which saves a look at the store. After it, in four trials on five busy cores, a killed owner cost franz-go 1.05 s (0.67), and Java and librdkafka 0.73 s (0.66).
No consumer paused for more than 1.1 s. In each of two such runs one franz-go producer of 240 still waited after a member's kill, for 3.0 and 5.3 s.
With a failure every 2 s, every producer had an ack over 3 s before. Now 8 or 9 of the sixty franz-go producers had, in two runs, and all in the third. All was answered within 0.6 s of the last fault's end, where it took 3.7 s.

## A node that is slow

A node with a tenth of its bandwidth or CPU gives up its work after about four seconds, and a busy owner with 1 s added to its store requests after about 1.3 s. It does not get it back while it is slow
(operations.md). In `make scale SCENARIO="slow-link slow-cpu slow-store"`, ack p99 was back within 1.5 times its quiet value after 2 to 12 s (recorded in commit 6e6eddc).
The worst case is an owner whose link cannot carry its lane: appends then waited up to 10 s. None failed.

## No fight over lanes

Takeovers in the whole cluster during 6 s of trouble, in ten trials each, every second one on idle lanes. These were recorded in commit 30c5425, before release 0.1, and not measured again.
A later build, before 4149cb2, had needless takeovers in 7 trials of 54. One cause has been fixed since.

| | takeovers |
|---|---|
| a partial cut: some nodes lose each other, and one that is not slow hears all | none |
| a full or one-way cut that leaves two or more nodes on each side | none |
| a full or one-way cut that leaves one node alone | that node yields each of its lanes once, and gets one back afterwards |
| a store that is 200-600 ms slower | none |
| eight spinning processes on each of the cluster's four cores | none |

## When every node is replaced

kafka-python, aiokafka and Java before 4.0 never go back to their seeds. Start the nodes with `--bootstrap HOST:PORT`, naming the load balancer or name that outlives them, and those clients are told of it as a broker
that leads nothing. Give the flag only once every node runs a build that has it. The load balancer should end its connections to a node that it drops.

If the old addresses refuse connections, most clients then resume within seconds. But without `--bootstrap`, a Java or librdkafka consumer that assigns its own partitions has stayed on the old addresses for over two minutes.
Give it `metadata.recovery.rebootstrap.trigger.ms=10000`. librdkafka starts that timer only once it has a node to ask, so it can still need a restart. A door avoids all this.

If the old addresses are silent, as a terminated machine's are, each client waits out its own timeouts:

| client | with stock settings | what helps |
|---|---|---|
| kafka-python | under a minute | |
| librdkafka | up to 140 s | `socket.timeout.ms=10000`, `socket.connection.setup.timeout.ms=5000` |
| franz-go | up to 150 s | |
| aiokafka | 6 minutes, and appends fail | a low `request_timeout_ms` |
| Java 4.4 | 6 minutes, and appends fail | `metadata.recovery.rebootstrap.trigger.ms=10000`, `request.timeout.ms=10000` |
| Java before 4.0, or with `metadata.recovery.strategy=none` | a producer had not resumed after 400 s | new nodes that take over the old addresses |
| KafkaJS | a consumer 6 minutes; a producer had not resumed after 400 s | likewise |

## Sessions through takeovers

A group member's session runs on when its coordinator changes. If a member dies, it is gone within its session and at most 8.5 s, and the others hear
of it at their next heartbeat. With a 45 s session and the coordinator killed every 20 s, Java, librdkafka and franz-go read every partition again
after 47 to 50 s (all figures).

A live member keeps its place as long as one of its heartbeats is answered in each session. A time with no coordinator at all, such as an outage of
the store, counts as 4 s at most. If a whole group is held up on a frozen node for longer than its session, its members keep their places too,
unless a new member joins or an operator describes or lists the group before they are back.

A classic member whose JoinGroup is waiting at a frozen node counts as joined at the next coordinator, after 4 s. The others then read on, and it gets its
partitions when it joins again. Until then its commits get REBALANCE_IN_PROGRESS.

- **Keep the session longer than the client's request timeout.** Stock Java waits 30 s on a frozen node. Two of those in a row can cost a member its
  45 s session, so lower `request.timeout.ms` to about 10 s where nodes freeze often.
- **Keep `heartbeat.interval.ms` at its stock 3 s or less.** A silence of 4 s is written to the store, so slower heartbeats each cost a round trip,
  and an otherwise idle node about a put a second.
