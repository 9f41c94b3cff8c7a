# A node of 0.1 that woke after the raise deleted parts of checkpoints

**How it showed.** An independent review suspected it. In a test that sweeps as 0.1 does, no node could take the lane over afterwards: "checkpoint-parts/...: damaged: missing".

**The cause.** From version 2 a checkpoint builds on the parts of earlier ones. Release 0.1 deletes every part from before the older of the two checkpoints that it lists.
An owner that was paused or cut off through the raise can do that once more, before it finds its seal.

**The fix.** 0.1 cannot be changed, but it stops listing at the first part that is not older. Before it raises the version, `driftlog upgrade` puts an object in each lane that sorts first and passes for a part of the far future ([parts.go](../../internal/log/fold/parts.go)).
New keys for the parts would have done too, but would have changed the format for clusters that never ran 0.1.

**The tests.** `TestAnOwnerOfTheFirstReleaseThatWakesAfterTheRaiseDeletesNoPartThatIsNeeded`, and `TestBucketsOfEveryFormatSoFarAreReadAndCarriedOn` for the command. The real 0.1 was not paused at that step.

**The cost.** One tiny object for each lane of a raised cluster, kept for ever. If the raise then fails, nodes of 0.1 no longer sweep the parts that crashes leave. A cluster that an earlier build has raised has no guards.
