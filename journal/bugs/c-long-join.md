# franz-go gave up a join that had waited for over a session

**How it showed.** A run of `make chaos-fresh` with seed 406335322 broke "churn drops no live member" for both survivors of a group whose session is 15 s.

| at | |
|--:|---|
| 77.0 s | One of three members dies. |
| 78.7 s | Another gives up its session (`refused-at-an-alias`) and joins again. That rebalance waits for the dead one. |
| 91.8 s | The coordinator freezes. Two before it have been stopped, and both members have followed each time. |
| 94.1 s | It wakes and answers NOT_COORDINATOR. Both give up, with no lookup. |
| 94.5 s | Both have joined again with the same ids, and the dead member has gone. |

**The cause.** franz-go retries a JoinGroup only until one session has passed since it first sent it. After that any error is final. The history has no joins, so their times are inferred from the lookups and the absence of a SyncGroup.

**Why no server can fix all of it.** A rebalance must wait out a dead member's session, and somewhat longer if coordinators change, so a join that came just after the death is that old. If the coordinator is killed then, the client gives up without asking any node.
A node that wakes might pass such a join on instead of refusing it. That was not tried, since requests from before a pause must change nothing. This is open as `long-join`.

**What a fault run expects.** Only the case above: the error is NOT_COORDINATOR within 0.75 s of a node's waking, an open bug began the rebalance at least a session before, the member has sent no SyncGroup since,
and the dead member is still within its session and 8.5 s. The same with a kill or a stop in place of the freeze has not been seen, and would still fail a run. No limit, load or seed has changed.

**The tests.** `TestOnlyAJoinThatHasOutlastedItsSessionBehindADeadMemberMayBeGivenUp` has that run's history and its near misses. Only the fault runs can show the bug itself, and they seldom do.

**The cost.** None, since nodes are as they were.

An independent review found that the diagnosis holds, in franz-go's source and in the run's history, but that the first check was weaker than its one symptom: it also excused a member that was still retrying, one that was slow to come back, and a rebalance that began before the death.
Now the open bug must follow the death, the member must have made no lookup since the freeze began, and it must promptly send a SyncGroup to another node; so narrowed, the check is as strict as this history allows.
The history has no joins, so a join's age, and that the woken node was the one that refused it, are still inferred.

## The same with a SyncGroup

A run of `make chaos-all-features` broke that promise again. A member died at 112.92 s, as a round of joins ended. Both survivors sent SyncGroup at 112.96 s, and again to each new coordinator, so we infer that the dead one was their leader.
At 127.92 s their coordinator got SIGTERM. It answered NOT_COORDINATOR at 128.03 s, a session and 70 ms after their first try, and both gave up.

No fix was tried. A stopping node might pass such a request on, but it has only 2 s. The run now expects this case too, and `TestOnlyASyncThatHasOutlastedItsSessionBehindADeadMemberMayBeGivenUp` has its near misses.
An independent reading found that too wide, so it now takes neither a killed node nor a single try.
It also took tries of separate rounds for one old request. The history now has JoinGroups, and a member that has sent both requests within its session, less 0.75 s for a back-off, is not excused.
The bug cannot give such a history, so that fails no run by chance. That the dead member was the leader is still inferred. The member may take up to 8.5 s to come back, since the next fault can delay it.

## The fix for joins

`make chaos-all-features` failed on this bug a third time, in one of nine short runs. The rebalance had begun 0.6 s before the death, and one member was refused at a takeover, so the check named neither.
All four fault runs of CI have that episode, and a kill at its start often begins a rebalance. "No server can fix all of it" was a wrong guess: franz-go's limit is for one request, and it makes a new one when it is offered a member id.

So while a rebalance waits for a member that has been silent for 4 s, franz-go's waiting joins get MEMBER_ID_REQUIRED with their own ids, ten times in a session. Nothing is written for that.

| option | |
|---|---|
| Name more shapes in the check. | Users would still get the error. |
| Pass a refused join on to the next owner. | That does nothing for a kill. |
| Offer every client its id. | By our reading KafkaJS takes one offer, and fails at the second. |
| Renew joins in every rebalance, or each by its own timer. | A round needs all members at once, so in a large group one would always be away. |
| The same for SyncGroup, by REBALANCE_IN_PROGRESS. | franz-go would join with a new generation in its subscription, and so begin another rebalance. A leader that is only slow to assign might never finish. |

**The tests.** `TestFranzGoKeepsJoiningThoughItsCoordinatorFailsAfterASessionBehindADeadMember` has real clients in virtual time. With ten seeds it failed in 20 cases of 20 before, and in none after.
Its first version then failed 2 of 60 unseeded runs for another reason: with the stock back-off, all four of a member's lookups went to the two dead nodes. Its clients now retry every 100 ms, and 200 runs passed.

**The cost** is a request from each waiting member every 4.5 s, and one more workaround. Their cap should only fall, and it rose from 82 to 83 for this: we found none to remove, and this was our likeliest way to fail CI by chance.

**What is left** of `long-join`: a SyncGroup behind a dead leader, a coordinator of an earlier build, and a join that no coordinator has held for a whole session. The check is as it was.
