# Two recoveries could both succeed, and a node could acknowledge beside one

**Found by** an independent test of backup and recovery.

**How it showed.**

- Two runs of `recover --yes` overlapped. Nodes ran on the first one's cluster until the second's record landed. Every node that started after that lacked their events, and gave their offsets out again.
- A node that had been frozen woke during a run, or a supervisor started one. It acknowledged events until the run's last put, and the new cluster did not have them.
- A run was interrupted after its record had landed. The next one recovered the new cluster, and reported that nothing was lost.

**Cause.** The store decided nothing. Each run put its record under a key of its own, heartbeats were looked at once, and the old cluster was stopped last.

**Fix.** A run now goes in this order.

1. It examines the bucket, and refuses if a heartbeat has been written meanwhile. Up to here it has written nothing.
2. It replaces the cluster's record with a fence. Running nodes stop, and others do not start. The fence names the cluster, so another run can go on from there.
3. It seals each lane where the plan has it end, and takes the lane's next open record. If it loses either, or the catalog or a heartbeat has changed, it makes the plan anew, and seals again. A seal that loses to a segment is followed by one twice as far ahead, or a busy owner would outrun every round.
4. It writes the new cluster, and commits by a put-if-absent to a key that depends only on the old cluster.

| between a run and a node | |
|---|---|
| Look at heartbeats again before the commit | The node can wake just after that. |
| Fence, wait for two polls, and examine again | A node that cannot read the record goes on, and so does a put that lands late. Every run would examine twice. |
| Put the record back if the second examination refuses | A rival run may be relying on the fence. |
| **Fence, and seal** | Chosen. It is how one node stops another. |

| after an interruption | |
|---|---|
| Finish the first run, and print its report | A lagging copy of a recovered cluster can look the same, and needs new ids and a jump in its offsets. |
| **Recover again, and include the first report if no event has been appended since** | Chosen. Otherwise the report says where the first one is, and so does the refusal of a bucket on which its nodes run. |

**Cost.** Once `--yes` has begun to write, the old cluster is stopped for good: an interrupted run must be run again. The same goes for one whose second examination refuses. Three more requests for each lane.
Offsets jump once more at a second run, as before. No format has changed, and a run of an earlier build is not kept apart from one of this build.

**Tests.** `TestNodesThatRunThroughARecoveryAcknowledgeNothingThatItLacks` has real nodes that cannot see the fence. `TestOfTwoRunsOnlyOneMakesACluster`, `TestWhatANodeCommitsDuringARecoveryIsKept`, `TestNoNodeCommitsOnceARecoveryWritesTheNewCluster`, `TestARunThatFindsANewHeartbeatWritesNothing` and `TestARunAfterOneThatWasInterruptedReportsWhatWasLost`.
