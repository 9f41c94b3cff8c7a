# Segments that were set aside are read slowly, and uncharged

**This bug is open, as `set-aside-reads`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, readers waited 56 s on a store that was well again, and a node of 256 MiB reached 770. Our test shows only the time.

**The cause,** by reading. `loadChunks` follows stand-ins one by one and keeps every segment, and `costOf` charges only a stand-in's own bytes.

**Left to try.** Charge the segments, and read them side by side.

**The test.** `TestSegmentsThatWereSetAsideAreReadPromptly` is expected to fail.
