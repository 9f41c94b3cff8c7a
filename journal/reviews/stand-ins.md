# A review of the three stand-ins

An independent review read [the change](../bugs/reader-at-frozen.md), and tried its replies in virtual time.

| what was tried | found |
|---|---|
| A node that is listed, but that clients should avoid | It stood in for the first 50 ms, and again after six minutes. Mended. |
| All nodes are such | No partition had a leader, which could bring back [the scan that never ends](../bugs/stale-watermarks.md). Mended: the node that was asked stands in. |
| One node, and a node whose peers are silent | It names itself. |
| A stand-in that is not listed, an empty list, leader epochs, producers | Read only. Stand-ins are taken from the reply's own list, and the epochs are as before. A request that would create topics gets none. |

The test of both faults is `TestAStandInIsNoNodeThatClientsShouldAvoidUnlessItHasBeenAskedAndAllAre`. Stand-ins of an earlier build were not run.

**Changes to tests.** No existing test changed. The expected failure `reader-at-frozen` has one narrow symptom: a release before 2.1 is told of no leader. Its test shows that reply, and not the client's wait.
