# An independent review of three fixes for producers

It covered [librdkafka's runs](../bugs/c-librdkafka-aborts.md), [very wide requests](../bugs/wide-produce.md) and [slow transfers by address](../bugs/h23-one-client-holds-all-memory.md).

## Found and fixed: an orderly restart failed events

The refusal that begins a run was REQUEST_TIMED_OUT, which librdkafka counts against `retries`. It is now NOT_LEADER_OR_FOLLOWER, which it does not count. The test is `TestLibrdkafkasRunUsesNoneOfItsRetries`.

Two idempotent producers, with `retries` of 1 and 2, went through a rolling restart, once in each shape of cluster.

| the refusal | what failed |
|---|---|
| REQUEST_TIMED_OUT | Both runs: 1,392 events in one, and 36 in the other, the first of them with that code at `retries=2`. |
| none | 3 events in one run, at `retries=1`, on connections that were closed. |
| NOT_LEADER_OR_FOLLOWER | 4 events in one run, in the same way. |

That code makes the client ask for Metadata, which could move the partition and bring another refusal. The worst case is a client that each of three nodes sees at another address, so that each gives it another map.
In 20 s such a producer asked for Metadata 14 times, where it had been 8, and its latency was the same. With one short answer in 15 replaced by a hang-up as well, five producers reported 3 of 13,515 events with offset -1 before either fix, and none of 12,355 now.

## Tried, and not found

- **A livelock.** A node takes a batch the second time that it sees it, on any connection. A connection's memory of runs is charged to it.
- **A new epoch.** The client's source starts none for either code. A batch that had run out of retries would have left a gap in the sequences.
- **Memory.** A node with 256 MiB answered 16 requests at once of 99,999 topics each, and then two sets of four of over 90 MB. Its resident memory peaked at 216 MiB.
- **Clients behind one address.** By the source, an address may hold just what all clients together could before, and waits in the same order.

## Connections that last 300 ms

A stock librdkafka producer gets nowhere while every connection is cut that soon. Once its last broker is down it drops them all and dials its seed, but asks that for no Metadata, since it has the topic in its cache.
Only a timer, once a second, makes it ask, and only if a connection is up just then. It dials just after that timer. So no node gets a request that it could answer otherwise, and the fault is not a node's.
Eight producers of eight delivered everything within 2.4 s once new connections were left alone.

## Changes to tests

| test | verdict |
|---|---|
| `TestASmallNodeAnswersAProduceOfVeryManyPartitions` | Stricter: it excuses nothing, and checks every partition of four replies. |
| `FuzzProduceAbridging`, and the harness's listener | As strict: a new name for the same value, and a new field. |
| the new expected failures, `inferred-ack` and `slow-crowd` | Each has one symptom: an ack, or a wait. A refused append still fails the tests of `slow-crowd`. |
| the test of the refusal's codes | This review replaced it with the test above, which wants one exact code for the same nine batches. The function `offer` now allows one code, where it allowed two. |
