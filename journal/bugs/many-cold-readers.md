# Every node read a cold lane at once

**How it showed.** `make chaos-fresh` had [a member take 14 s to rejoin](slow-start-without-deletes.md), against a limit of 10.

**The cause.** The successor, each rescuer and every node's replica all read the same thousands of slots, and left each other no processor.

**The fix** is from [the work that was set aside](../set-aside.md). Readers take turns, and the others borrow what the first has read. [The design](../one-cold-reader.md) has the options and figures. That run was not repeated on this tree.

**The test.** Without it `TestOneNodeReadsAColdLane` counts 25,285 gets of 3,000 slots.

**The cost.** A new question between peers, which an older node does not answer, and so counts as not reading. No lane with a recent checkpoint asks it.
