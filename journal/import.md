# Importing from Kafka

## The problem

A team that moves to Driftlog has offsets in groups, in Flink's checkpoints and in its own tables. A copy that renumbers events, as MirrorMaker's does, breaks them all.
A source's offsets have gaps: before its start, where compaction has been, and at markers and aborted events. A lane gave each batch the next offsets, as many as it had events.

## What was decided

The options were weighed by reasoning. Only the chosen ones were built.

| question | chosen | the other ways, and why not |
|---|---|---|
| Who writes? | A client, through Produce. | The command writes packs into the bucket. That needs the bucket's keys, a second writer of the format, and a way to splice packs into a live lane, and cannot follow. |
| How is a batch kept from being stored twice? | It states its base offset, and the owner takes it only at the partition's end. After any failure the importer asks where that is. | Idempotence, whose sequences do not outlive the process. A file of progress, which can disagree with the log. |
| How does the offset reach the owner? | In the batch, which the producer id -2 marks as *positioned*. | A new API or a flag between nodes. Earlier builds refuse that id at both hops, whereas they would ignore a flag and store the batch at another offset. |
| How is a gap stored? | The next event's batch covers it, as in a base. Or a *spacer* does: a commit marker of no producer, with its record at the last offset. | A jump in the segment's header is format 3, and every reader would have to learn of holes. Empty batches stall three clients ([compaction](compaction.md#where-the-design-was-wrong)). Dummy events cost 7 bytes an offset, and consumers would see them. |
| Which of those two? | A spacer where the source has a marker, before the start, and at the end. Otherwise the next batch. | Always the next batch: each transaction's first batch would be compressed again, and nothing could cover a last marker. Always a spacer: kafka-go shows markers as events, and would meet them in topics that never had any. |
| How does a partition start at 10¹²? | 466 spacers, then DeleteRecords. | A new kind of upkeep, which is format 3. |
| Transactions | The importer reads as `read_committed`, and strips the producer. | Copying them whole. The source's producer ids would collide with the catalog's, and its aborts would have to enter the lane's parts. |
| The lock | A topic's setting, inside the envelope that earlier builds keep. So it is audited, and a topic is made with it. | A field in the catalog, which is format 3. An ACL, which an open cluster does not have. |
| Many small batches | A request names a partition once for each. | Joining them means compressing them again, and batches with LogAppendTime cannot be joined. |
| The cutover | The same command without `--follow`. Two importers are safe together, so the follower need not be found or stopped. | A signal to the follower, which fails once that has died. |
| The comparison | All events, decoded by franz-go on both sides, behind the copy. A group keeps how far it has come. | Counts and ends, which miss a wrong byte. Comparing at the cutover only, which stops the business for as long as the log takes to read. |

An ordinary append pays three comparisons of its batch's producer id, and one of a setting. Nothing new is in a header, a checkpoint or an index.
The one trace is in the batch: its base sequence is -2. `verify` needs that to tell an imported gap from a base's pack in the wrong place, and a later run to tell that no producer has written since.
So the `verify` of 7108f58 calls such gaps damage, although its nodes serve them.

## Where the first design was wrong

**A compacted source can lose a tombstone before it is copied,** and the target then keeps a deleted key for ever. A comparison that trails the copy has passed the old value by then.
So each mark carries the time at which the copy last caught up. If more than `delete.retention.ms` passes before it next does, the partition is compared from its start, and a value that only the target has must be followed by its key.
That rule of time was [wrong too](bugs/import-agrees-without-proof.md), and gave way to one of offsets.

**The target must not compact meanwhile.** If both sides may lack any event, a comparison cannot tell a missing tombstone from a spent one. The lock therefore holds compaction back.

**The importer saw only its own acks.** A producer that got in through a node which had not yet read the lock on an empty topic could have left events past the copy's end. The cutover now asks the target for its ends.

**Commits cannot simply be overwritten.** Consumers often move first, and would be put back each time that their group was empty. A commit goes back only if an import wrote it.

**A first comparison that overtook the round's end hid a lapse.** It was found by reading. A compacted partition is now compared only as far as a finished round has got.

## Figures

The rig is [the one below](#speed), with Kafka's log and the store in memory. Other work had the machine's other cores. The two builds ran alternately.

| seconds for the whole command | comparing after the copy | comparing behind it |
|---|---|---|
| 3 GB in 32 partitions | 10.4, 10.1, 11.2 | 10.1, 8.2, 10.8 |
| 1.5 GB in one partition | 13.5, 13.4, 14.0 | 10.6, 12.1, 10.8 |

Comparing behind the copy costs 0.3 GB more memory in the first row. About 4 s of each run are the survey and the cutover, whose changes each wait for the store and the audit log in turn.
The first build copied 320 MB/s of batches with one event each, in a single run of 0.6 GB on twelve cores.

A trace of one partition showed its comparison at about 250 MB/s, one fetch at a time, and ending 2.9 s after the copy. A long range is now compared in up to four pieces, unless it is compacted.
The cutover also deletes its group in one change and not two. Together, and not measured apart, they took 9.7, 10.2 and 10.1 s to 8.5, 8.3 and 7.7 s, alternately.
That is 175 to 195 MB/s, against a target of 200. The copy itself takes 4 to 5 s of it, and the rest does not grow with the log.

## An independent review, by reading

| finding | what was done |
|---|---|
| Retention ran while compaction was held back, so a `compact,delete` topic could outgrow `retention.bytes` and lose keys' last values, and the comparison skipped them. | Retention waits for the cutover too. The cutover says if the target starts later than the source. |
| A producer could write between the survey and the lock, and its events be taken for old copies. | The ends are read again under the lock. |
| AlterConfigs was judged on one catalog and applied to a later one, so it could lift a lock. | Without the right, an edit keeps the import settings as it finds them. |
| Any writer could give a batch the mark of an imported one. | That is refused. |
| `--snapshot` skips the check for tombstones that were never copied. | It checks too. What has replaced an orphan may be just past its end, so it first copies on, for up to three rounds. |
| A rerun moves forward a commit that was rewound in the target. | An imported commit has the leader epoch -2, which only the importer is shown. So any run knows its own, and after the cutover leaves all others alone. A mark in the metadata would reach applications, and a copy of each group would be listed for ever. |

## Speed

One process, from an Apache Kafka 4.4 broker to `driftlog dev` with its door and 30-150 ms store, all on ten cores of one machine. Events are 1 KB of random bytes with uneven keys, in batches of 16 KB. Each range is of three runs.

| source | while copying | the whole command, with comparison and cutover | the command's memory |
|---|---|---|---|
| 3 GB in 32 partitions | 510 to 750 MB/s | 8.2 to 10.8 s, or 280 to 370 MB/s | 1.2 GB |
| 1.5 GB in one partition | 290 to 350 MB/s | 7.7 to 8.5 s, or 175 to 195 MB/s | not measured |

After `--follow`, a cutover of eight partitions took 5 to 6 s in `TestABusinessMovesFromApacheKafkaWithoutRepeatingOrSkippingAnything`, on a busy machine.

## The rules as built

| | |
|---|---|
| events | All that a `read_committed` consumer sees, each at its offset and with its timestamp, also under LogAppendTime. Batches keep their codec. |
| gaps | A partition starts and ends where the source's does. Offsets that compaction has emptied stay empty. |
| transactions | Committed events become ordinary ones. Aborted events are left out, so `read_uncommitted` consumers no longer see them. An open transaction holds its partition back until it ends. |
| settings | The topic's own. A default of the source's brokers becomes a setting of the topic if Driftlog's differs, such as Kafka's 7 days of retention. Each that is unknown here, or has no effect, is named. |
| commits | With their metadata. One that is past the end of the copy is lowered to it. A commit that the import has not made is never moved back, nor forward after the cutover, and a group that has members in the target is left alone. The result notes each such group, and any that still has members in the source. Until the cutover, one that the source deletes is [deleted here](bugs/import-misses-deletions.md). |

The topic's settings `import.source` and `import.lock` say where it is from, and that it is locked. The group `driftlog-import` keeps how far it has been compared, and goes at the cutover.
To give an import up, delete its topics. A topic that was cut over is locked again by a later run only if the source has more, and the target has not changed.

The target may have events that the source has compacted away since. If an offset was compacted away before it was copied, it may have had a tombstone.
The partition is then compared from its start, and a key that should have gone stops the cutover. Delete that topic from the target, and import it again.

The exit status is 0 after a cutover, and when `--follow` is stopped by a signal. Without `--follow` the command gives up after two minutes with no progress.

Changing `import.lock` or `import.source` in any other way needs that right too. The lock, the cutover and each trim are in the audit log.

- Where the source has a transaction's marker, the copy has one too, and so it has at an end that is a gap. kafka-go shows markers to its application, as it does from Kafka.
- Nodes of commit 7108f58 ignore the lock and refuse imported batches. They serve a topic that has been imported, but that build's `driftlog verify` takes its gaps for damage.
- Kafka's older releases may compact away the very last offsets of a partition. The import then waits there, as consumers do, until the partition gets another event.
