# Segments that were set aside are read slowly, and uncharged

**How it showed.** In an independent test of real processes, readers waited 56 s on a store that was well again, and a node of 256 MiB reached 770. Our test shows only the time.

**The cause.** `loadChunks` follows stand-ins one by one and keeps every segment, and `costOf` charges only a stand-in's own bytes.

**The fix.** Up to 32 segments are read side by side, once for all blocks that wait for each, and none is kept. Their sizes are not known, so each get has a range, and is repeated if that was too short.
A block is charged when its size is known. If it does not fit, it is planned again with that size. A pass no longer keeps segments either.

Putting the sizes in the pack's head would have done nothing for packs that exist.

**The tests.** `TestSegmentsThatWereSetAsideAreReadPromptly`, and for the memory `TestEveryConsumerThatAdvancesGetsItsEventsInOrderAndWithinTheMemoryWhateverOthersDo`. That caught a first version, which evicted nothing when a block grew.

**The cost.** Segments on their way take up to a quarter of the reader's memory on top.
