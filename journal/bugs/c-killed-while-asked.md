# A franz-go member gave up when its coordinator was killed during its OffsetFetch

**How it showed.** A run of `make chaos` with seed 3001 broke "churn drops no live member" once. A dead member's partitions had just been dealt to two survivors.

| at | |
|--:|---|
| 39.718 s | One survivor asks for the commits of its new partition. It has the answer at 39.862 s. The other never gets one. |
| 39.872 s | Their coordinator is killed. |
| 39.956 s | The other dials it, is refused, and gives up its session 0.1 ms later. It has made no lookup. |
| 40.838 s | It has joined anew with the same id, and has its commits. |

That this dial was for its OffsetFetch is inferred, since the history did not say. It is the one request of a session that franz-go ends at a single refusal.

**The cause.** In franz-go 1.22.4, OffsetFetch takes the path for requests that may be split among brokers. When its connection breaks it is sent again, to the coordinator that the client remembers.
That path does not retry a refused dial to a chosen broker, as the one for heartbeats and joins does. The error ends a classic session. Under KIP-848 the client starts again by itself.

**Why no server can fix it.** Let the coordinator die just as its reply to SyncGroup has left. The member's next request is that OffsetFetch, it goes to the same node, and the refusal ends the session. No running node has been asked anything.
Any node that is named as coordinator can be killed. The moment could be shorter if the answer did not wait for the store, but a node that had been replaced would then tell old commits. So this is open as `killed-while-asked`, and no fix is left to try.

**The test.** `TestAFranzGoMemberOutlivesACoordinatorThatDiesWhileItAsksForItsCommits` shows it against two scripted brokers that make no mistake.

**What a fault run expects.** The rig now records when a refusal has ended a member's OffsetFetch. The checker expects that lost session only if the node was killed, and not stopped, under 0.75 s before, and the member has made no lookup since.
That node must be the one that had the member's last SyncGroup or OffsetFetch, and must have had the question for under 0.75 s. [An independent review](../reviews/killed-while-asked.md) added that, and showed the bug on real nodes.
`TestOnlyAMemberWhoseCoordinatorIsKilledWhileItAsksForItsCommitsMayGiveUpAtOnce` has the near misses, which still fail a run. No limit, load or seed has changed.

**The cost.** None, since nodes are as they were.
