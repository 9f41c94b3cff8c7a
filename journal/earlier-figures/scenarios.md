# What `make scale` measures

*This stood in the manual, in `scenarios.md`, until release 0.2. [The current figures](../../docs/performance.md) are there.*

Each scenario starts a cluster on one machine, and prints its figures beside their targets. [scaling.md](scaling.md) says how many nodes a load needs.
The machines were virtual and shared their hosts. The store was the local one, at 30 to 150 ms. Each figure is from one run, unless it says otherwise.
**All are of commit 4149cb2 or earlier, and none has been measured again since.** "Now" and "today" mean a build between 145381b and 4149cb2, as 72792b4 was. The history between those two was lost.

compaction.md has the figures of `make scale SCENARIO=compaction`.

## Kestrel at a hundredth

`make scale SCENARIO=kestrel` has Kestrel's 96 nodes, 16 lanes, 512 partitions and twelve groups, at 6,000 events/s from 400 stock producers. Each node has a link of 5 MB/s, 256 MiB
and 450 open files, half of them for clients, and is killed, paused or cut off once in three minutes. One has only 75 kB/s throughout, and one group starts late. A node's processor is not cut, since flushes and pings
cost the same at any load. It takes five minutes and runs only when it is named. It needs an idle machine of 32 cores, and Linux with `unshare`, `nsenter`, `ip`, `tc` and `nft`:
each node has a network namespace. It has been run only as root.

**`kestrel` failed its last run.** Its quiet ack p99 was 2.6 s. Under faults 21% of acks came within 1 s, and 40,705 appends were unanswered 30 s after the load.
That run had one member to a group, and a fault in the rig that has since been mended: a client had another address at each node. It has not been run at full size since.

`make scale SCENARIO=kestrel-eased` is the same with more for each node, since pings, headers and connections to the store do not shrink with the load: a link of 6.5 MB/s, 200 kB/s for the slow one,
and 2,248 files, of which clients get 200. The figures below are of that scenario alone.

| `kestrel-eased`: one run each, with one member to a group | 145381b, 60 s of faults | 72792b4, 90 s | now, 90 s |
|---|---|---|---|
| lanes that changed hands before any fault | **4** | 0 | 0 |
| the most busy lanes | **19** | 16 | 16 |
| times that nodes were unfit | 44 | 10 | 6 |
| nodes that turned clients away | **19** | 2 | 0 |
| quiet ack p99 | 1,595 ms | 300 ms | 360 ms |
| with faults: within 1 s, 2 s | 96.8%, 98.1% | 98.4%, 99.64% | **99.5%, 99.94%** |
| the longest ack | 17 appends failed | 11.6 s | 10.8 s |
| broken connections | 5,149 | 9,393 | 2,969 |

**`kestrel-eased` fails too,** on its quiet p99, which so narrow a link spoils. Two of its figures meet their targets in one run, but no node in it is short of processor.

`make scale SCENARIO=kestrel-crew` is the other half: one crew of six nodes with a core each, TLS, 3,000 producers, and three times as many faults. It needs 10 cores.
With `--set rate=45000`, which leaves the nodes half busy when all is well, **91% of acks came within 1 s and 98% within 2 s**, so it fails too. The journal has [the commands](../kestrel-model.md)
and [the causes](../what-a-failure-costs.md).

## Crews

On an otherwise idle machine of 32 cores, with nodes of two. `make scale SCENARIO=quiet-bill` runs one. failover.md has the slow nodes.
These figures are from when a lane was worth 80 MiB/s and a cluster began with one, as the last three scenarios still have it. [Newer ones](../lanes-by-load.md#figures) are of sudden loads.

| scenario | target | measured |
|---|---|---|
| `quiet-bill`: 8 nodes, 3,000 events/s | 55 puts and lists a second, ack p99 1.25 R | 45.7 ($605 a month); 183 ms, 1.21 R; twice |
| `hundredfold`: 3,000 events/s become 300,000 | lanes follow in 30 s, no failure, no stall over 1 s | 7 lanes after 17 and 19 s; none failed; stalls of 0.6 and 0.5 s, and acks of up to 2.0 s |
| | | **In two of eight runs it collapsed**: see below |
| and fall again | lanes follow in 5 min | one lane after 2 min 19 s |
| `owner-kill`: 400 clients with stock timeouts, at other nodes | no error, acks within 1.2 s | no refusal or broken connection in the last four trials; longest acks 762 to **1,202 ms** in eight |
| `owner-freeze` | the same, 1.8 s | none in eight trials; 1,498 to 1,713 ms. Since then, franz-go is refused one batch after a freeze. |
| `join-return-stop`: one lane on 8 nodes, and 150,000 events/s on 4 | no stall over 0.5 s | 492 and 466 ms |

For its first five seconds, `hundredfold` gives one node of two cores 300 MB/s, which is about all that it can take. On a machine that had just started, it
could not. Clients with short timeouts then sent everything again, acks fell as low as 1,000 a second, the first split took 9 to 14 s, and appends failed
in the clients' full buffers. Nothing that was acknowledged was lost.

**Against release 0.1.** The targets are an ack p99 within 1.05 times 0.1's, and a lower bill. Crews ran for five minutes, after a warm-up in
which their lanes opened. 0.1 ran for five minutes of `heavy-tail`, and four of the others. The bill is requests, and cores at $30 a month.

| `make bench WORKLOAD=` | busy lanes, 0.1 and now | ack p99, ms | | cores | the bill |
|---|---|---|---|---|---|
| `swarm SET=light.producers=3800` | 4, 2 | 175, 627 | **3.6** | 2.5, 3.3 | $2,379, $1,264 |
| `fan-out` | 8, 4 | 223, 236 | **1.06** | 4.8, 4.9 | $4,731, $2,470 |
| `heavy-tail` | 4, 2 | 202, 215 | **1.07** | 1.5, 1.9 | $2,304, $1,202 |

**All three miss the first target.** Most of `swarm`'s slow acks came in one stretch of 50 s. In that run the machine waited 533 core-seconds for its host, against 35 in 0.1's,
which may be the cause. With 4,000 franz-go clients and `SET='warmup=30s duration=45s'`, three rounds in turn at 360681b gave 994 and 871 ms (the bench was overloaded in both),
290 and 218 ms, and 178 and 219 ms, for 0.1 and now. So on a calm machine expect about 1.2 times 0.1's p99, and 23% more CPU.
In `heavy-tail` the miss is the price of fewer and fuller lanes, and not of forwarding: on two lanes, 0.1 has 235 ms.

**Where producers connect.** `routes` gives twelve nodes and four lanes 37,500 events/s from 2,500 light producers. After 15 quiet seconds,
an owner and a member are each killed and each frozen, in 40 s. Requests cost $2,700 a month in all three.

| | quiet ack p99 | appends over 0.5 s / 1 s / 2 s | cores | connections a producer |
|---|---|---|---|---|
| straight to the owners | 184 ms | 1.3% / 0.6% / 0 | 3.7 | one a lane, all at the owners |
| by their maps, as clients do | 185 ms | 1.5% / 0.7% / 0 | 4.8 | one a lane, over all nodes |
| to two gateways | 181 ms | 3.8% / 1.5% / 0.08% | 5.9 | two |

Going straight to the owners is cheapest until one machine cannot take a lane's packets. Kestrel's hottest partition is past that.
[journal/crews-measured.md](../crews-measured.md) has the commits, and the runs that went wrong.

## Sudden loads, with stock clients

These have default settings and stock timeouts, with no ramp, and count the first second. They describe what a cluster should do, and **not all are met**. `sudden` has an ack p99 of [208 to 220 ms](../overload.md#against-01), and
[performance.md](performance.md#today-against-01) has figures for loads like them. They need an idle machine of 24 cores or more, and up to about 60 GB.

| `make scale SCENARIO=` | what happens | target |
|---|---|---|
| `sudden` | A new cluster of six two-core nodes gets 200,000 events/s at once. | ack p99 of the first minute within 1.5 times release 0.1's; no append fails |
| `sudden-restart` | The same, and after 20 s all nodes are killed and started again. | the same |
| `sudden-quiet` | The same load comes after five minutes of 500 events/s. | 95% of the rate within 5 s, for good; no ack over 3 s |
| `store-away` | Under 100,000 events/s the store hangs for a minute, and halfway all nodes are killed and started again. Nodes have 1 GiB, and then 2. | the backlog clears no slower than on 0.1; within `--memory` |
| `overload-stock` | Two and five times the capacity for 20 s, limited by requests, by bytes and by a link. | the worst 5 s keep 80% of the best; readers within 2 s; no takeover; p99 is back 5 s after the backlog has cleared |
| `overload-tenfold`, `overload-kill` | The same at ten times the capacity, and at twice with an owner killed and started again in the flood. | the same, from 3 s after the kill |
| `overload-outage` | The store hangs for 15 s under half of the capacity. | the same, from 3 s after it is back |
| `reconnect-stock` | Every client reconnects at once, at 70% of the capacity. | the same |
| `noisy-neighbour` | One user floods three one-core nodes with bytes, requests or reads, with a quota and without. | with it, another user's p99 within 1.2 times its usual |
| `logins` | 4,000 clients log in to a one-core owner at once, with RSA-2048 and SCRAM. | all get in; no takeover; other clients' acks within 500 ms |

`overload` and `reconnect` are the same with clients that time out after a second. Flags follow the name, as in `SCENARIO="overload-stock --role links --times 2"`,
and `go run ./test/scale --help` lists them. `make scale` builds release 0.1 from the git history, and the scenarios that are judged against it run it first.
Its clients alone have `AlwaysRetryEOF`, without which they would drop their events while its nodes start.
`--door` sends the clients through a door, except on narrow links. `--node-binary` runs any scenario on another build.

## Larger clusters and tables, with default settings

`wide`, `grow`, `hot`, `pairs` and `nodes` each run twice: with default settings, and then [with a lane a node](#with-a-lane-a-node). `--lanes default` or `--lanes each` picks one.
These are single runs of the first, on 32 cores that other work kept at a load of 40 to 150.

| scenario | target | measured |
|---|---|---|
| `wide`: an owner or a member is killed or paused | readable within 2 s | 0.5 s at most |
| `grow` | the node that gets the most from clients is within 1.3 of the mean in 60 s | **1.79**, a known miss |
| | no stall over 1 s | 0.78 s, and 0.58 s while shrinking |
| | puts as before, once it has shrunk | **88 a second became 129**, and stayed there for the three minutes: a known miss |
| `hot`: one lane may carry all four partitions | no ack over 1 s | 0.6 s |
| `pairs` | no slower with the entries | ack p99 333 ms without them and 353 with |
| | an owner's kill stalls acks for 1.5 s at most | 1.13 s without them and **1.86 s** with, while the bench itself ran 0.3 s late: a known miss |
| `nodes`, with 3 and 30 | 1.5 s from SIGKILL to an ack | 0.68 to 1.02 s |

A **known miss** is one target of one scenario, named in targets.go. It is judged, printed and counted, but does not fail `make scale`. Any other miss does, and those of `overload`, `reconnect` and `kestrel` are printed with the name of their open bug.

## With a lane a node

These figures are from before crews, unless a row says otherwise. Most ran with `--lane-load 0`, so that their small loads still have many lanes.
`make scale` runs them all, and `make scale SCENARIO=grow` one. It fails if a target is missed, or an append fails.
"As before", "no slower" and "levels off" allow 10%, and a kill may stall acks for 1.5 s. `grow` and `hot` are of release 0.1 on 32 cores, and the rest of this table of earlier commits on eight.

| scenario | target | measured |
|---|---|---|
| `grow`: 3 nodes to 12 at 30,000 events/s | busiest within 1.3 of the mean in 60 s | 1.27 at 49 s, then 1.15 |
| | no stall over 1 s, no failure | longest 0.88 s; none failed |
| and back to 3 | puts as before within 5 min | 528/s fell to 140 in 15 s, and to 132 in 90 s |
| | | none failed; stopping nine nodes back to back stalled a partition for 0.76 s, and in an earlier run for 2.1 s |
| `hot`: four partitions of one lane take 40% | apart in 30 s | 18 s; seven moves, and none in the next 60 s. Today, twice on a busy machine, **38 s**, which fails the run |
| `churn`: one of 8 nodes killed or paused every 10 s | nothing flaps | 17 faults, 33 takeovers and hand-overs, no moves; longest stall 2.2 s |
| `pairs`: 20.5 million producer entries on 4 nodes of 2 GiB | 100 bytes each | 85 to 99 since entries have digests, by a unit test; with 70 to 91 the peak was 1,826 MiB with standbys' copies and a node down |
| | no slower | ack p99 210 ms without them and 202 with; stall after a kill 1.15 s and 1.22 s |
| `newcomers`: 200 producers a second, expiry of 1 min | memory levels off | 36,000 to 41,000 entries and 194 to 197 MiB from 145 s to 290 s (on a larger machine) |
| `wide`: 5,120 partitions on 3 one-core nodes, 600 clients asking for Metadata | readable within 2 s of a kill or pause | 0.67 to 1.00 s in six trials |
| `connections`: 15,000, all reconnecting at once | 16 KB each | 9.5 to 12.3 KB resident; all answered in 1.3 to 1.5 s |
| `overload`, `reconnect`: twice the best load for 20 s; all clients at once | 80% of the best throughput | **missed**: 0 to 32% with these short timeouts before nodes had [one queue](../one-queue.md#where-it-stands), and not run since |
| 19,500 against a limit of 20,000 files | keeps working | the excess was turned away; an earlier client's append took 99 ms; no takeover |

## Nodes

`make scale SCENARIO=nodes`: 17 partitions and two events a second for each node. Eight cores do not carry 100 nodes through a
failover, so the 300 ran on twelve machines, with the same load from `driftlog bench`.

| nodes | store requests/s a node, besides segments | bytes/s to peers | from SIGKILL to an ack |
|---|---|---|---|
| 3 | 2.3 | 480 | 0.65 to 0.79 s |
| 30 | 2.4 | 1,300 | 0.69 to 0.87 s |
| 300, with 5,120 partitions | 2.8 | 1,300 | 0.81 s at most, in five kills |

With a node dying every 11 s, each of the 300 sent its peers 12 KB/s. It took three fixes to get here:
[journal/three-hundred-nodes.md](../three-hundred-nodes.md).

## More nodes

![The most events a second that 4 to 64 nodes carried](scaling-nodes.svg)

This one needs a machine of 32 cores, with very small nodes: `make scale SCENARIO=linear`, about 17 minutes. Every size carried
at least 85% of linear, but **two of them by less than the search's step of 5%**, and it is one run.

| nodes | the most that held, events/s | of linear | ack / read p99, ms | cores busy: nodes, stores, generator |
|---|---|---|---|---|
| 4 | 7,731 | 100% | 419 / 428 | 99%, 56%, 56% |
| 8 | 13,280 or more: the run was stopped before its last step | 86% | 330 / 332 | 98%, 47%, 47% |
| 16 | 29,394 | 95% | 376 / 387 | 99%, 37%, 52% |
| 32 | 53,121 | 86% | 456 / 457 | 99%, 29%, 52% |
| 64 | 111,765 | 90% | 484 / 476 | 99%, 23%, 54% |

- **A node is an eighth of a core at every size.** There are always 64 on the same eight cores: one cluster of 64, or sixteen of 4, of
  which the median counts. So hyper-threads and caches are shared alike. The stores have four other cores, and the generator twenty.
- **The load** is random 1 KB events with uniform keys, on eight partitions a node. Each cluster has 256 idempotent light producers
  that connect to every node. An event is a batch of its own, and a request until its connection has five in flight. A group of seven
  franz-go members reads and checks everything. No append failed and no answer was wrong.
- **A rate holds** if for ten seconds, after five of warm-up, no append fails and the p99s of acks and reads are within 500 ms.
  Each rate gets two tries.

**Past its limit a large cluster does worse.** At 2,250 events/s a node, ack p99 was 0.8 s with 4 nodes, 0.9 to 1.3 s with 32 and 3.8 to
4.0 s with 64, where the generator was 83% busy too. And 64 nodes once reached 5 s only one step above what they held.

It cannot show a real network or store, large nodes, skewed keys, faults or a long run. The producers and readers do not grow in number
with the cluster. [journal/linear-scaling.md](../linear-scaling.md) has the other runs, and what does grow.

The chart is `scripts/plot journal/earlier-figures/scaling-nodes.tsv`.
