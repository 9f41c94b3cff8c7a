# A node whose large puts failed was ready between silences

Nothing was lost.

**How it showed.** `make chaos-fresh` with seed 647097276 broke "served within 10 s when segments never land" and "not ready while segments never land". Time decides nothing in that run, so it passed.
For 15 s, one node's puts of over a packet were reset, its heartbeat among them. It was storeless after 0.85 s, and lost its lane 0.44 s later. It then became ready three times, 5 s apart, the last just as the fault ended.

**The cause.** Two rules take a node out ([judge.go](../../internal/cluster/fitness/judge.go)). It is *storeless* after 0.7 s with no answer to a write, and any answer ends that. It is *stuck* once a lane has committed nothing for 3 s, and only a probe ends that.
As a rule a heartbeat or an empty segment lands in this fault, so the node keeps its lane until it is stuck. If none does, the standby takes the lane first. The lane's lag goes with it, so the node is never stuck, and nothing asks it for a probe.

The log does not say which small writes ended the silences in that run. In the test it is the claim of a block of producer ids.

**The test** is `TestANodeThatHasLostItsLaneInASilenceIsNotReadyWhileItsLargePutsFail`, with whole nodes in virtual time. Those in [debt_test.go](../../internal/cluster/debt_test.go) have the rule alone.

## The fix

A node that loses a lane with a segment waiting, in a silence that its neighbours have witnessed, stays stuck until one probe passes ([debt.go](../../internal/cluster/fitness/debt.go)).

The first version was left unmerged for a round, because it also changed every ordinary cut from the store that costs a busy lane: the node was back 0.30 to 0.75 s later (four cuts, one seed).
Now a node owes nothing if its reads have been silent for 3 s too. That is a plain cut, and it ends as it did before.

The probe was first as large as the segment that had waited. An independent test of the fix found a node stuck for good after a cut, since one event of 7.5 MB had waited and no node's link could put that in a second.
It is now always the smallest, of 64 KiB. Only a node whose heartbeats fail too owes one, so that is enough.

**The cost.** After a cut of under about 4 s, or a time in which only its writes failed, such a node is back one probe later.

**What is left.** The node can still flap if no segment was waiting when it lost its lane, or if all its reads failed for a while too.
