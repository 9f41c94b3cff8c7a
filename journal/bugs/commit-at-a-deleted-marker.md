# A commit at a deleted marker was out of range

**Found by** an independent test of the fix for [close-skips](close-skips.md), with confluent-kafka 2.17 and its defaults.

**How it showed.** A member read a transaction's five events, and closed before its next commit was due. The marker was still held, so it committed 5 where the end was 6.
The events then expired, or were deleted, and five new ones came. The group's fetch at 5 was out of range, and it went to the end: 6 runs of 6, and none of 9 before that fix.
A later test showed the same of a running member whose node restarted.

**The cause.** A node did not know that the offsets just before a partition's start had no events. Every client that commits by events was open to this, as it is on Kafka.

## The fix

Each trim records its *gap*: how many offsets before the new start had only markers and aborted events. Retention and DeleteRecords read back from the new start to find that.
A fetch from within the gap gets one marker, at the offset before the start. An empty reply would have left a reader of an empty partition short of the end for good.

| considered | why not |
|---|---|
| Store such a commit as the offset after the marker. | OffsetFetch would give another offset than was committed. |
| Serve any fetch that is one short of the start. | A reader that has lost an event would not be told. |
| Fold the last few runs of markers from the segments' headers, and read nothing. | Any number of transactions may come before the old ones expire. |
| List the markers in packs' heads. | That saves gets, but needs a second way for DeleteRecords and for the packs that exist. |

**The tests.** `TestAReaderThatHasMissedNoEventIsNotOutOfRange` tries every offset and start at both levels, in segments and in packs, and after all nodes have restarted.
`TestAConsumerSkipsNothingOnceAllThatItHasReadHasExpired` has retention. The simulator checks that a reader which is served from before the start misses no event.

An independent reading found that the search ran under the deletion's own deadline, so a pack that the store did not serve failed every try.
It now gets 5 s, or half of the request's time: `TestATransactionalPartitionIsTrimmedThoughItsPacksAreNotServed`.

## The cost

A trim of a partition that has had transactions first reads one chunk, of about 256 KiB at most, and more if that has only aborted events. Neighbours share their gets. Other partitions read nothing.
Each partition's state takes 24 more bytes of memory. The fields are hints, which 5b3c11be skips.

## What is left

This is open, as `commit-at-a-deleted-marker`. The reader is told that it is out of range if the gap is not known: an earlier build made the trim, or wrote the checkpoint or the move since the partition's last marker; the deleted events could not be read in time; or the reader is over 32 chunks of aborted events back.

The commonest case needs no read: a trim that ends just after the partition's last marker. The fold now gives such a trim a gap of one, whoever wrote it (`TestAReaderAtTheLastMarkerIsNotOutOfRangeThoughTheTrimCouldReadNothing`).
`TestAReaderAtAnEarlierMarkerIsNotOutOfRangeThoughTheTrimCouldReadNothing` is expected to fail.

We did not have a trim refused when its read fails. A trim is how an operator gets readers past a pack that is lost or not served, and retention would stop at such a pack.
Nor would that help with an earlier build's trims, whose events are gone. While gets hang, DeleteRecords still waits up to 5 s, or half of its timeout, for that read. No promise bounds that time.

## Finding the gap later

Retention now puts a trim off while its search fails, for eight rounds at most, which is a few minutes. A pack that is lost or damaged is not waited for.
DeleteRecords cannot wait. But it frees no pack: retention's next round does, and that now searches again first, and may widen the gap. That also covers an earlier build's DeleteRecords.
`TestRetentionWaitsForAGapOnlyForSomeMinutes` and `TestAGapThatATrimCouldNotReadIsFoundOnceTheStoreAnswers` fail without that.

It costs a second read of a chunk after each DeleteRecords in a partition that has had transactions. While a pack is not served, the lane's transactional partitions keep their events those minutes longer.

The test that is expected to fail now asks while the store still fails. That reader could be told to try again, but then so would those whom the operator's trim was meant to get past the pack.
Also left are a failure that outlasts the rounds, a cleaning or another trim before the second search, and events that were not yet packed.

## Sarama

An independent test of applications found that a stock Sarama 1.62 group still skipped five events. It compares its commit with the earliest offset, and resets by itself, to the end.
The project's driver hid that, since it starts from the oldest.

A client that names itself Sarama is now told of the least offset that is in range. So its tools may show a start that is a few markers early.
To move the commit up in OffsetFetch would have made a group's coordinator ask each partition, and given another offset than was committed.

It asks with no isolation level. At first each level had its own gap, so the answer could not reach back over an aborted event, and the group still reset: `sarama-resets-after-an-abort`.
Now both levels have the wider gap. `TestSaramaKeepsACommitFromWhichItHasMissedNoEvent` fails without that.

The cost is that a `read_uncommitted` reader which has missed only aborted events is not told that it is out of range. Being told could not bring them back, and by default made it skip newer events too.
So the simulator and `TestAReaderThatHasMissedNoEventIsNotOutOfRange` now ask of both levels what they asked of `read_committed`.

| considered | why not |
|---|---|
| Widen only the answer to Sarama's question. | A `read_uncommitted` Sarama would accept its commit, be refused at its fetch, and begin again for ever. |
| Widen only Sarama's fetches too. | Every read between nodes would have to say who its client is. |
| Tell every client of the earlier offset, for the Sarama that does not name itself. | After DeleteRecords, tools would show another start than was asked for. That Sarama resets as it would on Kafka, and is listed under `commit-at-a-deleted-marker`. |
