# An independent review of the fixes for lost segments, clocks, emptied buckets, hung mounts and the raise

**Found and fixed.**
- A part's record had a new last field, which [closed its shard on an earlier build](../bugs/t3-undated-deadline.md).
- Under a skew, open transactions [had no age](../bugs/l15-store-clock.md).

**Tried, and not broken.**
- Asking peers cannot stop a sound lane, by reading. Every position that a node tells is of a fold or of an owner's offer, no fold passes a closing seal, and the answers are judged after rule 3.
  A stranger or a node of another cluster fails the handshake. It was not run with hundreds of nodes: [the cost](../bugs/l17-lost-segments.md) there is worked out from 300 questions to one peer.
- Two real nodes whose clocks were both five hours off did not bear each other out. Both dropped their skew within 12 s of a third's start.
- Real nodes that started with the store five hours behind, or ahead, kept events with an hour's retention. The build before deleted them in both cases.
- Each of nine ways to undo a part of the clock fixes failed a test of theirs.
- Release 0.1's own code reads the guard's key as the last epoch, and stops its listing there. The parts of a lane's first epoch sort before the guard, but an owner begins a series of its own, and any that follows 0.1 has a later epoch.

**Changes to tests.**

| test | verdict |
|---|---|
| `TestALaneIsNotTakenOverShortOfWhatAnotherNodeHasServed` | Stricter. Its old body is `TestALaneIsNotTakenOverShortOfWhatASilentNodeHasServed`, which excuses the same one symptom. |
| `TestANodeThatStartsWhileTheStoreIsHoursBehindStampsNothingEarly` | Stricter: no excuse. |
| `TestNoTakeoverFindsDamageInALaneThatOnlyMovesOnMeanwhile` | As strict: the same assertions, with one more way to fail them. |
| `TestBucketsOfEveryFormatSoFarAreReadAndCarriedOn` | Stricter: one more assertion. |
| the rigs' `skew` | As strict: zero in every old test. |
| The test of an old cluster's late put, [since replaced](../bugs/l18-emptied-bucket.md#requests-that-land-late) | A new expected failure. It excuses only a takeover that finds damage; any other error, or the old cluster's event, fails it. |
