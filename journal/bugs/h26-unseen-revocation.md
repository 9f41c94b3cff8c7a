# H26: a revocation of a partition that the member never heard of

**How it showed.** In a slow spell librdkafka was given a partition and then asked for it back, and heard neither. Nobody read that partition until its rebalance timeout, five minutes by default.

**Cause.** The assignment that it did hear was the one that it had all along, so it had nothing to acknowledge. The coordinator waited for it to say that it had let go.

**Fix.** A member that is to give up a partition which it has not claimed, and says nothing for 15 s, is told again that it has the partition, which no other can have yet. Once it has settled it is told to give it up, and now acknowledges both. Silence is never taken for consent, its rebalance timeout runs on, and a member that is only slow to let go is left alone.
If its topic is gone or no longer subscribed to, one heartbeat is refused with COORDINATOR_NOT_AVAILABLE instead. The next says all that the member owns.

The first fix always refused. [An independent review](../reviews/groups.md) showed that this gave a partition two readers with no fault at all: a client that has heard of a partition does not name it until its application has taken it, and one may be busy for 15 s.

**Tests.** `TestAMemberThatMissedAPartitionAndItsRevocationIsToldOfBothAgain`, `TestAPartitionThatABusyMemberIsAboutToTakeGoesToNoOther`, `TestAMemberThatMissedAPartitionAndItsRevocationIsAskedWhatItOwns`, `TestAMemberIsNotToldAgainOfAPartitionThatNoLongerExists`, `TestAMemberThatIsOnlySlowToLetGoIsAskedNothing`.

**Cost.** That member reads the partition for a few seconds before it hands it on.

## After a takeover

A new owner did not know what a member had yet to claim, so it refused a heartbeat. And any error makes a client say what it owns, as it does after any change of coordinator.
A member whose application was about to take the partition left it out, and then held it for a heartbeat beside its next reader. Kafka does the same.

**Fix.** That a member owes a claim is stored with its deadlines, from write version 2. While it does, a heartbeat that says everything anew is not taken as consent for partitions that it has never named.
Those are given back to it, and revoked once it has named them. Its rebalance timeout bounds that.

**Tests.** `TestAPartitionThatABusyMemberIsAboutToTakeGoesToNoOtherAfterATakeover` and `TestAPartitionThatABusyMemberIsAboutToTakeIsNotFreedBeforeItsRevocation`.
A claim that was cleared lazily made `TestAPartitionMovesOnlyAfterItsHolderHasLetGo` fail: the next owner gave back what the member had let go.

**Cost.** The heartbeat that acknowledges new partitions is a write, and waits for the store. A partition that is given back reaches its next reader two heartbeats later.

## A late acknowledgement

[An independent review](../reviews/stored-joins.md) showed the same with no fault. Java begins on its next assignment as soon as it has finished one, and acknowledges that one afterwards. That acknowledgement was taken as consent for partitions which the member was just then taking.
Now no heartbeat is, whether or not it says everything anew. The test is `TestALateAcknowledgementFreesNoPartitionThatItsMemberIsTaking`. It plays the client's part.

**Cost.** A member that really did skip an assignment is given those partitions once more, and then gives them up. One that never names them keeps them until its rebalance timeout.
At first each bare heartbeat after they were given back started that time again, so such a member kept them for good. [A second review](../reviews/second-round.md) mended that: `TestAMemberThatNeverNamesAPartitionKeepsItOnlyUntilItsRebalanceTimeout`.

That left a slow application three polls to make in one rebalance timeout: to take its latest assignment, to take what was given back, and to give that up. One that polled every 120 s was fenced.
Now the time starts again, once, when a member first names what it is to give up: `TestAMemberHasItsRebalanceTimeoutToLetGoOfWhatItHasJustTaken`. So one that takes a partition late, and then hangs, holds it for up to two rebalance timeouts.
