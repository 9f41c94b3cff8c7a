# C2: a node took its own hang-up for a cut from clients

**How it showed.** `TestAnAbortCostsTheNextTransactionNoRefusal/confluent-kafka` failed in CI, with five batches refused after ten aborts.
Of 12 copies at once, four had one to four refusals. Every refused batch came on a connection that was 10 to 16 s old and had carried none before.

**The cause** was in the cluster. After an abort a node [closes the producer's connections](../after-an-abort.md), and librdkafka doubles its pause before each new one, up to 10 s.
By the seventh abort the node had no client for over 3.5 s, while the producer was asking its neighbours for Metadata. That is what a cut from clients looks like, so the node left the maps.
The producer took its batches to another node, on the connection that it had bootstrapped on. That was older than the abort, so they were refused.
The gap of 12 s in CI's log was no stall: librdkafka does not log an error that repeats.

**The fix.** A node that has closed its last served connection in this way counts no silence for the next 10 s (`Clients.Dismissed` in `internal/cluster/fitness/visits.go`).
The test is unchanged, and 36 runs of it then had no refusal at all.

**Tests.** `TestANodeThatHasHungUpOnItsLastClientWaitsOutThatClientsPause` and `TestANodeKnowsWhenItHasHungUpOnItsLastClient`.

**The cost.** Suppose that a node's only client has just aborted, that clients are then really cut off from the node, and that its call to its own address still gets through or never did.
It now leaves the maps after up to 13.5 s, and not 3.5 s. That holds too if other clients come within those 10 s.
A node that had another client at the hang-up, or whose own call begins to fail, is as quick as before.
