# Direct connections, or one node that forwards

## The problem

A producer connects to every owner, so 40,000 producers are 40,000 connections on each node. If each
talked to one node, which passed its appends on, they would be 40,000 in all. We expected the hop and
the coupling to cost latency. On one machine that guess was wrong, and on separate ones it was right by 8 ms.

## What was built

Commit `c336161` has forwarding, first built in `4c9aa03`, and the next takes it out. With `--forward-listen`, a node serves a
second port on which it is the only broker and leads everything. Appends go on in order, over one
connection to each owner, gathered for 1 ms. A link that is replaced can lose a batch and deliver the
next, which a client's connection cannot, so "out of order" is softened for 30 s after a failure.

There, `go run ./test/scale direct-kill` (or `forwarded-`, `-pause`) runs six nodes and 15,000 light
producers of 15 events a second, with one group checking every event. It measures 8 quiet seconds,
fails one node, and measures 10 more. Everything shared one otherwise idle 32-core machine.

## Figures

`4c9aa03` applied cleanly to `59adee0`. These are six runs a side there, in turn: three with a kill and three with a pause.

| 225,000 events/s | direct | forwarded |
|---|---|---|
| open files a node | 15,060 | 2,560-3,010 |
| resident memory a node | **773-860 MiB** | 902-1,006 |
| nodes' CPU an event | **37-40 µs** | 45-47 |
| quiet ack p50 | 158-163 ms | **142-149** |
| quiet ack p99 | 225, 246, 254, 308, 726\*, 2,615\* ms | **215, 219, 223, 224, 225, 239** |
| p99, a node killed | 1,083\*, 1,273, 2,189\* ms | **604, 803, 1,060** |
| p99, a node paused | 1,289, 1,314, 1,425 ms | 1,189, 1,241, 1,620 |
| within 2 s, killed or paused | 98.63\*, and 99.73-99.96% | 99.73-100% |
| due-to-read p99, killed or paused | 1,858-9,765\* ms | **656-1,613** |
| the bench's own cores | 14.3-15.0 | 12.2-12.7 |

\* The bench called itself overloaded in these two runs: its own p99 lateness was 22 and 25 ms. The quiet figures count
events by when they were due, so on both sides the last few meet the fault.

**The first comparison was skewed.** Four of its seven direct runs collapsed or timed out, and the other three had a quiet p99 of 442,
560 and 1,203 ms, against 224-246 forwarded. After [a reader that spun](reconnect-storms.md) was fixed, none of six collapsed.
The order of the two designs did not change.

In the first comparison, with the scenario edited to 1 event a second a producer, two runs a side on a shared machine:

| 15,000 events/s | direct | forwarded |
|---|---|---|
| resident memory a node | 118-131 MiB | 111-117 |
| nodes' CPU an event | 104-105 µs | 197-208 |
| quiet ack p99 | 173-174 ms | 173-176 |
| p99, killed / paused | 378 / 1,169 ms | 388 / 1,177 |

No run that finished lost, repeated or reordered an event, and in the twelve no append failed.

Here the hop does not show in latency, and the coupling hardly does: a forwarder gives up on a silent
owner after 400 ms, sooner than a client would. A forwarded client has five requests in flight in all
and not thirty, so under stress it sends fewer and larger ones, which probably is what steadies it.

The first table is still not clean. Nodes and bench shared a machine, and 90,000 sockets cost the bench two cores more than 15,000.
Part of direct's tail, and of its readers' delay, may be the bench's.

## On separate machines

On one machine the producers and their 90,000 sockets compete with the nodes. So the comparison was made once more, with ten nodes, four load
machines and the store each on their own: 15,000 producers, 60,000 events/s and twelve groups. One run a side had 40 quiet seconds, and then
50 in which one node was killed and another paused for 3 s.

| | direct | forwarded |
|---|---|---|
| quiet ack p99 | **182 ms** | 190 ms |
| with the faults, p50 / p99 | **133 / 202 ms** | 141 / 239 ms |
| with the faults, p99.9 | 1,802 ms | **1,234 ms** |
| cores in the nodes | **5.1** | 7.5 |

This time the hop does show, as 8 ms. The load is a quarter of the other's, so this does not prove that direct's long tail there was the bench's.

## The choice

Direct stays the default. On separate machines it has the better p99 for two thirds of the CPU, and it is the only one that serves
consumers and admin tools too: forwarding as built is a second port for producers alone.

Forwarding gets past a failure sooner, was steadier on a crowded machine, and is the way past a limit on open files. Its code is
commit `c336161`, and reverting `8514858` brings it back as a setting. It would first need the two ports to share one limit on connections and
memory, the second port's metrics, its drain on SIGTERM and its closing when the bucket is emptied, and `Append.Reconnected` passed on to the owner.
