# A commit that a deputy had held replaced a later one

**Found by** reading [the design of deputies](../deputies.md), which lists it as left over.

**How it showed.** A deputy holds a commit for up to 2.5 s while it has no owner. If the client's path goes dark, the client gives up and commits again through another node, and the held commit lands behind that.
It was reproduced at the coordinator, with the two requests in that order, and not with real processes.

**The cause.** The coordinator took commits in the order in which they reached it.

**The fix.** A commit now carries its connection, and the time at which its node read it, in the fields that a transaction's offsets already use. The coordinator remembers those for each partition, for 7 s at least.
It refuses a commit with COORDINATOR_LOAD_IN_PROGRESS if another connection's came over 50 ms later and has been taken. A client that is still there sends it again.

| considered | why not |
|---|---|
| Refuse every commit that has been held. | Each takeover would show as an error to every client that commits. |
| Refuse a held commit that goes back. | One that goes forward, behind a seek back, skips events. |

**What is left.** A commit that is delayed in the network looks new, as on Kafka, so the guarantee keeps its condition. A new coordinator has forgotten the last one's commits, and a deputy of an earlier build sends no time.

**The cost.** A write to a map for each partition of a commit, and about 100 bytes for each that was lately committed.

**The test.** `TestACommitThatWasHeldDoesNotReplaceOneThatCameLater`.
