# survivor-inherits-producers

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Twelve nodes, all with --memory 256MiB, each own a lane whose producers fit the node's room for them. All but one are killed. The survivor
takes over every lane at once, loads all their producers before any is spilled, and passes --memory by a fifth. In a container it would be killed,
and so would the first node of each later start. Nodes are of one size, and there are only 512 partitions, so this is none of the known bugs about memory.

**Promises** 36 (resident memory stays under --memory, with no condition) and 48 (all resumes with one node left).

**Cause:** admission.Shares.ProducerEntries bounds the entries that a node owns only afterwards, by spilling (node.yieldMemory, laneio.Lane.LimitProducers).
lanes.Follower asks for room for a lane's partitions and not for its producers, and fold.State.loadParts restores all of them.

**Without the trigger.** CONTROL=1 has a tenth of the producers, and passes. COLD=1 kills all twelve, and starts one. NODES varies it.

**Test.** `make cases RUN=survivor-inherits-producers` runs `test/cases/survivor_inherits_producers.py`, and expects it to fail.
