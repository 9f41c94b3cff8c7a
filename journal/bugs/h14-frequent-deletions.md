# H14: frequent DeleteRecords stopped a lane

**How it showed.** One topic took 8 MB/s, and its events were deleted each second. Another topic's appends waited for 16 s at a time.

**The cause.** The tail keeps every segment from the oldest unpacked run on. But a pack was due by the bytes that were not deleted.
So one small run of the quiet topic let the tail fill, and appends waited until that run was 25 s old.

**The fix.** A pack is also due by what the lane keeps in the tail.

**The test.** `TestEventsThatAreDeletedBehindAnUnpackedOneDoNotFillTheTail`.

**The cost.** Such a lane writes small packs, as often as it would write full ones without the deletions.
