# L14: a former owner that woke vouched for its members' replicas

**How it showed.** Seed 501222 of the simulator, on 5a71fb2, as a stale replica. A node woke three epochs after it had lost its lane, and fed a node that had just started.
That one took its replica for current, though it lacked events that had been acknowledged over a second before.

**The cause.** After a pause an owner's own "nothing more" waits for a confirmation of the lane. Its echoes did not, and a member says the same on their word.

**The fix.** Until the lane is confirmed, an echo says that a put has been undecided for an hour, so it vouches for nothing. The feed asks for that confirmation. Messages keep their format.

**The test.** `TestAnOwnerThatWakesVouchesToItsMembersOnlyIfItStillOwnsTheLane`. In the simulator an owner that woke after it was replaced now vouches for nothing, and that seed passes.
It leaves out the confirmation of an owner that has kept its lane, which would deal a third of its seeds anew ([the review](review-of-woken-feeds-and-small-nodes.md)).

**The cost.** A node that has been paused makes one more trip to the store for each feed, after the pause and on each lane that it takes later. Its members serve events meanwhile, but must look at the store to say that there are no more.

**A member that was suspended.** An independent review found that a replica's age went by the monotonic clock, which stands still while a machine is suspended. So for up to 600 ms after it woke, a member said that there was nothing more, as of before.
The replicas' clock now leaps 1.6 s at each pause that either clock shows (`TestAMemberThatWasSuspendedLooksAgainBeforeItSaysThatThereIsNothingMore`). The cost: if the wall clock is stepped ahead by over a second, a member's readers may have to retry once.
