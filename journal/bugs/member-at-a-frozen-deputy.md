# A member that waited on a frozen deputy lost its place

**Found by** CI, which refused a commit that had passed twice. `TestConnectKeepsItsConnectorsAndOffsets/exactly-once` copied nothing from the start of the long freeze until it gave up, three minutes after the thaw.
No process's log was kept, so the cause is inferred from runs that we made afterwards.

## The cause

A Connect worker has a session of 10 s, and gives its coordinator up at the same instant. It holds its tasks back for five minutes if both of these happen:

1. Its search for a coordinator takes over 3 s, so it stops its tasks. That happens if its one other connection leads to the frozen node too.
2. It comes back under a new member id, so it takes its former self for a worker that has left.

The second needs no fault of the worker's. After a short freeze a member [stays at the node that woke](../sessions.md#staying-at-a-node-that-answers), which is by then a deputy.
If that node freezes again, the owner has heard the member before, and so drops it at its deadline. Had the owner frozen, the member would have been [kept until someone asked](../sessions.md#waiting-when-nobody-could-notice).
So our own routing made a freeze worse than it needed to be.

The test excuses the delay only after the worker has left for its own poll timeout. The work that was set aside had also excused this way to it, which [a review](../reviews/copies-and-the-one-queue.md) found weaker.
The join rightly kept the stricter check, and so brought the failure back. The entry in `test/known` still described the looser one.

## The fix

The rule for a frozen owner now covers a frozen deputy. A member remembers the link that brought its last request. If that has been silent for a second at the member's deadline, or was when it ended, the member is kept
until someone else asks about its group, for two minutes at most. To everyone else it is gone on time. Nothing new is stored or sent, since a deputy already pings five times a second.

| option | |
|---|---|
| Excuse the delay again. | It would hide a stall of five minutes that is ours. |
| Keep every member until someone asks. | Simpler, but a member that overslept by itself would not be told so, where Kafka tells it. |
| Keep every member that is served by a deputy. | The same, for most members behind a door. |
| Give such a member some seconds more, whoever asks. | It would save a worker whose mates are at living nodes. But a dead member would go later than is promised. |

**The test** is `TestAMemberThatWaitsOnAFrozenDeputyKeepsItsPlaceWhileNobodyAsks`. Two of its six stories fail without the fix, and the others show that the member still goes when it should.

**How often.** Of about 25 long freezes before the fix, three had step 1 and one had step 2. None had both, so CI's failure was not seen whole.
With the fix, we froze a node 32 times just when both the worker's connections led there. All runs passed, nine of them by way of `connect-source-cannot-start`.

**What is left.** If another member is in touch, the one at the frozen deputy is dropped at its deadline, as before. A worker still stops its tasks in step 1, and may then meet `connect-source-cannot-start`.

## The franz-go loop in the same run

Its message was cut off. It failed after 270 s, which is as long as a run that passes, so we looked at the check that comes last. One of our first 27 runs failed there.

An instance had been frozen while its TxnOffsetCommit was out. When it woke a minute later, Go reported the read's deadline before the answer that lay in the socket. The loop made a new session,
and the test allows a timeout only from the node in the long freeze. No node can prevent this one, so the test was wrong.

To allow any timeout as an instance wakes would hide a node that sat on that request. So the loop now peeks into the socket when a read times out, and says if the answer is there.
Only such a timeout is allowed, only for the instance that was frozen, and only as it wakes.

That race is seldom lost: in 96 freezes of an instance it hit two EndTxn requests, which are repeated, and no TxnOffsetCommit. [Another cause](coordinator-at-a-dead-alias.md) is about as likely, and we cannot say which of the two CI met.

Both failures took long to read because CI kept the first lines of each test, and not the last. `test/failures` now prints the message that ended a test, and `test/apps` says who is stuck when it gives up.
