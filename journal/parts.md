# Parts, markers and aborts

This is a partition's half of a transaction. [modelling-transactions](modelling-transactions.md) has the rules, and why each is needed.

## The problem

Kafka registers a partition with the coordinator before it takes the first batch, and keeps an index of aborts beside each log file.
Here a write takes a tenth of a second, so that order would cost a third write. Any node may serve any offset, from memory or from one of two million packs.

## Two writes at once

The owner drafts a part's first batch and sends Enlist in the same step (`internal/log/lane/parts.go`). The ack waits for both.
A run's header lists the parts that it opens and the markers that it has. So standbys, replicas and `driftlog verify` know the last stable offset
without the bodies, and checkpoints and releases carry it with the rest of a partition's state.

A part is named by the leader epoch in which the partition came to its owner. The epoch in its batches would not do: a zombie that is raising its epoch stamps
batches with its successor's.

On four nodes of `driftlog dev` (30 to 150 ms), three producers ran at once for 35 s. Each put an event in four partitions, and aborted every fifth transaction.

| first send to the commit's answer | p50 | p50 with a lane a node, and a node killed every 7 s |
|---|--:|--:|
| Java 4.4 (KIP-890) | 276 ms | 275 ms |
| Java 3.9 | 291 ms | 295 ms |
| librdkafka, after a commit | 273 ms | 284 ms |
| librdkafka, after an abort | 995 ms | 1,005 ms |

The last row is the sweep. It takes two round trips, and the client has to dial again. When this was measured it was refused first, which it [no longer is](after-an-abort.md).

## Where aborts are kept

A reader needs every abort that begins before the end of its batches, and whose marker it has not passed. That marker may be an hour of packs further on.

| option | |
|---|---|
| All in the partition's state. | One client can abort several times a second, which is millions in a fortnight, in every checkpoint. |
| Pack only what is stable, and leave out what was aborted. | One open transaction would stop a lane's packing, and so its appends. `read_uncommitted` would see bytes change. |
| Only in packs' heads, once they are packed. | Live readers are served packed runs from memory. A replica that has leapt over a pack has those runs, and not the aborts after them. |
| **In packs' heads, and the last 32 in the state too** | Chosen. The state says from which offset on it has them all. A reader from there on needs no pack, and any other goes to the packs. |

A partition that has had no abort has that offset at 0, so `read_committed`, which is librdkafka's default, costs it nothing. Each ref says how far back the aborts below it reach,
and a search opens only the heads that concern it. It keeps the heads that it has asked for. The first version left them to the cache, and with a small one never ended: heads pushed out the page that led to them.

## Decisions that differ from the design

**A producer with an open part may be spilled,** though it is never forgotten. Spills go by offset, so one open transaction would have kept every later producer in memory, and in the end
held up the lane's appends. The part has all that its marker needs, and the next batch recalls the rest.

**Retention and DeleteRecords pass an open part,** as in Kafka. The last stable offset is then the start, and what is left of an aborted part stays hidden.

**Java is told INVALID_PRODUCER_EPOCH of a closed part,** [from which Kafka Streams recovers](applications.md#an-error-that-shut-kafka-streams-down), and others UNKNOWN_PRODUCER_ID. Java takes the second for a log that has lost its beginning, and sends the batch again until it times out.

**A sequence that an aborted batch has taken gets the same answer,** except from Java, which can abort on OUT_OF_ORDER_SEQUENCE_NUMBER. The fault rig found that franz-go, before KIP-890, frees the sequence of a batch whose answer was lost, and took OUT_OF_ORDER_SEQUENCE_NUMBER for fatal.
It then loses one more transaction, and begins an epoch. Newer releases are now [kept from that](bugs/n6-freed-sequence.md). Accepting the sequence again would save that, but a partition would have to know of any old batch whether it was aborted, or else store a late copy of a committed one twice.

**A batch that waits 3.5 s for its shard gets REQUEST_TIMED_OUT,** like any that may be stored. Its memory is freed then, so a shard with no owner does not crowd out other producers.

**A retry waits for a confirmation.** To a zombie an aborted part is still open, and librdkafka gives the next transaction's batch the same sequence. The model found that.
The simulator found that a refused batch was answered, and so its memory reused, before the draft had copied it.

## What it costs other topics

Nothing that shows. These are medians of three or four runs in turn, before and after, on five cores of a busy machine.

| `go test -bench` | before | after |
|---|--:|--:|
| `Append` in `laneio` | 921 ns | 887 ns |
| `Append/forwarded` in `forward`, of processor time | 10.7 µs | 10.1 µs |
| `Read` in `lane`, of 512 partitions | 29.9 µs | 28.9 µs |
