# Two backlogs outlast the simulator's bounds

The simulator found them at a2c21acf, after other fixes had given every seed a new schedule. Neither broke a rule of safety.

## small-cuts-after-slowness

In seed 4914 the store took 1 s for a minute. The lane had one segment in flight, and a limit of 200 bytes. It had committed four batches a segment before, and committed one afterwards, eleven times a second, so an ack took over 15 s.
The cut shrinks with the window at once, and grows by a 128th of each segment. That is as old as 5b3c11be. A node's least cut is 128 KiB, with many in flight.

**The fix.** A put that took half of its target shows that one of twice the size would be timely, so the cut goes to that, up to the 2 MiB with which an epoch begins. The window still bounds it.
To go back to the old size as fast as the window grows [had failed before](../overload.md). The test is `TestACutThatHasShrunkDoublesOnlyWhilePutsHaveTimeToSpare`.

## slow-sweep

In seed 6398 a lane had 3,253 packs of a few hundred bytes, and its change of owner left 256 dead. After a minute 48 were left.

We first wrote that the sweep had run without a pause. An independent reading of the trace found two of 7 and 9 s, which fit the simulator's gaps between chores. A real lane goes on at once after it has deleted something.

**The fix.** The simulator now does the same. But a real lane also rests for 15 s after each 256 packs that are all live, so a few dead ones among thousands did stay for minutes.
An owner whose sweep takes over two steps now lists just the packs after the last that was announced, which is where a change of owner leaves dead ones. That costs such a takeover 16 listings.
The test is `TestANewOwnerFindsUnannouncedPacksWithoutGoingThroughAllOthers`.

## The marks

For a while the simulator excused each exact symptom, and gave such a seed as long again. Both excuses are gone.
