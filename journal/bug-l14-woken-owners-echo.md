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

**A stall of under a second.** Peers give an owner up after 0.4 s of silence, so a stop that is too short to count as a pause can cost it its lane. It then vouched until its next put or probe was decided, and its members could pass the 600 ms.
For 2 s after any stall of over 200 ms, echoes now wait for a confirmation too (`TestAnOwnerThatStallsForUnderASecondVouchesOnlyIfItStillOwnsTheLane`). That costs such a node one trip to the store for each feed.

## What is left

That is open as `stale-for-a-moment`. No fault run has shown it, and the simulator cannot, since it holds a replica only to what its own owner acknowledged.

- An idle owner looks for a seal once a second, and vouches in between. One that loses a peer pulses, and one that hears of a successor stops. So it must be replaced before it notices either, while a member that has not heard of the successor still reaches it.
  `TestAnOwnerThatIsReplacedUnawaresVouchesForNoReplica` shows its echo.
- A member's clock does not leap for a suspension of a second or less, which is then missing from its replicas' ages: `TestAMemberThatWasSuspendedForUnderASecondLooksAgain`.

**Left to try.** An echo could count from the last put or probe that was decided. An idle lane with members would then need about six probes a second in place of one, which changes every quiet cluster's bill.
And the replicas' clock could take in all that the wall clock gains on the monotonic one. Neither has been built.
