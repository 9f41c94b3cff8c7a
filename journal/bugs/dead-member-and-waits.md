# A dead member's partitions waited for a survivor that was settling

**How it showed.** [A review](../reviews/librdkafka-waits.md#a-second-review) found it, in no release. A librdkafka member that shows signs of asking where its partitions start hears of no change for up to 30 s after a gain.
If another member was expelled meanwhile, that one's partitions waited too, though the store was well. The promise is that the others hear at their next heartbeat.

**The fix.** An expulsion cuts each survivor's wait to 3 s after its gain, or to what the store's latency calls for just then. That end is stored, so neither a sign nor a takeover puts it off.
Nor is the survivor made to give up everything first, which would take another round. Only the end is stored, though: if the coordinator changes before it, the next may still ask for that round, which is safe for the client.

**The tests.** `TestADeadMembersPartitionsDoNotWaitForASurvivorThatIsAsking`, `TestAClassicSurvivorThatIsAskingHearsOfADeathAtItsNextHeartbeat` and `TestADeathDoesNotEndAWaitForASlowStore`.

**The cost.** A survivor that really is asking just then meets the client's defects, [`revoked-while-asking`](l13-revoked-while-asking.md) and [`offset-fetch-lost`](h3-librdkafka-offset-fetch.md). Both lists of tests show that.

## What is left

A classic member sends nothing while its join waits, so its session begins only when that is answered, as on Kafka. If it dies meanwhile, it stays for a session after the slowest member has joined.
Any busy member can do that, for up to its rebalance timeout. One that is settling can for up to 30 s. That is open as `dead-while-joining`: `TestAMemberThatDiesWhileItsJoinWaitsIsGoneInItsSession`.

No fix can cover it all, since a coordinator cannot tell that member from a live one until it has answered the join. It would have to leave out any member that takes 8.5 s to join, or expel any that is slow to sync after a long wait.
Ending only librdkafka's waits that soon was considered and not built: nearly every rebalance has a join waiting, so it would undo them for classic groups.

**Tried,** for librdkafka's share only: to count the time for which a join was held back, beyond 8 s, against its member's first session. The dead member then went in time. But a live one that paused for less than its session,
just as its join was answered, was expelled. We did not keep it, and `TestAMemberWhoseJoinWasHeldHasAWholeSessionToSync` has that case.
No other amount would do. With a stock session and a join that is held for 30 s, a member that died as it joined must go at 53.5 s. One that is paused from 29 s to 60 s has sent exactly the same by then.

**Left to try:** start the session when a waiting join's connection ends. That would cover a process that is killed, but no freeze, cut or lost machine.
A deputy would have to tell the owner, and say which join it means, since the member may have joined again elsewhere meanwhile. That is a new request between nodes, and was not built.
