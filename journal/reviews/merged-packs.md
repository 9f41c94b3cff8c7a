# Review: a merged pack that is deleted at once

An independent review tried to make [that fix](../bugs/merged-pack-after-trim.md) delete a pack that is needed. It found no way.

**By reading.** The fix only adds a suspect. `Bury` reads its head, and judges every section against a committed state, as a sweep does.
A merge whose commit fails or is in doubt adds none. A trim of a frozen partition is never committed, and a departed partition's root still spares the pack.
A reader that is behind can miss the pack only below a committed start, as with any pack that has expired. Nothing that an older node reads has changed.

**By running.**

- 720 scripted cases in virtual time, which were not kept. Two partitions share the merged pack. One is trimmed whole, and the other not at all, but for one event, or whole, with four delays of the trim.
  The owner runs on, or freezes at one of 59 points and wakes after a takeover. Every event that was left could be read, and `verify` found no damage and no dead pack.
- The same cases pass if every merged pack is made a suspect, so their safety does not rest on `spent`.
- Seeds 731,000,000 to 731,005,999 of `TestPromisesHoldThroughFaults`, and a few hundred of the runs with compaction, transactions and a raise. None failed or stalled.

Moves and commits in doubt were left to the simulator. No older build was run.

**Test changes.** `TestAMergedPackGoesAtOnceIfItsEventsWereTrimmedMeanwhile` lost its excuse and nothing else, so it is stricter. Both of its cases fail without the fix, and it passed 15 times with the race detector.
The line of `stalled-seeds` excuses less than it did.
