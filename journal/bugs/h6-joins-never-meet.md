# H6: a classic rebalance never ends while coordinators freeze in turn

**The livelock of joins is fixed.** What is left is open, and keeps the name `joins-never-meet`.

**How it showed.** In a full run of CI, `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging` ran out of its four minutes with Java's classic protocol, under a pause every 20 s.
The dead member was removed in time. The two live ones then read nothing for three minutes.

**The cause,** by the members' logs. The leader took 13 s to assign, apparently waiting for Metadata at the frozen node, so the next coordinator froze with their SyncGroups. One member timed out there and joined at the successor, 3 s before the other was released by the node's waking.
By then the successor was frozen in its turn, with that join in it. From then on one member always waited at the frozen node, with its join or its search for the coordinator. So no living coordinator ever had both joins.
A JoinGroup has no timeout that ends within a pause, and a successor does not know who has joined: that is not in the chain.

**The fix.** That a member's join is waiting is stored with its deadlines, from write version 2. A successor counts that join once the member has been silent for 4 s, and if some other member's join is here.

- The leader is a member that is here, so it can assign at once. The one that is away gets its generation and its assignment when it joins again, as one does that has missed its answer.
- Until then its heartbeats and commits get REBALANCE_IN_PROGRESS, since ILLEGAL_GENERATION would make a cooperative member drop its partitions. Its offsets in a transaction are fenced. Its session and its rebalance timeout run.
- A join counts for one generation. An assignor may disregard what a member of an older one says that it owns.
- The 4 s leave a kill as it was: members come straight to the successor, and the leader stays.

**The tests** are in `internal/coordinator/group/classic_elsewhere_test.go`. `TestARebalanceEndsThoughNoOwnerHasAllItsJoins` is the case above. With stock Java, the members' logs showed that same case in several runs, and the generation formed 4 s after the second member had joined.

**The cost.** A few bytes in a record that the member is already charged for. It is written with the other deadlines, so a rebalance of under a second mostly writes none. A member that dies just after it has joined is given partitions, as in Kafka.

**What is left.** A round is still lost if its leader's SyncGroup goes to a frozen node, since the client then joins anew. Only the leader has the assignments, so storing the others' syncs would not save it.
Nothing bounds how often that happens in a row. In 63 runs of classic Java with the fix, 39 kept the bound, and the others took 61 to 126 s. None came near the conditions below.
So the fix also shortens the worst cases of `dead-member-under-pauses`, but that is about as frequent as before: members wait at a frozen node for Metadata too.

**The expected failure.** The test used to wait for all of its time. It still does, unless all of this holds at every look for 25 s, from three minutes after the death, while the pauses go on:

1. The fault is a pause, and the protocol is the classic one.
2. Two coordinators in turn describe the group as PreparingRebalance, with two of its first members and no other.
3. Neither has read anything for three turns.

Then the pauses end, every partition must be read within 15 s, and no live member may have been dropped.

An independent review called a first version weaker, since one look could have excused other livelocks. These are the conditions that it asked for.
Before the fix, in 20 runs side by side, 11 kept the bound, seven took 62 to 183 s, and two met these conditions. Both of those read again within about a second of the last pause.
A second independent review found these conditions narrow, and as strict in all else. They stay, since a run of lost rounds could meet them.

## Beside earlier builds

The join and H26's claim were first stored as two more fields, and an earlier build of write version 2 could not load such a shard. [An independent review](../reviews/stored-joins.md) put them into numbers that it accepts: see `markedVersion` in `internal/coordinator/group/watch.go`.
That build ignores the mark, and drops it when it ends the member's task, so no join is left over for a later rebalance. A claim may be left over, which at worst gives a partition back for two heartbeats. A marked deadline is up to 4 ms later.
The test is `TestAnEarlierBuildLoadsTheDeadlinesOfAnOpenJoinOrClaim`.
