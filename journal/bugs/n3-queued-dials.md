# N3: franz-go with short timeouts waited out a whole cut from clients (open)

**How it shows.** Clients could not reach an owner for 20 s. franz-go with timeouts of 1.25 s had acks of up to 21.6 s, in each of two shortened runs of the check that found it.
In [a cut of 70 s](../check-of-promises.md#at-c439419) it waited 29 s, and stock franz-go 71 s. That run was not traced, and we take the cause to be the same, with longer dials.

**Cause.** The client's debug log has it. The other nodes named new leaders 3.7 s after the cut. By then the client had queued its five requests again at the silent broker. It takes them one at a time, and dials twice for each, so they failed
2.5 s apart. A partition does not move while it has a request in that queue. A request for Metadata then joined the queue too, for 14.4 s, and while one is under way the client acts on no hint.

**Why it is open.** A new address for that broker would empty the queue, and Metadata could give one. But a client that asks twice a second, of each broker in turn, is likely to have its Metadata in that queue before the node can know
that it is cut off, and then nothing that a node says is read. That partial cure was not built.

**Test.** `TestFranzGoLeavesANodeThatItCannotReachWithinTenSeconds` is the expected failure, `queued-dials`, with the real client in virtual time.

**Narrowed.** Stock franz-go's wait had [another cause](forgotten-after-a-ping.md), which is fixed. With short timeouts the longest ack fell from 9 s to 3 s, where the node's [kernel shows the cut](named-while-cut.md).
