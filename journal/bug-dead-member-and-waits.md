# A dead member's partitions waited for a survivor that was settling

**How it showed.** [A review](review-of-librdkafka-waits.md#a-second-review) found it, in no release. A librdkafka member that shows signs of asking where its partitions start hears of no change for up to 30 s after a gain.
If another member was expelled meanwhile, that one's partitions waited too, though the store was well. The promise is that the others hear at their next heartbeat.

**The fix.** An expulsion cuts each survivor's wait to 3 s after its gain, or to what the store's latency calls for just then. That end is stored, so neither a sign nor a takeover puts it off.
Nor is the survivor made to give up everything first, which would take another round. Only the end is stored, though: if the coordinator changes before it, the next may still ask for that round, which is safe for the client.

**The tests.** `TestADeadMembersPartitionsDoNotWaitForASurvivorThatIsAsking`, `TestAClassicSurvivorThatIsAskingHearsOfADeathAtItsNextHeartbeat` and `TestADeathDoesNotEndAWaitForASlowStore`.

**The cost.** A survivor that really is asking just then meets the client's defects, [`revoked-while-asking`](bug-l13-revoked-while-asking.md) and [`offset-fetch-lost`](bug-h3-librdkafka-offset-fetch.md). Both lists of tests show that.

## What is left

A classic member sends nothing while its join waits, so its session begins only when that is answered, as on Kafka. If it dies meanwhile, it stays for a session after the slowest member has joined.
Any busy member can do that, for up to its rebalance timeout. One that is settling can for up to 30 s. That is open as `dead-while-joining`: `TestAMemberThatDiesWhileItsJoinWaitsIsGoneInItsSession`.

No fix can cover it all, since a coordinator cannot tell that member from a live one until it has answered the join. It would have to leave out any member that takes 8.5 s to join, or expel any that is slow to sync after a long wait.
Ending only librdkafka's waits that soon was considered and not built: nearly every rebalance has a join waiting, so it would undo them for classic groups.
**Left to try,** for librdkafka's share only: count the time for which a join was held back against its member's first session. A live member would then have less time to sync, and could be expelled for a freeze that it survives today.
