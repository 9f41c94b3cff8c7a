# Review: the longer waits for librdkafka members

An independent review of the last changes for [L13](../bugs/l13-revoked-while-asking.md), [H3](../bugs/h3-librdkafka-offset-fetch.md) and [H29](../bugs/h29-growth-in-rebalance.md).

**Found and fixed.** A member that was being told again had its wait stored in place of its session. If it died then, each takeover in the next 30 s began its session afresh, so it outlived its session and 8.5 s.
Its session is now stored as any other's is, and the wait only while it is in touch: `TestTakeoversCannotKeepADeadMemberThatWasToldAgain`. That gave back a case of `revoked-while-asking`, which has since been [fixed](../bugs/l13-revoked-while-asking.md#through-a-takeover).

**Read, and nothing found.**

- Every new wait ends 30 s after the member's last gain, and none puts off the expulsion of a dead member. Its partitions can wait that long for a survivor that shows signs of asking: see the second review.
- At write version 1 a rebalance stands still only if no owner lasts from one heartbeat of a member to its next.
- A member loses all its partitions only if a change is due, and once for each gain.
- A report has at most 1,024 clients, is sent once a second however many questions there are, and is dropped after that second. It only lengthens waits that a gain began.
  An earlier build refuses it, and that fails no other request, since no client's connection is its origin. It takes the peer port's usual path.

**Costs that were not measured.** A report that is out at a frozen owner can hold the reporting node's next request for that shard for up to 1 s, as any passed request can.
With a `max.poll.interval.ms` under 22 s, one late sign can count as asking all through the wait, and cost a needless round.

**Changed tests.** All are as strict.

- Two expected failures became plain tests that also check when the wait ends.
- `TestLibrdkafkaIsMendedWhateverBecomesOfItsCoordinatorAndItsShare` has its takeover after the join. That is what is left of the bug, and the earlier order is now a plain test, with and without growth.
- `cooperator.round` takes an empty assignment, but its callers compare what it returns. The list of passed fields only grew.
- `TestAMemberKeepsItsPartitionsWhileItsQuestionWaitsWhereNobodyReportsIt` excuses one result, 3 partitions of 6.

## A second review

An independent review then tried to break the mend above.

**It held between nodes of this build.** With takeovers every 1 to 20 s, a dead member that had been told again was gone within its session and 8.5 s: `TestADeadMemberThatWasToldAgainIsGoneInItsSession`.

**It did not hold beside an earlier build.** For the first 4 s of a silence the wait still stood in the session's place, and an earlier build that took over then read it as a session of 73 years.
A dead member stayed until its rebalance timeout. The wait is now in another record, and the session is stored as any other's: `TestAnEarlierBuildEndsTheSessionOfAMemberThatIsToldAgain`.

**The new sentence in docs/guarantees.md weakened a promise.** It let librdkafka's survivors hear of a death up to 30 s after their last assignment. That was [a new bug](../bugs/dead-member-and-waits.md), which is fixed, and the sentence is as it was.

## A third review

An independent review tried to break the stored wait, the cut at an expulsion, and the stored bit for growth. It changed no code.

- **The wait in the epoch's high bits.** Release 0.1 and both later builds read any 64-bit number there and keep the low 32 bits, so no epoch changes. They accept version 0 for any record. This was read in their sources.
- **The bit.** In 3,000 random histories of growth, takeovers and lost answers to a sync, a member that was then left alone had at most one more round.
- **The cut** is not stored, only its end. A survivor that gained just before an expulsion, and then met a new coordinator, gave up everything for one heartbeat before it got its new share. That is safe, and is now among the fix's notes.
- **`dead-while-joining`** stays open. A shard is not told when a waiting join's connection closes. Ending the wait when a joiner's session has passed does nothing for a stock session, which is longer than the wait.
- The upgrade tests, the dead member's test with real clients, and librdkafka's group tests passed.

**Changed tests.** Both are as strict. One expected failure became a plain test with a second case. In the other the growth now follows the join, and its former order is a plain test at both write versions.
