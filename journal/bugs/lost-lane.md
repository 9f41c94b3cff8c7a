# A lane that had lost every object began again at offset 0

**Found by** an independent test of restores.

**How it showed.** With all objects of one lane left out of a bucket, `verify` passed, and a node served that lane's partitions as empty and gave their offsets out again.

**Cause.** Nothing outside a lane's own keys said that it had ever had an owner.

**Fix.** Each owner puts `opened/LANE`, in the background. A node that finds a lane without an open record looks for that, and does not take the lane if it is there. `verify` names the first open record.
The catalog would have been the natural place, but a slot for each lane's opening would have every other lane commit it. A lane is covered once this build has owned it.

**The first fix was too narrow.** Its object said only that the lane had been opened. An operator who put back the one record that was named had the offsets given out again after all.
The object now has a position that the lane has committed, and counts like a peer that has seen it.

The same test found that `verify` called the empty markers of folders, which some copying tools leave, damaged. It now passes over them.

**Tests.** `TestALaneThatHasLostEveryObjectIsNotBegunAgain`, `TestALaneThatHasOnlyItsOpenRecordBackIsNotBegunAgain`, `TestVerifyPassesOverTheMarkersOfFolders`.

**Cost.** One put for each change of owner, and one get beside the listing before a lane's first. Nothing waits longer.

## A lane that was half put back

**The second fix was too narrow as well.** The witness was written once in an epoch, after the first commit, so it proved only the first slots.
A third independent test put back just what `verify` named, and had offset 0 acknowledged again in six runs of six. So did a slow restore beside a running node, in two of two.

A fourth test found the same of a stopped cluster's copy that ended three keys early: `verify` passed it, and up to a third of its events were gone.

**Fix.** [Milestones](../milestones.md) replace `opened/LANE`, which no release wrote. That page has the options and the cost.

**Tests.** `TestVerifyPassesALostLaneOnlyOnceAllItsEventsAreBack` and `TestALaneThatIsRestoredSlowlyBesideANodeIsTakenOnlyOnceItIsWhole`, on real processes.
`TestNoLossOfOneObjectOrOfAChainsEndIsTakenForTheEnd` loses each object of three epochs in turn, alone and with all after it, and puts back only what a takeover names.
