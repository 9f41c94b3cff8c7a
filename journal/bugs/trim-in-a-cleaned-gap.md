# A group that stood at a marker which had been cleaned away was reset by a trim

**Found by** an independent test of the core, with stock librdkafka and no fault.

**How it showed.** In a transactional `compact,delete` topic, a group's commit stood at a marker. A pass dropped the marker, and an operator trimmed to the group's next event. The group was out of range, and skipped five events.

**The cause.** A cleaned batch covers the offsets of what was dropped around its events. The search for [a trim's gap](commit-at-a-deleted-marker.md) went by batches' bounds, and so took that marker's offset for an event.

**The fix.** In a batch that has fewer events than offsets, the search looks for the last event before the new start. An event that compaction has dropped is in the gap too, since the reader would not have got it anyway.

**The test** is `TestAReaderAtAMarkerThatWasCleanedAwayAndDeletedIsNotOutOfRange`.

**The cost.** Such a trim decompresses the cleaned batches of one chunk.
