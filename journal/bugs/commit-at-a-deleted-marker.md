# A commit at a deleted marker is out of range (open)

**Found by** an independent test of the fix for [close-skips](close-skips.md), with confluent-kafka 2.17 and its defaults.

**How it shows.** A member read a transaction's five events, and closed before its next commit was due. The marker was still held, so it committed 5 where the end was 6.
The events then expired, or were deleted, and five new ones came. The group's fetch at 5 was out of range, and it went to the end: 6 runs of 6, and none of 9 before that fix.

**The cause.** A node does not know that the offsets just before a partition's start had no events. Every client that commits by events has always been open to this, on Kafka too.

| fix | |
|---|---|
| Store such a commit as the offset after the marker. | OffsetFetch would give another offset than was committed. |
| Serve any fetch that is one short of the start. | A reader that has lost an event would not be told. |
| Keep, with the start, the end of the last event before it. | That is right, and left to try. Trimming and expiry would have to read it from the packs, and checkpoints store it. |

None was built. **The test,** `TestAReaderThatHasMissedNoEventIsNotOutOfRange`, is expected to fail.
