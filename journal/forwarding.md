# Any node takes any append

## The choice

Producers used to connect to the owners, and a first version of forwarding lost to that ([below](#the-first-comparison)). Kestrel at full size overturned it.
All of a hot partition's requests reach one machine, and no move can help. With 40,000 a second to one partition, ack p99 was 958, 16,843 and 22,594 ms
direct, and 557 to 1,226 ms forwarded by five nodes (`c336161`, 15 machines). Forwarding also parts the number of lanes, which sets the bill, from the number of nodes.

So every append now goes through package `forward`, on the one Kafka port, and the owner's own clients are no exception. Which node a client uses is up to its
[map](../docs/failover.md#crews). Direct connections and gateways are only other maps.

## How it works

A node keeps each partition's unanswered appends in a queue. All of a queue that is out has gone the same way, and nothing is sent ahead of what waits.
When the way fails, the node takes back what is out and sends it on in order. Three things keep a late copy from doing harm:

- **The owner recognises an idempotent batch.** No other is sent twice, even after a refusal: ErrNotOwner does not say whether a batch was stored.
- **A newer link fences an older one.** No append goes on a link until the owner has answered its hello, so the owner need remember only links that are open.
- **A batch names its leader epoch,** and a later one refuses it. Otherwise a batch that was stuck on its way to A could be stored after its
  successors at B, once the partition was back at A. Sequences prevent that too, but not every producer has them.

| question | what was chosen, and what was not |
|---|---|
| Who holds a batch's memory during a write? | The writer copies up to 256 KiB into its own buffer. Writing from clients' buffers would save the copy, but TLS copies anyway, and a write to a frozen owner would pin them. And what has not been copied has surely not been sent. |
| When is a frozen owner given up? | When the view names another, without waiting for the link. One that is still heard has 0.9 s to answer [batches without idempotence](order-across-routes.md#a-doubt-with-no-fault). A local lane is waited for, since it still reads the batches. |
| An owner refuses, and no other is named yet | One batch is tried every 100 ms. Sending the whole queue again would be 16,000 batches a try, 0.4 s into a move of the hottest partition. |
| Is a silent link dead, or its owner full? | The owner writes every 100 ms while it is reading or waiting for memory. Answering pings alone would make backpressure look like a cut. |
| When are clients sent away? | After 1.2 s without an owner that other nodes hear. One that nobody hears is about to be replaced, so its appends are held for 3 s. |
| When is a gap "out of order"? | Never, once a node has known of another. A time limit would need a bound on how long a batch can be on its way. The price is that a client with a true gap retries until its own timeout. |

## Figures

`go test ./internal/serve/forward -run - -bench Append -benchtime 120000x -cpu 4` sends 40,000 appends of 1 KB a second to a lane that does nothing, over TLS on loopback.
It counts the CPU of both ends, less that of the load alone. The machine was shared.

| | CPU an append | allocations |
|---|---|---|
| to the node's own lane | 1 to 3 µs | none |
| to another node | 7 to 10 µs | none |

Most of that is system calls and waking goroutines, a thousand times a second. Frames are gathered for 1 ms at most, and a quiet link waits for nothing.

`go test ./test/e2e -v -run 'Producers(At|See)'` logs these, on a store that takes 30 to 150 ms. They are a few runs each, on a crowded machine.

| | the longest ack at another node | errors |
|---|---|---|
| the owner is killed | 0.71 to 0.92 s | none |
| it is frozen | 1.31 to 1.59 s | none |
| it is stopped | 0.29 to 0.44 s | none |
| partitions move | 0.49 to 0.86 s | none |

## Wrong guesses

- **That a node need excuse gaps only once it knows of crews.** The simulator raised the write version, and one node forwarded a batch before the owner
  had heard. The producer's next, sent to the owner itself, was called out of order.
- **That a member which cannot reach its owner would leave the maps anyway,** because its feed would fail too. An owner that takes no new connections
  goes on feeding over an old one. The member now says so itself.
- **That a late copy is harmless, since the owner recognises it.** In the simulator a member woke after 13 s and passed on what was in its sockets. The owner
  searched its log for each batch, and the producer's live batches waited 8 s behind that. Before crews, the node that woke had refused them. Now a node
  passes on nothing from before a pause of over a second, and a batch that the producer's entry can judge does not wait for a search.
- **That a member could simply hang up when it is stopped,** having no lane to hand over. A client then dials it again, and backs off. So it first refuses
  appends for as long as they come, and a stock franz-go's longest ack is 0.2 to 0.4 s. A refusal's hint does not help: clients follow only a newer leader epoch.
  So one that has asked for Metadata within franz-go's 5 s still waits out the rest of them.

## What was left

A producer without idempotence could have two batches acknowledged out of order when its map changed between them, and a true gap was retriable for ever.
See [order across routes](order-across-routes.md) and [answers to appends](answers-to-appends.md).

## The first comparison

### The problem

A producer connects to every owner, so 40,000 producers are 40,000 connections on each node. If each
talked to one node, which passed its appends on, they would be 40,000 in all. We expected the hop and
the coupling to cost latency. On one machine that guess was wrong, and on separate ones it was right by 8 ms.

### What was built

Commit `c336161` has forwarding, first built in `4c9aa03`, and the next takes it out. With `--forward-listen`, a node serves a
second port on which it is the only broker and leads everything. Appends go on in order, over one
connection to each owner, gathered for 1 ms. A link that is replaced can lose a batch and deliver the
next, which a client's connection cannot, so "out of order" is softened for 30 s after a failure.

There, `go run ./test/scale direct-kill` (or `forwarded-`, `-pause`) runs six nodes and 15,000 light
producers of 15 events a second, with one group checking every event. It measures 8 quiet seconds,
fails one node, and measures 10 more. Everything shared one otherwise idle 32-core machine.

### Figures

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

### On separate machines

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

### The choice then

Direct stayed the default. On separate machines it has the better p99 for two thirds of the CPU, and it is the only one that serves
consumers and admin tools too: forwarding as built is a second port for producers alone.

Forwarding got past a failure sooner, was steadier on a crowded machine, and was the way past a limit on open files. That version is commit `c336161`.
