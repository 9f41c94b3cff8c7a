# An independent review of `held-for-an-owner`, and of three late fixes

## The new expected failure

**The hold is real.** In the history of seed 275936127, two nodes held one member's OffsetForLeaderEpoch from 610.03 s to 610.79 s. A move of 79 partitions was counted at 610.34 s.
The worst event of that stretch took 2.37 s. That franz-go then waited before it asked again is still a guess.

**The check is at least as strict as at 7108f58,** which expected every late delivery. Which deliveries count as late has not changed.

| history | worst unexplained delays | from 1.3 to 2 s | time that held lookups add to a live group's excuses | all its excused time |
|---|---|---|---|---|
| `make chaos`, seed 3001, 930 s | 0.29 s and 0.18 s, at 714 s | none | 7 to 24 s | 28 to 46% |
| `make chaos-fresh`, seed 275936127, 887 s | 0.85 s at 610 s, and 0.24 s at 328 s | none | 7 to 29 s | 31 to 49% |

These are of the events that took over 2 s. The first history passes. The second still fails, for [a slow rejoin](../bugs/slow-start-without-deletes.md).
In the first, the Java group read up to 72 s late from 364 s on, and all of that is excused. The known issue gives 70 s as the worst.

**The excuse is wider than its evidence.** The checker was left as it is.

- The time to catch up applies to lookups too, so one can excuse 2 s. The guarantees said only its first second, and now say both. This history did not need the doubling: 1.61 s would have been left.
- A takeover or move of any lane counts, and excuses all the group's partitions. The history does not say which lane it was, or what a lookup asked about.
- Lookups in a row add up, so the checker can excuse more than the 2.6 s that have been seen.
- An older unit test's takeover and move were shifted away from its delay. Its assertions are the same, but now hold only away from a change of owner.

**Waits at a node without the store** count only at that node, for the member's own group, and while both the wait and the fault last, with the usual time to catch up. The guarantees state that cause.

## Three fixes, by reading

**A spill that goes with its topic.** It held. A failed refresh of the catalog, or a partition that the lane no longer holds, gives an error and no verdict.
A search that meets a missing pack or segment fails too, and never takes the batch for new. Chores refresh the catalog and commit before they call a pack missing.
Packing refreshes it, and tries twice, before it sets a segment aside. Bases were not traced apart from packs.

**Racing again soon.** It held, and a round's 36 keys are within the 96 that a peer accepts. The short first pass had no test.
`TestAStoreThatTurnsUnsafeJustAfterAFirstPassIsCondemnedWithinAMinute` now covers one node and two, and fails if that pass lasts ten minutes.

**A start while deletes fail.** It held. The verdict is fixed before the delete begins, and a denied delete still stops the start.
A delete that hangs without failing still holds a start for the whole 3 s. A denial that comes over half a second after another failure is now left for the chores to report.
