# Cleaning large events took a node past its memory

**How it showed.** In an independent test of real processes, events of 48 MiB in zstd batches of a few kB took a node of 256 MiB to 276, in two runs of three.

**The cause.** A pass held each record twice, outside its room: as it was read, and in the batch that was being gathered.

**The fix.** It holds the first 2 MiB of a record. If the record survives and its batch cannot be copied, the rest is decompressed again, straight into the codec.
Streaming it at the first reading would have met a bad end only after half of it had been written.

**The tests.** `TestALargeEventIsGatheredWithoutBeingHeld` and `TestLargeEventsReadAsTheyDid`.

**The cost.** Such a batch is decompressed once more for each large survivor. A record whose key is over 2 MiB is still held, once.

## A survivor that only a wide window compresses

An independent test of limits took a node of 128 MiB to 138, with an event of two equal random blocks of 9 MB. The pass first compressed it at the usual level, kept and copied all 18 MB of that, and then tried the hardest.
The first try now keeps no more than the batch may have. The same case peaked at 117 MiB, in one run. `TestASurvivorIsNotHeldAtALevelThatLeavesItTooLarge` allocates 71 MiB, and 348 without the change.
The decoder's and the encoder's windows are still not charged to the pass.
