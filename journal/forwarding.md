# Direct connections, or one node that forwards

## The problem

A producer connects to every owner, so 40,000 producers are 40,000 connections on each node. If each
talked to one node, which passed its appends on, they would be 40,000 in all. We expected the hop and
the coupling to cost latency. At Kestrel's rate per producer that guess was wrong.

## What was built

Commit `4c9aa03` has forwarding, and the next takes it out. With `--forward-listen`, a node serves a
second port on which it is the only broker and leads everything. Appends go on in order, over one
connection to each owner, gathered for 1 ms. A link that is replaced can lose a batch and deliver the
next, which a client's connection cannot, so "out of order" is softened for 30 s after a failure.

There, `go run ./test/scale direct-kill` (or `forwarded-`, `-pause`) runs six nodes and 15,000 light
producers of 15 events a second, with one group checking every event. It measures 8 quiet seconds,
fails one node, and measures 10 more. Everything shared one otherwise idle 32-core machine.

## Figures

| 225,000 events/s | direct, 3 runs | forwarded, 2 runs (and 3 at `1e03926`) |
|---|---|---|
| open files a node | 15,050 | 2,560-3,050 |
| resident memory a node | 848-860 MiB | 967-983 (982-1,024) |
| nodes' CPU an event | 41-42 µs | 49 (46-47) |
| quiet ack p50 | 160-175 ms | 149-150 (145-157) |
| quiet ack p99 | 442, 560, 1,203 ms | 240-242 (224-246) |
| p99, a node killed | 1,246 ms | 837 (727-779) |
| p99, a node paused | 1,410, 1,882 ms | 1,218 |

**A fourth direct run collapsed**: the one share of the bench that we saw got a few hundred acks a
second or fewer, and had not recovered when the run was stopped. So did, it seems, all three at
`1e03926`, which timed out; there producers made their 90,000 connections under load and from one
address. No forwarded run did. We did not find the cause. The suspect is the clients' 1 s timeout,
after which they reconnect and send again, with six times as many connections to do it on.
[Two likely causes](reconnect-storms.md) were found later.

With the scenario edited to 1 event a second a producer, two runs a side on a shared machine:

| 15,000 events/s | direct | forwarded |
|---|---|---|
| resident memory a node | 118-131 MiB | 111-117 |
| nodes' CPU an event | 104-105 µs | 197-208 |
| quiet ack p99 | 173-174 ms | 173-176 |
| p99, killed / paused | 378 / 1,169 ms | 388 / 1,177 |

No run that finished lost, repeated or reordered an event.

The hop does not show in latency, and the coupling hardly does: a forwarder gives up on a silent
owner after 400 ms, sooner than a client would. A forwarded client has five requests in flight in all
and not thirty, so under stress it sends fewer and larger ones, which probably is what steadies it.

The first table is not clean. The bench itself used 13 to 15 cores, more with 90,000 sockets than
with 15,000, and called the worst direct run overloaded. Part of direct's tail may be the bench's.

## The choice

Direct stays the default. It takes 15% less CPU at full rate and half at a low one, with the same
latency there, and it is the only one that serves consumers and admin tools too: forwarding as built
is a second port for producers alone.

But for very many busy producers the figures favour forwarding, and it is the way past a limit on open
files. Reverting `cb8461f` brings it back as a setting. It would first need the two ports to share
one limit on connections and memory, the second port's metrics, its drain on SIGTERM and its closing
when the bucket is emptied, and `Append.Reconnected` passed on to the owner. The comparison should
also be repeated with the producers on other machines.
