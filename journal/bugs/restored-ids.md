# A restored cluster gave out producer ids and epochs again

**Found by** an independent test of restores, with a client from after the copy left running.

**How it showed.** A new idempotent producer got the old one's id, and died at its first event. A new transactional one got the old one's epoch, and the old one committed its unfinished transaction.

**Cause.** The copy goes on from its newest block of ids, and from each transactional id's record, just as the original did.

**Fix, for ids.** A block's number is now at least the store's time since 2026, in tenths of a second. Hundreds of nodes that start together can run some minutes ahead of that, but a restore then seldom hits the very same block.

**Test.** `TestARestoredClusterGivesOutNoIDThatTheOriginalHasGivenSince`.

**Cost.** Ids have 14 digits, which is about four more bytes for each batch in a segment's header. They stay below 2^53 for four centuries.

## What is left

Epochs are open as `restored-epochs`, with no attempt yet. A coordinator cannot tell a restore from a takeover. It could give a fresh producer id at each start of a producer,
but must then still answer every older id with PRODUCER_FENCED, since clients recover from any other error, and so fence their replacement.
