# Three packages at the front

A review found three things in `kafka`: sockets and memory limits, the APIs, and workarounds for particular clients. One struct held a
connection's socket, its queue of replies, its fetch session and eight flags about its client. Which client got what was decided in five files.

## Where to cut

`transport` has frames, memory and the order of replies, and imports nothing of ours. The hard part was Produce. Its reply is encoded under the
connection's lock, by whichever comes first of the lane's ack and the sweep's deadline, and its frame can outlive its reply.

| option | |
|---|---|
| A handler that takes a frame and returns a reply | That is a goroutine for each request, which [the poller](connections.md) exists to avoid. |
| Export the connection's lock | Every API could then break the order of replies. |
| A lock of the request's own, between the ack and the deadline | One more lock for each append. |
| **A promise**: `transport` keeps the lock and the frame, and calls back once for the reply | The same locks as before. |

Only the last was built. `kafka`'s call embeds the transport's, so the two are still one pooled object.
Three things got simpler. The transport gives back a fetch session's memory when the connection ends. Nudges are a counter, not a walk over all
connections. And a bare SASL frame is read as any other is, where it had a reader of its own.

`BenchmarkServer`, in requests for a core-second, with `GOMAXPROCS=2`. The machine's load was 120 to 185 on 32 cores, so runs in turn were too
noisy to tell much, and the two builds were also run at the same time. Medians and ranges:

| load | in turn, five each: before | after | at once, seven each: before | after |
|---|--:|--:|--:|--:|
| swarm | 28,921 (28,020-34,973) | 30,954 (28,760-65,056) | 30,945 (30,246-34,945) | 30,377 (28,382-31,717) |
| swarm, without the poller | 24,709 (22,516-32,194) | 24,663 (19,559-30,209) | 22,977 (20,423-24,045) | 22,195 (20,602-23,406) |
| batches | 3,613 (2,916-4,003) | 4,306 (3,008-5,081) | 3,222 (2,941-3,432) | 3,194 (3,113-3,872) |
| reads | 2,650 (2,345-3,055) | 2,597 (1,839-3,014) | 2,004 (1,833-2,125) | 1,973 (1,866-2,214) |

Run at once, the new build's medians are 1 to 3% lower, within ranges that overlap. That benchmark's count of allocations moved between 0.03 and 3.2
a request with the load, so `BenchmarkAllocations` sends one request at a time. Both builds make none for a Produce, and 21 for a Fetch of 64 partitions.

## One table of workarounds

Nine rows go by what a client says in ApiVersions, and a connection holds those that matched as one word. The others were made for one client and
apply to all. We left them so: each is safe for any client, and narrowing one would lose the programs that rename themselves.
They are in the table so that each can be found, and removed when its client no longer needs it.

The matching is as it was. `no-position-epochs` goes to every librdkafka, though the deadlock came with 2.10, since a wrapper's version need not be the library's.
A row links upstream only where we read the report or the change. We did not search for every row, and have filed no report.

Clients choose their names, before they log in. So a node logs 256 of them at most, cut to 64 bytes, and the metric's label is the workaround, never the name.

## A request that does not fit

A node with 128 MiB has 9.5 MiB for requests, and a topic may allow batches of 16 MiB. The node closed the connection, and the client sent the batch again for ever.

| option | |
|---|---|
| Refuse such a `max.message.bytes` | Nodes differ, and a smaller one can join later. |
| Skip the request, and give every partition MESSAGE_TOO_LARGE | A request can be too large though each of its batches is small, as franz-go's are after a stall. Those events would fail for good. |
| **Read it as a stream, and keep the batches that fit** | One that could never fit gets MESSAGE_TOO_LARGE. One that only does not fit beside the others gets a retriable error. |

A batch that is put off leaves a gap in its producer's sequences, and the next must not be called out of order. So such a request waits until its
connection has nothing else in flight, and the connection then forgets that the partition has had an ack, as if it were new.
