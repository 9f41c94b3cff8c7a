# A position of -N counted markers and gaps as events

**Found by** an independent test of the commands.

**How it showed.** After 20 transactions of one event, `topic trim --offset -10` left five events, and `consume --offset -1` printed nothing.

**Cause.** The position was the end offset less N. Each marker takes an offset, and compaction leaves offsets without events.

**Fix.** The command reads the last N offsets, and then windows of twice the length before them, until it has seen N events. It sends plain fetches, since franz-go's consumer does not say how far it has got
through offsets that yield no record. `topic trim` and `group seek` cannot know how the topic is read, so they count only committed events: that keeps and replays at least N for a reader of either kind.
`consume` counts those that it would print.

**Tests.** `TestAPositionFromTheEndCountsEvents` has committed, aborted and open transactions. `TestACountdownFindsTheLastEventsAmongAnyGaps` has random gaps.

**Cost.** Finding -N reads at least N events of each partition that has more, and so needs the right to read the topic, for `topic trim` too.
