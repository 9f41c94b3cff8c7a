# A franz-go member gave up after one death

**How it showed.** One of two runs of `make chaos` with seed 3001 failed: a classic franz-go member gave up its session with "connection refused", and its group rebalanced.

| at | |
|--:|---|
| 410.90 s | node-24 freezes. The others drop it at 411.3 s. |
| 414.84 s | The store serves no reads, so no lane can be taken over. |
| 414.96 s | node-22 is dead. The member's commit gets no answer, and nor does any later one until node-22's lane is taken. |
| 415.73 s | node-25 freezes. |
| 415.79 s | The member gives up, with node-22's refusal. Its timeout is 0.75 s. |
| 416.59 s | Its next commit leaves, 0.8 s later: a pause, and a lookup that was held for 0.7 s. |

## What franz-go does

This is from the source of 1.22.4. A heartbeat whose coordinator refuses the dial is retried, after a new lookup. Each lookup asks one broker, the next of a shuffled list that ends with the seed.
A lookup that times out is retried too. But after a lookup that is *refused* it makes one more, and if that fails in any way it reports the refusal, and the session ends. The releases from 1.18.1 to 1.22.5 have that rule.

| the second lookup | whose doing | now |
|---|---|---|
| A running node holds it for 0.7 s, in case a lane gets an owner. That node freezes or dies meanwhile, or is 50 ms late. | ours | **fixed** |
| A running node says that there is no coordinator. | ours | Only Java is told that, while its group has no owner. |
| A running node holds it because the group's owner has just frozen. | the price of [not naming a frozen node](../sessions.md#calling-a-coordinator-before-naming-it) | open: `refused-then-silent` |
| It goes to a frozen node that is still listed, or is behind the seed. | the client's | open: `refused-then-silent` |
| It is refused too: by a second dead node, by the same one after a reshuffle, or by a frozen node's alias at the dead one's address. | the client's, though the alias is ours | [**fixed** for an orderly stop](n5-stopped-coordinator.md), and else open: `refused-at-an-alias` and `refused-twice` |
| It goes on an idle connection whose node has since died. | the client's | open: `refused-twice` |
| A reply to Metadata drops or moves that broker while it is under way. | the client's | rare, now that it is answered at once |

A node that names a dead coordinator is not among these. The member retries that for its whole session.

**Which it was** is inferred, since the history had no lookups. The member gave up 0.83 s after the death, which is two pauses and one timeout. So its second lookup left at about 415.04 s.
node-24 had been out of Metadata, or at a running node's address, for over 3 s, and the seed comes only after all five brokers. So a running node had the lookup, and meant to answer at 415.74 s. node-25 froze 12 ms before that.
The hold is older than this round, and its comment assumed a timeout of 1 s.

**The fix.** For 13 s after a node has died or left, franz-go's FindCoordinator for a group does not wait for owners. If the group has none the node names itself, as it did after the wait, and holds the member's requests as a deputy.
A heartbeat that times out there is retried. Other clients, transactional ids, and nodes that cannot be deputies are as before.

**The tests.** `TestFranzGoIsNotKeptWaitingForItsCoordinatorAfterADeath` fails without it. `TestAFranzGoMemberGivesUpIfOneBrokerRefusesItAndTheNextIsSilent` pins the client's rule against scripted brokers.
A short fault run with it, of seed 3001 and four minutes, kept every promise. It does not get as far as these faults, and the full run has not been repeated.

**What it costs.** A member that used to be sent straight to the new owner may now go by way of a deputy. It then gets one NOT_COORDINATOR, and makes one more lookup.

## Why no server can fix the rest

Let the coordinator die at the instant that a second node freezes or dies. The member's heartbeat is refused, and its two lookups may go to just those two nodes. It then gives up, and no running node has had a lookup that it could answer.
All that nodes choose beforehand is the list. If that names two nodes, the shuffle can put them first. If it names one, the second lookup goes to the seed, which is the application's and may lead to the frozen node.
Only the client can mend this, by retrying a lookup that was refused as it does one that timed out. The recommended dialer makes it do so.

## Several orderly stops at once

Only a node with a member's heartbeats [waited for it to drop its address](n5-stopped-coordinator.md). The others went at once, and the member's two lookups could go to two of them.

**The fix.** A node that is stopping also waits if another has left or died in the last 0.9 s (`kafka/farewell.go`). It first takes 50 ms to hear of those that were told to stop with it.
`TestANodeThatIsNoCoordinatorDelaysItsStopWhileMembersMayListAnotherThatHasGone` fails without the wait.

**A trial.** Four nodes of six, the coordinator among them, were stopped at once under 30 members with a heartbeat every 0.3 s. In six rounds 16 of 180 sessions were lost before the fix, and none after.

**The cost.** Each of those stops takes 0.93 s, where most took 0.04 to 0.3 s. An idle node that stops alone takes up to 50 ms longer. The bound of 2 s is as it was.
kafka-python without idempotence stays paused until such a node has gone, so [its acks are later too](../reviews/late-questions-and-stops.md).

**What is left of stops.** A member that is not fetching is not nudged. And the first node to stop cannot know of a second stop that has not begun, so it goes at once, and a member may pick it twice.
Every stop could wait, but kafka-python stays paused until the node has gone, so each would stall its acks for longer than the promised 0.75 s. That is judged from the code, and was not built.
The fault run's excuse for several stops is as it was. For deaths the proof above stands, so **no fix is left to try**.

## The rig

The dialer in `test/chaos/refusals.go` is as it was, but its comment promised too much. To pass the second refusal off as a timeout saves nobody. It helps because it mostly hides the first lookup's refusal, when another dead node has refused some dial just before.

`refused-then-silent` excused any such complaint while some node was frozen, and so would have hidden this bug. The history now has each lookup of a member's that got no answer.
If a node that was not frozen had it, the complaint is excused only within 3 s of a freeze, when that node may have been waiting for a frozen owner. So the run above would still fail.

## What a fault run expects

A later run of seed 3001 failed when three nodes were killed and one frozen at once. A member gave up 0.18 s later with a dead node's refusal, and had lost no lookup. That is `refused-twice`.

The rig now records each failed dial and each lookup of a classic member, with the broker's id and the node behind it, also through the seed. It numbers refusals, so a lost session names the dial whose error ended it.
The members behave as before. The checker ([lookups.go](../../test/chaos/check/lookups.go)) expects a lost session only if all of this holds:

1. It ended with the refusal of a node that the rig had ended at most 3 s before.
2. The member gave up within 0.75 s of that, and so had not waited for a lookup to time out.
3. In between, no running node had a lookup of the member's, or failed a dial.
4. In between, a frozen node had a lookup, or some try met a dead process: a dial to a node that had just gone, or a lookup on a connection from before its node's end. Such a node has just gone too, or is behind the seed, or has been started again. So a long-dead node that is still listed fails the run.

| that try was at | expected | as |
|---|---|---|
| a node that stayed frozen | always. An older request's timeout can end the wait early: a run had it end after 0.46 s. | `refused-then-silent` |
| another dead node | after SIGKILL, or after SIGTERM if another node has gone or been hidden since 3 s before it | `refused-twice` |
| the same node, under another broker's id | after SIGKILL, and at most 14 s after another node was frozen or isolated, or nodes were cut from each other | `refused-at-an-alias` |
| the same node, under the same id or by the seed | after SIGKILL | `refused-twice` |

Each member of a steady group may then be assigned partitions once within 10 s, if the group has had no complaint that these bugs and `refused-then-silent` do not explain.
In a group where a member is made to die, the same lost session counts against "churn drops no live member". That is where N5 showed. A member that comes back with another id still fails the run.
`TestEveryOtherRefusedMemberFailsARun` has the near misses.

The history does not say which request a dial was for, so a fetch's can stand in for the second lookup's. The third condition still shows that no running node failed that lookup.

**A trial.** An altered rig had 20 more steady groups and no hidden refusals. For 100 s on three cores it failed all nodes but one, or froze a coordinator and killed the next. 16 sessions were lost.
Seven were `refused-twice`: three by two dials, three on an idle connection to a dead node, and one by the seed. Six were `refused-then-silent`. No member met an alias, so that row is tested only on written histories.
The other three failed the run. Each had been refused and had then waited on a frozen node, but two took over 10 s to join anew, and one gave up over 3 s after the death. Those limits are as they were. [An independent review](../reviews/refused-twice.md) says why those three were slow.

## Can the stock rig do the same?

Yes, both. It too fails all nodes but one, and its seed too leads to frozen nodes.

**Giving up over 3 s after the death** has the cause of `refused-then-silent`, and still fails a run. A member dials a silent broker twice for one lookup, which takes 1.5 s, and the checker counts its 3 s up to the giving up.
Counting them only up to the refusal was tried and undone, because [an independent review](../reviews/rewritten-spills.md) found that weaker.

**Taking over 10 s to join anew** still fails a run. The member first sends, one at a time, a commit for each 0.5 s that it was behind when it gave up (`loopCommit` in `consumer_group.go`), and no node may answer one before the store has.
The four such rebalances in stock runs whose reports we have came after 2.3 to 6.3 s. One over 10 s would likely take a second fault or a slow store just then.
The limit stays, because the history does not show when a member asks to join. A longer one would also pass a coordinator that sits on the request.
