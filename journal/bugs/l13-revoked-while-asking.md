# L13: librdkafka fetched a partition that it had given up

**How it showed.** With the store at 1 to 1.5 s, a classic member of a group with 512 partitions was still asking where they start when half were revoked.
It went on fetching 192 of them. If such a partition comes back to it, a commit can go from 7 to 1.

**The cause** is [the client's](../librdkafka-deadlock.md#a-partition-that-it-fetches-after-giving-it-up). The workaround held back a revocation for a fixed 3 s, and the answers took longer.

**The fix.** The wait follows the store: four trips, and two more for each 64 partitions, at the slowest latency that the coordinator has seen when the member has called since.
It is 3 s at least. It is at most 30 s, or half of the member's rebalance timeout, so that no member is expelled for it.

**The tests.** `TestAMemberSettlesForLongerWhileTheStoreIsSlow` and `TestAClassicMemberHearsOfARebalanceInTimeHoweverSlowTheStoreIs`.

The independent review's test became void, because the first member now reads and commits everything before it gives any partition up. With that member's
automatic commits turned off, it failed before the change and passed after it.

**The cost.** While the store is slow, a rebalance that closely follows another takes up to 30 s longer in a group with librdkafka members.

## Through a takeover

A new coordinator knew nothing of the wait, and revoked at once. That is just when a member is slow, since it must find that coordinator before it can ask for its commits.

The end of the longest wait is now stored, before the member is answered and for as long as it is settling. A new coordinator begins the wait again when it first hears the member, but never goes past that end.
So takeovers cannot put a rebalance off for good, and they do not delay a member that had settled. The time takes the place of the task's deadline in the member's record, as one too far off ever to come, so earlier builds of write version 2 load it.

**The tests.** `TestAMemberThatIsStillSettlingKeepsItsPartitionsThroughATakeover`, `TestTakeoversCannotKeepAClassicMemberSettling` and `TestATakeoverDoesNotDelayAMemberThatHasSettled`.

**The cost.** After a librdkafka member gains partitions, its shard writes a small record each second until it has settled. A takeover in that time adds 3 s to a rebalance.
An earlier build that takes the shard over just then may go on writing each second, until the group's next rebalance or a takeover by this build.

An independent review found that the stored wait could outlast the start of a revocation under KIP-848, by a second, or come back when the store turned slow. An earlier build that took over then would never have
expelled a member that did not let go. A revocation now ends the wait in the same write: `TestAnEarlierBuildDoesNotWaitForEverForARevocationThatFollowsAWait`.

Another independent review tried to break that change, before those below were made, and found no defect. In 1,500 seeded runs three members lost replies, sent bare heartbeats and left, while coordinators changed and the store turned slow.
A member that was revoking always had a deadline, and never a stored wait. Without the change, 51 runs had both a revocation and a stored wait.
A classic member's wait is still stored in place of its time to join. By its source, an earlier build ends that rebalance all the same, at the group's own deadline.

Two takeovers still ended the wait, and no longer do:

- **A member that is being told again** of partitions that it had missed has a revocation's deadline in its record, which takeovers must not renew, and a session's too. So its wait is in its other record, with its epochs.
  Earlier builds refuse more fields, but read only the low 32 bits of an epoch. The end of the wait is in the bits above, rounded up to seconds. An earlier build ignores it, and drops it when it hears the member.
  That costs up to five bytes, and no new write version. The wait was first stored in place of the session, and [two reviews](../reviews/librdkafka-waits.md) found that this kept a dead member.
  The tests are `TestAMemberThatIsToldAgainKeepsItsPartitionsThroughATakeover`, `TestAMemberThatIsToldAgainKeepsItsPartitionsThroughTakeoversThatItMisses`, `TestTakeoversCannotKeepAMemberThatIsToldAgainSettling`,
  `TestTakeoversCannotKeepAMemberThatIsToldAgainFromBeingExpelled` and `TestADeadMemberThatWasToldAgainIsGoneInItsSession`.
- **Write version 1** stores no deadlines, so there a new coordinator has every librdkafka member settle from its first heartbeat. Each takeover adds 3 s to a rebalance, with no bound on their sum, just as each starts sessions afresh at that version.
  The tests are "a settling member keeps its partitions through a takeover before the raise" (a test since deleted) and "a classic member settles after a takeover before the raise" (a test since deleted).

## Slow at another node

The coordinator's own latency says nothing of a node whose path to the store is slow, or which has no owner for the partition.

Such a node now reports each second which librdkafka clients it has kept waiting for an offset for 0.5 s, or has just refused one. A question names no group, so the report goes to every shard, as a deputy's request,
and names a client by its address and `client.id`. A member that is reported settles for 3 s more, but never past the end of its longest wait.

A member's wait also goes on while it has yet to take its partitions, since it asks nothing until its application polls, and a member that joins again under KIP-848 settles again. See [H3](h3-librdkafka-offset-fetch.md#no-change-while-it-settles).

**The tests.** `TestLibrdkafkaKeepsItsPartitionsWhileSomeNodeKeepsItWaitingForAnOffset` and `TestAMemberSettlesWhileSomeNodeReportsItsClientButNotForEver`.

**The cost.** While a node has such clients it sends 64 small requests a second, which touch no store. They are of a new kind, which earlier builds refuse and nobody repeats.
A program that keeps asking for watermarks at a slow node can put off a rebalance for up to 30 s, for a member with its address and `client.id` that has just gained partitions.

## What is left

Answers that take over 30 s still expose the client's defect, and so do questions that the coordinator does not hear of. Those wait in the network, or at a node that is frozen, is cut off, sees the client at another address,
or has too many lots of them that are each under 0.5 s. Before `driftlog upgrade` nodes pass no requests on, so none reports to another. An earlier build neither reports nor heeds a report.
Another member's expulsion [cuts the wait short](dead-member-and-waits.md).
That is open as `revoked-while-asking`. `TestAMemberKeepsItsPartitionsForAsLongAsItsAnswersTake` and `TestAMemberKeepsItsPartitionsWhileItsQuestionWaitsWhereNobodyReportsIt` show it.

**No complete fix is possible.** The client's question may be in the network or at a frozen node, where no living node sees it, and any answer to it, or none, starts the partition again.
Only a fetch shows that it has its answer, and a consumer that has paused the partition never sends one. So a coordinator cannot tell a member that is still asking from one that has paused.
If it waits for the fetch, the second holds up its group for good. If it stops waiting at any time, the first can be slower than that.

**Proposed, and not built:** to refuse a commit that moves back a partition which its member is not assigned. In [the runs below](#on-apache-kafka) the commit goes back only after the partition has been assigned to that member again, so the rule would not fire.
Refusing it then too would also refuse a member that seeks back on purpose. That has not been tried with real clients.

**Built instead:** a rule for the members that the coordinator knows it has failed. If it revokes partitions when the 30 s are up, or after an expulsion, while the signs or the store's latency called for a longer wait, that member may from then on move back only its own commits.
Any other offset below the group's gets OFFSET_OUT_OF_RANGE, in a transaction too. The tests are `TestAMemberThatWasRevokedWhileAskingMovesBackOnlyItsOwnCommits` and `TestAClassicMemberWhoseWaitAnExpulsionCutShortMovesNoCommitBack`. It was not run with the real client, whose race needs a shared core.
The cost falls on such a member if it seeks back on purpose: its commits fail until it has caught up, or has been restarted.

An independent review found that an expulsion also marked a member whose whole wait had been granted, up to 30 s before. That is mended, and the second test has the case.

It leaves three things. The application is still given the stray events. A new coordinator has forgotten the member's past. And a question that nobody reports marks no member:
to mark all that lose a partition before committing in it would take in the first member of nearly every new group, and refuse its seeks with no fault.

All other proposals have been made. Other limits than 0.5 s, 3 s and 30 s would only trade a narrower gap for slower rebalances.

## On Apache Kafka

A bug that repeats data may stay open only if the same client does it on Kafka too. It does, under all three protocols.

The run had one broker of Apache Kafka 4.4.0, and librdkafka 2.16.0 through confluent-kafka, with stock heartbeats and `auto.offset.reset=earliest`. The broker advertised a proxy
that could hold one client's ListOffsets, as in `TestLibrdkafkaFetchesNoPartitionThatItHasGivenUp`. Each partition had seven events. Each trial went like this:

1. Member A joins a new group, and asks where its partitions start. The proxy holds that question.
2. Member B joins. Once each has half of the partitions, the proxy lets the question go. Both read for 4 s.
3. B closes. Its commits are all at 7.
4. A polls for up to 10 s, until it is given an event of a partition that B had. Then it closes.

In the controls nothing was held, and B joined 2 s after the question.

| | eager | cooperative | KIP-848 | controls |
|---|--:|--:|--:|--:|
| 64 partitions, `debug=topic`: after step 2, A's log has all 32 that it gave up in fetch state `active` | 5 of 5 | 5 of 5 | 5 of 5 | 0 of 3 |
| the same runs: a commit went back | 0 of 5 | 0 of 5 | 0 of 5 | 0 of 3 |
| 256 partitions, no log, all clients on one core: A was given offset 0 again, and **the commit went from 7 to 1** | 4 of 5 | 3 of 5 | 1 of 5 | 0 of 3 |

The first set-up showed the stray fetcher but not its harm. That needs the application's thread to run between two steps of the client's own, which a shared core makes likely.
Kafka revokes without any wait, so the only difference is that its answers are seldom slow.
