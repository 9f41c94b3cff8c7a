# The greatest timestamp is not found behind an open transaction (open)

**Found by** an independent check of clients' records under load.

**How it shows.** A partition has a committed event, and a newer one in an open transaction. ListOffsets for MAX_TIMESTAMP under `read_committed` answers -1.

**Cause.** `trySeeks` finds the greatest timestamp up to the log's end, and then drops an answer that is not stable.

**Not tried yet.** End the search at the stable offset. The index's walk takes only a start, so it would have to open the pages and the chunk that an end cuts in two as well.

**Test.** `TestTheNewestCommittedTimestampIsFoundBehindAnOpenPart`, which is expected to fail.
