# Commits that clients give up, at a frozen or a dead node (open)

**Found by** a reader of the documents, which described both and listed neither.

**At a frozen node** it was reproduced with franz-go in virtual time, and is listed as `frozen-node-ends-transactions`. The client waits out a freeze of 70 s, while other nodes time its transaction out. Its commit is then fenced.
In the test it knows of no other node, so none can help. A client that also talks to a living node is nudged, which makes this rarer. No further fix was tried.
`TestACommitOutlastsALongFreezeOfItsCoordinator` is expected to fail.

**At a dead node,** franz-go is said to return a failure to dial now and then. That was not reproduced: not in 15 runs with its only node away for 15 s, nor in 60 with four nodes of five killed just before the commit.
That does not show that it cannot happen, so the documents keep their advice.
