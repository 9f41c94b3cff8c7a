# A base before the log

## The problem

Kafka Streams and Connect do not start without compacted topics. Here events lie in packs that many partitions share, under index pages that never change, and
several lanes may hold packs of one partition. Nothing could be taken out of the middle of that.

| option | |
|---|---|
| Rewrite sections in place, as for a sparse pack. | Not built. Each pass would copy the pages above every section, and leave thousands of tiny sections in shared packs. |
| A tree of sorted keys, as in an LSM store. | Not built. Consumers read by offset, so a restore would have to sort everything back. |
| **A base before the log** | Chosen. It is a flat list of packs of one partition, which has each key's last event before some offset. The log goes on from there, and is released behind it as by retention. |

The base hangs from the partition's root, so checkpoints, releases and replicas carry it with no code of their own. Appends cost nothing more, but for a look at whether each key is null.
Its batches are new ones, [no larger than those that they replace](bugs/cleaned-batch-size.md). Each covers the gap before it, so batches, chunks and refs still meet end to end.

A *pass* maps each key in a range of the log to its last offset, at 24 bytes a slot. Then it filters the base and that range, and commits one pack of up to 32 MiB at a time.
A large pack that loses nothing is kept. A pass may stop at any offset, even inside a batch: the ref that follows then counts only from there.

## The rules

Each has a [mutant](../test/mutants/compaction.go).

1. **Clean only what is decided**: packed, stable, and old enough by the store's clock. The catalog is read again before a pass's first commit, and any change of the settings ends it.
2. **Only a later committed event supersedes one.** Aborted events never enter the map. A key's hash is 128 bits of SHA-256 after a secret, so no client can look for a collision.
3. **Replace the oldest first, and go no further than the map reaches.** Then no older value lies before a tombstone in the base, wherever a pass stops.
4. **A tombstone stays for `delete.retention.ms` after it enters the base.** The base keeps up to sixteen notes of when it had reached which offset.
5. **Announce each pack in the packer's turn, naming the version that it replaces.** The fold ignores a notice for another version, and the owner takes none for a partition that is frozen for a move.
6. **A lane gives up a departed partition's root only for a higher version,** which it copies from the destination's checkpoint.
7. **A fetch takes its batches and its aborts from one root.** A read ends with the base, what was read ahead is dropped when the base changes, and readers at different bases share no get.
8. **A batch has the leader epoch of its last offset.** With an older one, a consumer would take the log for truncated.
9. **A batch ends with a record.**

## Where the design was wrong

**Gaps at the end of a batch, and empty batches.** The design had a pack's last batch cover the gap after it, and an empty batch where nothing survives. Kafka makes both.
KafkaJS 2.2.4, kafka-go 0.4.51 and Sarama 1.38.1 never got past them, and fetched in a loop. They move only as far as they see records, and on Kafka the active segment
usually saves them. Hence rule 9. The record at a range's last offset stays, even if it is a marker or a tombstone that has had its time, and a range never ends with an aborted event.
Empty batches are left only for a gap of over 2³¹ offsets, or one that a batch has no room for, and the reader sends those to nobody.

**A note cannot know its own time.** If a pass wrote the time into its notice, an owner that was paused for a day before the commit would have a tombstone go at once. So a note is
committed with no time, and a later notice gives it one.

**Windows must be fixed.** Under `compact,delete` a pack expires with its newest event. If only its span were bounded, each pass could add newer events, and its oldest would never go. [Ages](ages.md) have since replaced the windows.
Events share a pack only within one sixty-fourth of the retention, counted from 1970.

**Which refs a departed root keeps is for the fold to choose.** The chore first cut the copy down to what its own root had. The simulator had the partition come back and leave
again between the chore's look and its commit, and a live pack was deleted.

**The ratio has to count the young log.** Kafka counts only what may be cleaned. With a minute's floor, a busy partition would be twice its base and a minute's events more.
Young bytes count here too, but for no more than the old ones, so that a long `min.compaction.lag.ms` cannot have the base written again for a sliver.

**The map does not bound a pass.** A long log of a few keys never fills it, so nothing was committed until all of that log had been read, and a takeover wasted it all.
The simulator found a pass that outlasted its bound. A range now ends after 512 MiB, or less on a small node, unless the base is larger than that.
It was 2 GiB at first, and in seed 907 three backlogs in a row kept another partition waiting for a minute.

**The minute's floor needs no hook for tests.** A `max.compaction.lag.ms` below it wins, and makes the lane pack that soon.

## Packs that a move left behind

A pack that was mostly dead stayed for as long as a partition that had moved had a section in it. Only the pack's lane knows that it is sparse, and only the partition's lane can replace the section.

| option | |
|---|---|
| Every lane sweeps every lane's packs. | Not built. Each head would be read once for each lane. |
| A list in the first lane's state. | Not built. After two moves a lane does not know whose checkpoint to read. |
| **A hint in the store** | Chosen. The sweep puts an empty object at `sparse/` and the pack's key. Each lane that has taken part in a move lists that prefix twice a minute. A hint decides nothing, so it needs no fence. |

A rewrite of what a partition had when it came raises its root's version, as a pass does. So rule 6 tells the earlier lanes of both.

## Figures

`make scale SCENARIO=compaction`: ten million keys of 10 bytes with values of 100, in eight partitions, and 50,000 updates a second. Three nodes of two threads,
the store and the clients shared five cores of a machine whose load average was 160 to 260.

| run | the bucket at most | restore | ack p99 before any pass, during passes | passes read, wrote |
|---|---|---|---|---|
| 1 | 2.88 times live | 568 MB/s | 193 ms, **245 ms** | 8.1 GB, 3.5 GB |
| 2 | 2.77 | 438 MB/s | 192 ms, 226 ms | 8.0 GB, 3.5 GB |
| 3 | 2.81 | 316 MB/s | 194 ms, 199 ms | 8.0 GB, 3.5 GB |

In the second run each second's slowest event took about 205 ms for three minutes, during passes too, and about 270 ms from then on, between passes too. The cause of that step
was not found, and the first run has no such record. The third had none. The largest node reached 1,830 MiB of its 2 GiB.

The bucket is largest at the end of a round of passes. The partitions share the log's packs, so most of those go only when the last is cleaned.
