# Events seemed to expire early on a machine that was suspended

**Found** by two runs of CI, in which both fault runs broke "nothing expires early" at the same moment. The wall clock had just stepped ahead of the monotonic one, by 8.4 and by 11 s.

**Cause.** The checker was wrong. The promise goes by the store's clock, and the events were past their 10 s by that, and in truth. The history goes by the monotonic clock, which stands still while a virtual machine is suspended.
We saw such steps of 6 to 47 s again while working on this. To stop all processes with a signal does not show it, since both clocks then run on.

**Fix.** The recorder notes each step, and the checker adds to an event's age those that came after it was sent.
`TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging` had the opposite fault: it timed nodes by its drivers' wall clocks, and so counted time in which no node ran.

**Tests.** `TestWhatIsAllowedIsNotAViolation` has an event that ages in a suspension. `TestEachViolationIsCaught` has two that still expire early.

**Left.** Once the steps add up to a minute, nodes doubt the store's clock and expire nothing for an hour, as they are meant to. A test of retention that spans that fails, and its nodes log that the store's Date "has jumped".
