# L6: a deletion that waited in a frozen node removed later events

**How it showed.** A node was frozen with a DeleteRecords or a DeleteTopics in its socket. The tool succeeded elsewhere, new events were acknowledged, and the node woke and deleted those.

**The cause and the fix** are in [waking.md](../waking.md), which was written before this round. The independent review's two tests pass with it.
That fix rested on noticing the pause. Now a deletion whose client has hung up changes nothing, however short the pause was: see [L7](l7-late-changes.md).

**The tests.** `TestANodeThatWakesDeletesNoEventThatCameWhileItWasFrozen`, `TestANodeThatWakesUndoesNothingInTheCatalog` and `TestNoBarrierOutlivesItsCaller`.

**The cost.** After a pause, an idle connection's first change is refused once.
