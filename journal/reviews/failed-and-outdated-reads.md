# Review: failed reads, early commits, outdated reads and cleaned batches

An independent review tried to break four fixes: [failed reads](../failed-reads.md), [EndTxn's wait](../bugs/early-end-txn.md),
[reads after a pause](../bugs/woken-reads.md) and [the size of cleaned batches](../bugs/cleaned-batch-size.md). It found three more cases. Each has a test that failed before its fix.

## What broke

**A release served deleted events.** A read of a partition that was between lanes stopped at the release, if that had its offset. Only the source lane's age was checked.
But a release stays until the source's owner hears of every adoption, and the adopting lane may have trimmed or cleaned the partition long before.
A read now follows the partition to its end. If that is not found, only a read with no limit on its age falls back on the release.
So the first such read of a compacted topic waits for a look at one more lane. The test is `TestAReleaseGivesNoEventThatTheAdoptingLaneHasDeleted`.

**`min.compaction.lag.ms` let a node that was cut off serve for up to a day.** The documents say a minute, and such a node does not hear that the lag has been lowered.
That setting no longer counts. The test is a case of `TestAnOwnerServesNoEventThatASuccessorMayHaveDeleted`.

**Half an object counted as the object,** if the answer had neither a length nor chunks and its connection closed early. A spill so read is called damaged, and so taken for lost.
Such an answer now decides nothing. To read the object twice would not do, since a proxy may cut it at the same place. The cost is that a proxy which always answers so
cannot be used, and the error says why. The test is `TestAnAnswerThatIsCutShortDecidesNothing`.

## What held

| suspicion | how it was checked | result |
|---|---|---|
| A listing that is cut short hides objects. | A test, with three framings | It is an error. |
| A timeout or InitProducerId changes an outcome that awaits its markers, across a takeover. | A test, under both protocols | It does not, and the new producer waits. |
| EndTxn waits for ever on a deleted topic. | A test | It is answered. |
| Later passes mangle the copies, gaps and empty batches of earlier ones. | A test of 100 seeds | No survivor is lost, and no batch of several events is over the limit. |
| A sweep, a pass, a stand-in, the catalog's checkpoint, greeters, id blocks or the census take a failed read for an absence. | Reading | None does. |
| A lost spill of a compacted topic shuts out restarted producers too. | Reading | A node drops its block of ids after five minutes, so new ids are soon above the spill's. |
| A coordinator and a partition's owner of different builds wait for each other. | Reading | Each takes Closed as enough. |
| A long poll, a session or a top-up passes the check of age. | Reading | Each reads through the router. A reply that a pause delays is only as old as its request. |

**A wrong guess.** A member forgives its owner as much delay as its own gets take. With a latency of an hour, as if both had been paused, a test served old events, and a fix was written.
Both were dropped: the driver measures by a clock that stops in a pause, so no such latency arises.

## What is left

These were found by reading, and were not measured.

- A request waits for markers for 3 s at a time, and its repeat needs one more write. So transactions stop when a write takes over 3 s. Under KIP-890 that limit was 3.5 s.
  KafkaJS's commit fails if a partition has no owner for about 15 s.
- Once the store has been away for a minute, a fetch at an owner that names a compacted topic can wait 3.5 s, and its other partitions wait with it.
- With `max.compaction.lag.ms` of a second, a lane that has no owner cannot be read while a look at the store takes longer than that.
- A node that is cut off goes by the `cleanup.policy` and `max.compaction.lag.ms` that it last heard of.
- A proxy that cuts an object short and then frames it properly still makes it look damaged.

## Changed tests

Every change since 7108f58 to a test of the simulator, the mutants, the histories, the models, the whole clusters, the log, the coordinators, the serving packages and the catalog was read.

- `TestAnOutcomeIsRepeatedByEveryOwnerUntilItsMarkerIsCommitted` was weaker, since its second transaction no longer had a part. An earlier build still leaves such records.
  `TestAnInheritedOutcomeIsNotThatOfALaterTransaction` restores the case.
- The rolling upgrade no longer checked that each node owns a lane. It does again, and passes beside 7108f58.
- `TestNoReaderIsGivenTheEmptyBatchesThatCoverBillionsOfOffsets` was failing, since a read now goes on past empty batches. It still names each batch that a reader must get, and none is empty.
- The simulator no longer catches the two mutants that add to an inherited part. Unit tests catch both, as was seen.
- `TestAFrozenPartitionTakesNoMarker` looks for another message, and still fails if a frozen partition takes a marker.
- The mutant about a zombie's having heard went with that message. `TestWithBothPoliciesOldKeysExpireAlthoughTheBaseIsWrittenAgainAndAgain` reads at another moment, and checks no less.

The others only follow a renaming, drop write version 1, or check more.
