# A node whose large puts failed was ready between silences

**This bug is open, as `ready-between-silences`.** Nothing is lost.

**How it showed.** `make chaos-fresh` with seed 647097276 broke "served within 10 s when segments never land" and "not ready while segments never land". Time decides nothing in that run, so it passed.
For 15 s, one node's puts of over a packet were reset, its heartbeat among them. It was storeless after 0.85 s, and lost its lane 0.44 s later. It then became ready three times, 5 s apart, the last just as the fault ended.

**The cause.** Two rules take a node out ([judge.go](../../internal/cluster/fitness/judge.go)). It is *storeless* after 0.7 s with no answer to a write, and any answer ends that. It is *stuck* once a lane has committed nothing for 3 s, and only a probe ends that.
As a rule a heartbeat or an empty segment lands in this fault, so the node keeps its lane until it is stuck. If none does, the standby takes the lane first. The lane's lag goes with it, so the node is never stuck, and nothing asks it for a probe.

The log does not say which small writes ended the silences in that run. In the test it is the claim of a block of producer ids.

**The test** is `TestANodeThatHasLostItsLaneInASilenceIsNotReadyWhileItsLargePutsFail`, with whole nodes in virtual time. No fault run has an excuse for this bug, so `make chaos` fails if it meets it.

## A fix that was not merged

[The patch](../patches/ready-between-silences.patch) has a node that loses a lane with a segment waiting, in a silence that its neighbours have witnessed, stay stuck until one probe passes. The test then passes, and so did 300 seeds of the simulator.

It also changes every ordinary cut from the store that costs a busy lane: the node goes from storeless to stuck, and is back 0.30 to 0.75 s later (four cuts, one seed). It had run in no real process, and only 76 of the 200 tests in virtual time had ended, none with a failure.
The node could still flap if no segment was waiting. That was too little evidence for a change to a common failure, made for a rare one.
