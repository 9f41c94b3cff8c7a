# A node that clients could not reach stayed in the maps for over 10 s

**How it showed.** The simulator's [seed 7063](../ci.md#seed-7063) showed it, on the schedule that it had then.

**The cause.** Each client that a neighbour sent to the node started its wait for clients again.

**The fix** is from [the work that was set aside](../set-aside.md). The wait counts from the first client that sought the node in vain, and steady clients that are sent back do not renew it.

**The test.** Without it `TestClientsThatAreSentBackToANodeThatTheyCannotReachDoNotStartItsWaitAgain` takes 11 s, and `TestANodeThatWasSoughtInVainWaitsLessForTheNextClient` 5.5 s.

**The cost.** A sound node may be left out of the maps a little sooner, which costs its clients a hop.
