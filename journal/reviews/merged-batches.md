# An independent test of merged batches

A tester who had not written [merged batches](../merged-batches.md) tried them at 5858f1f5, and found no defect that merging causes. The machine was busy, so no time was judged.

## What was tried

The manual's two commands worked on `driftlog dev`. Java's console consumer, kcat and `driftlog consume` agreed from an offset in the middle of the log.

A client that builds its own batches then recorded what it sent to three nodes. Its twelve topics had one partition each: every codec, LogAppendTime, `max.message.bytes=2000`, transactions among plain batches,
a codec that changes under load, a topic that becomes compacted, extreme and missing timestamps, and three that do not merge, for comparison. Keys, values and headers were often null or empty, and four batches in ten came compressed.

The runs had three kills under load, a kill of all nodes, six freezes, 137 moves of partitions, packing and spills.

| | count | wrong |
|---|--:|--:|
| batches, read back and compared field by field | 150,741 | 0 |
| retries, of which 5,018 were from before the producer's last five | 8,872 | 0 offsets, 1 missing time |
| events sent again in a new epoch | 1,087 | 43 |
| fetches from any offset, in versions 4 to 12 | 1,916 | 0 |
| seeks by time | 2,460 | 0 |
| DeleteRecords inside a merged batch | 71 | 0 |
| events read by kcat | 40,335 | 0 |
| events imported by a second cluster | 50,054 | 0 |

`read_committed` got just the committed events. `verify` passed after every run, and `recover` of a complete bucket kept every event.
A cluster of 5d572859 was replaced node by node under load. Nothing merged before `driftlog upgrade`, the cluster's default was refused until then, and an old node could not start afterwards.

In memory, 4,000 runs with numbers at their limits made 5,950 merged batches. Each was valid, within its topic's limit, and came apart into the bytes that were sent. `Inflate` read zstd windows of 1 KiB to 128 MiB and all of LZ4's block sizes.

Not tried: a copy that lags, doors under faults, retries in a topic that has become compacted, and KafkaJS, Sarama or kafka-python.

## Two misses that merging does not cause

- **The 43 events that were stored twice** are the open bug `new-epoch-duplicates`. All were in the four topics whose timestamps are out of order, and 27 in the two of those that do not merge.
- **Under LogAppendTime, a retry gets its offset and no time if DeleteRecords has cut its batch in two.** That happened 8 times in 8 with merging, and 8 in 8 without. `appendTimeAt` reads from the batch's first offset, which is gone.

## The checkers

This is from reading them. They are as strict as before for topics that do not merge. In the simulator, each part of a merged batch must equal a batch that was sent, byte for byte, once and in order, and the merged batch is also decoded without the product's code.
The fault run checks each event, and fails if a topic with a codec has merged nothing. Two things are weaker than they could be:

- `truth.shown` takes a merged batch with or without its rows, also when the audit reads the store. `verify` cannot miss rows in a pack either. So a packer that dropped them would show only indirectly, as in an old retry.
- In a fault run with a codec, the producers whose batches merge keep to the century's middle week. All but the first of `auditSeeks`' seeks are later than that.

## The stored bytes

Nothing needs to change. Rows have no version, but the marks from 0x81 up are free. The one regret is that a merged batch without its rows looks like any batch from a producer without idempotence, so only checksums and the copying code keep them together.

## Since then

The retry of a batch that is cut in two [gets its time](../bugs/retry-time-after-cleaning.md#a-batch-that-deleterecords-has-cut-in-two). The simulator now wants rows behind each merged batch that it reads from the store, and none in what a client is given.
`verify` fails a pack whose head says that it has merged batches, if none has rows. It still cannot miss the rows of only some, since nothing else marks such a batch.
