# Commits that clients give up, at a dead or a frozen node (open)

**Found by** a reader of the documents, which described both and listed neither. Both were then reproduced with franz-go in virtual time.

- **`franz-go-end-fails`.** The client retries a refused dial only a few times, unless it has another node to try. With its only node away for 15 s, the commit returns the refusal.
- **`frozen-node-ends-transactions`.** It repeats EndTxn at the frozen node until its own time is up. In the test it knows of no other node.

In both tests, no request reaches a living node before the client gives up, so no node can help. A client that is also talking to a living node is nudged, which makes these rarer. No further fix was tried.

**The tests.** `TestFranzGosCommitOutlastsARestartOfItsCoordinator` and `TestACommitOutlastsALongFreezeOfItsCoordinator` are expected to fail.
