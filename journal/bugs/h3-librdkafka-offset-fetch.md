# H3: librdkafka holds partitions and never reads them

**How it showed.** Under KIP-848, after a spell of slow store, a librdkafka member had all its partitions and read none.

**Cause.** It repeats a failed OffsetFetch only if its assignment has not changed meanwhile, and partitions often come in two steps. Otherwise those partitions stay in its list of open questions, and it asks no others. An OffsetFetch failed in two ways. We answered it with an error for the whole request. Or a heartbeat took longer than our interval of 1 s, which the client takes for its timeout, and it dropped the connection.

**Fix.** For librdkafka only:

- A failed OffsetFetch also names each partition as UNSTABLE_OFFSET_COMMIT, the one error after which the client puts a partition back in line. It keeps the offset that comes with that error, and -1 would make it start by `auto.offset.reset`. So the offset is -1000, its own constant for "ask the coordinator". A partition that really is unstable gets that offset too.
- Its heartbeats are 3.75 s apart. A request waits for the store for 3.5 s at most, so the answer comes in time. Kafka's 5 s would pass the 4 s after which a member's silence is stored, and so cost two writes a heartbeat.

We did not cut the OffsetFetch's wait short. With a store that is steadily slow, none would ever be answered.

**Tests.** `TestLibrdkafkaIsToldToAskAgainAboutEachPartitionOfAFailedOffsetFetch`, `TestLibrdkafkaWaitsLongerForAHeartbeatThanThatWaitsForTheStore`.
We also ran 24 groups whose members came and went, through five spells in which half of all store requests took 1 to 4 s. One group left a partition unread in one run before the fixes of H2, H3 and H26, and none did in two runs after.

**Cost.** A partition takes up to 7.5 s to pass between two librdkafka members, where it took 2, and such a member leaves a frozen coordinator about 3 s later. Other clients keep 1 s.

## A connection that breaks

By its source, the client also stops if its connection breaks with such an OffsetFetch unanswered, after the assignment has changed. No answer can help then, so the assignment must not change first.

**Fix.** Under KIP-848 a node leaves the assignment out of librdkafka's heartbeats while an OffsetFetch on that connection has waited for 0.5 s, and for 2 s after one was refused. To the coordinator that is a lost answer, which it repeats.
This covers a node that dies during a slow spell. The test is `TestLibrdkafkaIsToldOfNoAssignmentWhileItIsRefusedItsCommits`.

**Cost.** Partitions move to or from such a member only once it has its commits.

## No change while it settles

That left an OffsetFetch that is young, is being repeated for a transaction's sake, or is about to be repeated on a new connection, and every classic cooperative member.
A trial with librdkafka 2.16.1 showed it. A proxy cut each connection that carried an OffsetFetch, while the topic grew or a second member joined. Afterwards the member held its partitions and read none.

**Fix.** The coordinator makes no change, so none has to be hidden.

- Under KIP-848 a member that is [settling](l13-revoked-while-asking.md) gains no more partitions, just as it loses none.
- Its wait goes on for 3 s after each sign that it may be asking: its OffsetFetch is slow, refused or unstable, it acknowledges an assignment, or its heartbeat is the first on a connection. A classic cooperative member's does too.
  Under KIP-848 it also goes on until the member has taken its partitions. All that ends 30 s after the gain.
- If the signs have lasted that long and a change is due, the member is told to give up all its partitions, and then gets its share. It drops its questions with them, so that change is safe. Its application may see one "Failed to fetch committed offsets".

| the member read on | before | after |
|---|---|---|
| 15 s of cuts: a gain, a revocation, a classic cooperative revocation | in none | in all three |
| 45 s of cuts: the same three | in none | in all three |

The trial takes over a minute of real time, and was not kept. The tests are `TestAMemberGainsNoMoreUntilItHasSettled`, `TestAMemberSettlesWhileItMayBeAskingForItsCommitsButNotForEver`, `TestOnlyACooperativeMemberHearsOfNoRebalanceWhileItAsksForItsCommits`,
`TestLibrdkafkasAssignmentDoesNotChangeJustAsItMayRepeatItsOffsetFetchOnANewConnection`, `TestAMemberThatOutasksItsWaitGivesUpEverythingBeforeItGains` and `TestACooperativeMemberThatOutasksItsWaitGivesUpEverythingForARound`.

**Cost.** A gain that closely follows another comes a heartbeat later, which is 3.75 s, and later still while the store is slow. A member that reconnects, meets a transaction or does not poll can put a rebalance off for up to 30 s after it has gained partitions.
One whose connections keep breaking for longer gives up all its partitions for a round, whether or not it was asking. Heartbeats that nodes pass on have two new fields, which earlier builds ignore.

## What is left

That is open as `offset-fetch-lost`. A change that was made while the member showed no sign can reach it when it has begun to ask, as when the answer was lost and is repeated on a new connection.
`TestLibrdkafkaIsToldOfNoAssignmentBeforeItHasRepeatedItsOffsetFetchOnANewConnection` shows that. A member shows no sign while it holds its OffsetFetch back, or once its application has gone 30 s without polling.
A classic member may also join of its own accord, and another member's expulsion [cuts the wait short](dead-member-and-waits.md). If the connection then breaks before the answer, the client stops.

No wait closes that gap. An application that brings its own offsets never sends the request, and its heartbeats are those of one whose request is yet to come.

**Tried, and failed:**

- Leaving the assignment out of the first heartbeat on every connection. The test above then passes, but a member that keeps reconnecting is never told, and its group waits for it:
  `TestLibrdkafkaIsToldOfAChangeThoughEachHeartbeatComesOnANewConnection` failed.
- The same, but not twice in a row for one member at one node. Both tests then pass, and with a coordinator killed every 7 or 20 s a dead member's partitions were still read again in 49 to 50 s, in four runs of four.
  But a survivor that reconnects just after an expulsion hears of it 3.75 s later, and [the promise](../../docs/guarantees.md) is its next heartbeat, however often the coordinator changes. That takes one fault, and this bug takes two, so it was not kept. It was not tried against the bug with the real client.
- Mending a client that has stopped, by revoking all its partitions afterwards. In the trial that worked if a gain had stopped it. If a revocation had, it still read nothing under either protocol: by its source it is waiting for that revocation to end.
  A node cannot tell which clients have stopped either, so it revokes everything only in the case above, and before the client stops.

**No fix is left to try** that keeps that promise, short of the coordinator telling the node which changes follow an expulsion.
