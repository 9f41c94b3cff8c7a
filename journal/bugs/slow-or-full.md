# A slow node keeps its work among full neighbours (open)

**Found by** reading docs/guarantees.md, which had it as a caveat of the promise that a slow node gives up its work.

**Cause.** A node that is late cannot tell alone whether it is ill or has too much to do. It yields only if half its neighbours show that they can move twice its bytes, and a neighbour that is full shows 4 MB/s at most.

**Tried.** The earlier rule let a late node yield without witnesses, and overloaded nodes then handed their backlogs to each other. [Ill, or only full](../fitness.md) has each variant and its figures. No new attempt was made.

**Test.** `TestASlowNodeGivesUpItsWorkThoughItsNeighboursAreFull` is expected to fail.
