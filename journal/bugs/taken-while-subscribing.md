# Two members held a partition after one had changed its subscription (open)

**Found by** an independent test of the core, as a lead, with Java near a takeover.

**How it shows.** The random orders of group/consumer_orders_test.go have two holders within 1,000 seeds, if a client may subscribe while it is taking an assignment.

**The cause.** After an error a client says what it owns, and leaves out what it is about to take. The coordinator allows for that, but not for a topic that the member has dropped (`mayYetClaim`). So it gives those partitions to another.

**An attempt failed.** We kept such partitions until the member had claimed them. The random orders still had two holders, which we did not trace.
And a client that had not begun on them never claims them, so they then had no reader: `TestAMemberIsNotMadeToClaimATopicThatItHasStoppedReading` failed. Both clients send the same heartbeat.

**Left to try:** revoke them, and free them only at a later heartbeat that is an acknowledgement, or after 15 s. That would leave an application that polls less often. It needs trials with all three clients of KIP-848.

**The test.** `TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnew` is expected to fail.
