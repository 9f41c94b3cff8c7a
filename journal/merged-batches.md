# Merged batches

## The problem

Kestrel's producers send one event a batch. A payment of 1 KB compresses 1.3 times alone and 2.9 times among others, and every byte is stored for 14 days and sent to twelve groups.
A prototype merged a partition's batches at the flush, and lost two guarantees that no short test had covered: an old retry got OUT_OF_ORDER_SEQUENCE_NUMBER, and an event that was sent again in a new epoch was stored twice.
Both are judged by searching the log for a producer's batches, and a Kafka batch has room for one producer.

## Where the producers are kept

| option | why not |
|---|---|
| In segments' heads, which already list each batch's sequence | Heads are gone seconds later, and a retry may come days later. |
| A region of their own in each pack | Packing, joining packs, rewriting sparse ones, stand-ins and `recover` all copy chunks as plain bytes. Each would have to carry a second thing, and a miss in any would be silent. |
| Inside the batch, as a skippable frame or a field of gzip's header | Snappy and uncompressed batches have no such place, Java's LZ4 reader knows none, and twelve groups would be sent the bytes. |
| An empty batch that consumers skip | Several clients stall at an empty batch ([compaction](compaction.md)). |
| **Rows right behind the batch, which reads leave out** | Chosen. Whatever copies a run or a chunk copies them, under the same checksum. Two functions give bytes to clients, and both call `batch.Take`. |

Rows are known by a first byte that no offset has, and not by a mark in the batch's header. Earlier formats let a producer without idempotence store any epoch, sequence and spare attribute, so no such mark is free.
This way a client also gets an entirely ordinary batch, and what it gets can be walked by the same code. `batch.First` does not know of rows, so a producer that sends some is refused, and code that forgets them stops short and does not misread.

A row has the count of events, the producer id, the epoch, the sequence and the digest. It has no timestamp: the records have those, and a batch whose first record is not at its first timestamp is left alone.
So a merged batch can be taken apart into the very bytes that were sent, and the three searches are unchanged: they are shown one producer's batches as it sent them. Only a batch whose rows name that producer is decompressed.

The digest could be worked out from the records too, and costs 4 of a row's 11 bytes. It is kept because it is the only thing that ties a row to its events. With it `verify` checks, in a pack of any age, that each batch is whole.

## Who compresses

The node that receives a small batch decompresses it, if its producer compressed it, and forwards it plain. The other way is to forward it as it came. That saves bytes between zones for batches of 2 to 15 events,
but the owner would have to decompress, and an owner whose catalog is behind would store a codec that the topic's consumers may lack. A plain batch can be read by all.

The owner cuts a segment as before, and merges between the chain's decision to put it and the put. `chain.Owner.Revise` then replaces the slot's bytes, once, before any have been sent.
A state "cut but not ready" in the chain would have touched its pacing, its window and the hand-over. As it is, a merge looks like part of a slow put, which all of those already handle.
Windows, cuts and the balancer's meter count received bytes. In stored bytes, a cut that had shrunk would never grow back, since no segment would land with half of it.

`producer` stays the default. KafkaJS and a bare kafka-python read only gzip, and a default that stops a consumer is worse than one that costs money.

## Measurements

The workload `slice` (37,500 one-event batches a second on one lane of 32 partitions, TLS), with two nodes of four cores and four groups, for 25 s on a quiet 32-core machine.
`producer` and `zstd` ran side by side on its two halves, and swapped halves. There were three runs of each, in turn with the commit before. Bytes are for a value of 1,000, and "stored" includes a ramp of 4 s.

| | stored | sent to a group | ack p50, ms | ack p99, ms | µs an event | largest node, MiB |
|---|--:|--:|---|---|---|--:|
| before, `producer` | 1,073 | 1,073 | (664), 145, 145 | (2,531), 215, 221 | (70.0), 57.1, 53.8 | 1,600 |
| before, `zstd`: each event alone | 816 | 816 | (1,085), 151, 145 | (3,113), 246, 220 | (118), 109, 101 | 1,480 |
| `producer` | 1,073 | 1,073 | 143.9, 138.6, 137.3 | 213, 203, 194 | 62.4, 60.1, 56.0 | 1,550 |
| `zstd` | 400 | 388 | 147.5, 141.6, 140.4 | 231, 210, 205 | 65.0, 62.2, 58.5 | 900 |
| random bytes, `producer` | 1,073 | 1,073 | 139.6, 138.1, 138.8 | 194, 208, 193 | 62.6, 58.4, 61.0 | 1,540 |
| random bytes, `zstd` | 1,025 | 1,015 | 141.6, 137.7, 138.9 | 205, 188, 196 | 62.9, 58.6, 61.0 | 1,570 |

The first run of the commit before is in brackets: its host took processor time away, and the load generator was 0.9 s late.

- **Bytes: 0.40 stored and 0.39 sent, against a target of 0.40.** The difference is the rows.
- **Incompressible events cost 0.3% more,** against 5%. Payments cost 4% more.
- **Acks: p50 is 3 ms later in every pair, and p99 by 18, 8 and 11 ms, against a target of 5.** That is a miss, by an amount that these runs cannot tell: with random bytes, where almost nothing is added, p99 differed by +11, -20 and +2.
  The likely cause is that a flush has about 5 ms of compressing for four cores that are a third busy, and that an ack waits for the slowest of the flushes before it.
- At 60,000 events a second this rig was past its limit with either setting: the generator was 50 to 290 ms late, and p99 was 355 to 1,534 ms without merging and 451 to 1,296 with it. So that load is not measured.
- **Topics that do not merge may have lost a little.** Their 56 to 62 µs are not from the same minutes as the 54 and 57 before. What is known to be added is that a read now looks at each batch's header, to leave out rows:
  11 ns a batch and group in the cache, and 96 ns outside it. With twelve groups that is 1% at most. A mark on runs that have no rows would save it, but checkpoints would have to hold that too.

## Wrong guesses

**That zstd gives up quickly on random bytes.** It does on 64 KiB, in 6 µs an event. With literals always coded, which ids and hashes need, it took 13 µs an event in batches of ten and 35 µs for a lone one, since it builds its tables first.
A sample of 256 bytes now decides, and the whole merge of random events takes 1 µs each. The price is that random bytes which are sent twice in a flush are not found.

**That a fault run with a codec would merge.** Its events have timestamps from all over a century, and batches more than twelve days apart are not merged. So most of its producers now keep to one week, and the audit fails if it meets no merged batch.
The first such run also reported 278 acks without the store. Its witness decoded segments with franz-go, which stopped at the first rows.

**That a few batches in flight are enough for a test.** A lane that has been quiet has saved up 16 flushes, and gives each of 15 batches its own. The test of clients failed 3 times in 14 for that, and now sends until it has read a merged batch.

**That the catalog says whether a bucket has rows.** A lagging copy can have merged batches and lack the slot that raised the write version. `recover` would have made a cluster that an earlier build joins, and that build would send rows to consumers.
It now begins at version 4 if any checkpoint, segment or recent pack shows that version.

## Left to try

- Compress a hot partition's full 64 KiB while the draft still fills, so that only the rest waits for the flush.
- Forward a small batch as its producer compressed it, once traffic between zones counts for more than the owner's time.
- A dictionary would help quiet partitions most, but no stock consumer could read it.
