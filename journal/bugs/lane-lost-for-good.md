# One damaged object leaves a lane unavailable (open)

**Found by** reading the operator's manual.

**How it showed.** With the newest checkpoint damaged, every takeover was refused and named it, though the older one and the segments after that were sound. No answer was wrong.

**Cause.** A follower fell back on the older checkpoint only if the store would not serve the newest.

**That case is fixed.** A follower that finds the newest damaged twice, or lacking a part, folds from the older one until it has reached the damaged one's slot. If it cannot get that far it reports the damage, as before.
So rule 3 is unchanged. Merely to load the older one would have had a follower that stops short load it again for ever, and report nothing.

**Cost.** Such a takeover reads the headers between the two checkpoints. Only `verify` is sure to name the damaged one, which the new owner soon replaces.

**That fix was incomplete,** as an independent reading found. A replica's leap and `ReadBare` loaded checkpoints by a path of their own, and still failed. All now go through `loadNewest`.
And once the new owner had written a checkpoint, its sweep kept the damaged one as the spare, and deleted the sound one with its segments. A sweep now reads an inherited spare whole before it deletes what is older.
If that read fails it deletes nothing, until the owner has two checkpoints of its own. It costs one more read of a checkpoint for each takeover.
The tests are `TestReadersPassOverADamagedCheckpoint` and `TestASweepKeepsASoundCheckpointUntilTwoNewerOnesAreSound`.

**What is left.** That does not help with a part that both checkpoints share. Nor can a lane go on past a lost segment, whose header alone said which offsets and sequences it took, and what it deleted.

**Tests.** `TestALaneWhoseNewestCheckpointIsDamagedIsTakenOverFromTheOlder`. `TestALargeCheckpointIsStoredInFragmentsAndDeletedWithThem` had pinned the refusal, and now asks for it once both checkpoints lack a fragment.
`TestALaneThatHasLostASegmentStillServesTheEventsBeforeIt` is expected to fail.
