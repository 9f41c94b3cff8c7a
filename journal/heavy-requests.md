# What a request causes is weighed, and waits for room

**Problem.** A request was charged for its own bytes, and its reply only once that had been built. An independent review found two
ordinary crowds that took a node of `--memory 256MiB` far past its limit: twenty consumers that seek by time in 128 partitions
(1.2 GiB), and a thousand clients that list 10,000 topics (755 MiB).

Going through every API showed the same in DescribeAcls, DescribeUserScramCredentials, ListGroups and `/metrics`
(280 to 331 MiB). OffsetFetch and SyncGroup stayed under the limit only by closing clients' connections.

**Options.**
- *A limit in each handler.* Metadata had one, for partitions, and its lists of topics were built before it. Each would need its own rule against stalled readers.
- *Charge the memory that requests are read into.* A call would wait for that while holding some, which can deadlock, and a crowd of listings would stop appends.
- *Refuse what does not fit.* Most of these APIs have no error that every client retries.
- *Encode replies as they are sent.* It would bound even one huge answer, but needs an encoder by hand for every API, and keeps the state alive at the client's pace.

**Now.** A request weighs 512 bytes for each item that it names. An API whose answer grows with the node's state adds a function for that
in the table of APIs. A heavy call waits until it is first on its connection, then for room, and keeps the room until its reply has left.
Whoever has room waits for no other call, so there is no deadlock. There are four rooms: for small and large calls, and for those that do
and do not wait for the store. Metadata does its waiting first, so it is in the second kind. A connection has one heavy call at a time.

Seeks have a second bound, on the chunks in flight, because the console seeks too and only the index knows a chunk's size.
A Fetch does not wait: when the pointers to its batches do not fit, it reads fewer.

The two crowds now peak at 83 and 84 MiB (the first at 200, in a run where the node had 125 before it came), and all are answered.

**What the first version missed.** It passed its own tests (`test/e2e/memory_test.go`). Then the same attacks were run with two and three times
the clients, six or eight cores, and appends that kept the tail full. With nothing wrong, such a node is at 205 to 220 MiB.

| attack | first version | cause | now |
|---|---|---|---|
| ConsumerGroupHeartbeat that joins again, 20,000 partitions | 560 MiB, and appends waited 4 s | The coordinator makes a new assignment for each, before there is a reply to weigh. | 214 MiB |
| SyncGroup, many on a connection | 252 MiB, and appends waited 4 s | Each reply waited for room in a goroutine that was charged as a request. | 213 MiB |
| Produce with 25,000 empty entries | 268 MiB | Entries were charged for after they were decoded. | 206 MiB |
| dry runs of CreateTopics and CreatePartitions, 8,000 topics | 439 and 497 MiB | Each item was tried on its own copy of the catalog, 256 at a time. | 215 MiB |
| 900 clients that list topics again and again and never read | a newcomer was not served in minutes | They came back to the end of the queue, where newcomers are served. In virtual time, with 50 of them, it waited 17.6 s. | under 3 s there |

The first four were measured with three times the clients, except the dry runs, and the last column with twice.

**What it costs.** Large requests that need the store go one or a few at a time on a small node, each for a round trip. Twenty seeks in 128 partitions of
900 KB batches take about 20 s in all with 256 MiB. Remembering what a seek found would shorten that only for clients that ask the very same.

**One huge answer** was at first built whole, however large. With repeated names left out, an answer is a few times some state that the node has, so at 256 MiB
we found none that passed the limit alone: DescribeConfigs for 17,000 topics peaked at 231 MiB beside a full tail, and OffsetFetch for 209,000 commits at 217.
But nothing bounded it. Now the state may add five times the memory for requests to one answer's weight, and a heavier request loses its connection, as one that is too large to read does.
Three times was tried first, and refused both of those. An error code for each API would be kinder, but several have none that says so, and Metadata cannot be given in part.

**OffsetFetch held its answer's weight while it waited for the store,** though it had only the commits then, which are an eighth of that. So few calls shared a round trip.
It now waits in one room with 64 bytes a commit, and exchanges that for a brief one to make the answer. With 600 clients, 256 MiB and a store of 50 to 100 ms:

| commits in the group | before | now |
|---|---|---|
| 100 | 3.6 s | 0.4 s |
| 500 | 9.2 s | 1.1 s |
| 500, with 100 bytes of metadata each | 16.5 s | 1.2 s |
| 2,000 | 20.2 s | 4.7 s |

ListOffsets does hold most of its weight while it waits, and is as it was: 1.1 s for 600 requests of 100 partitions, and 5.4 s for 500.

**Not bounded.** Weights are estimates, from when the request arrived. [Connections](paying-for-connections.md) are charged apart.

## Large requests are counted before they are decoded

**Problem.** A request was charged 128 times its size, which is what kmsg can take for tagged fields. So a node of 2 GiB refused any over 1.7 MB. An independent review found that
12 consumers of 5,000 topics with 10 partitions each never got their assignments: the leader's SyncGroup has 2.0 MB, nearly all opaque.

**Options.** A lower ratio for those APIs would be wrong for a hostile request, which can be all tags in any of them. Decoding them by hand would be a second copy of kmsg.
Chosen: where the ratio would refuse a Metadata, DescribeConfigs, JoinGroup or SyncGroup, a walk that allocates nothing counts its items and tags, and those decide.
That group is now stable, as is one of 2,000 members, and Metadata and DescribeConfigs answer for 50,000 named topics.

**Not done.** The other APIs still go by the ratio, so one ListOffsets for 50,000 topics is refused.
