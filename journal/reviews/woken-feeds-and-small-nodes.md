# Review of a woken owner's feed, and of nodes that are too small

By an independent review, of [the fix for echoes](../bugs/l14-woken-owners-echo.md), [for the catalog](../bugs/catalog-on-a-smaller-node.md) and [for cuts](../bugs/m2-groups-memory.md#a-node-with-less-memory-than-the-others).

**Found and fixed.** A member whose machine had been suspended took its replica for current. Two small nodes stayed out for two large ones beyond their reach that committed nothing. Those pages have both.

**The simulator.** It knows which owners woke after they were replaced, and those vouch for nothing. A node's could never be confirmed, so the simulator vouches whenever a node might. The first 600 seeds kept their traces.
An exact copy of the node's code changed 17 seeds of 50, and was not kept. It passed 500 fresh seeds, and seed 501222. With its confirmation and without its silence, that seed failed as before.

**Read, and no fault found.** A node yields only to one with more room, so neither the largest nor one of equals ever does. A feed has one confirmation under way at most, and none once one has come.

**Not proved.** An owner whose pause was a second or less, or that is cut off, vouches until it learns that it was replaced. [A later review](last-mends.md) showed that.

**Tests changed.** `TestANodeThatIsTooSmallLoadsNoLaneWhenItIsCutOff` is stricter: it allows no loading in a minute, where it allowed a second in ten.
The new expected failure `...FromTheOnlyOther` is of a case that had no test, and still requires that the large node keep the lanes. The one for `stalled-seeds` excuses one dead pack, which must then go.
