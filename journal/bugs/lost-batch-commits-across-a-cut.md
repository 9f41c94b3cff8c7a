# lost-batch-commits-across-a-cut

**Open.** It is what [the fix of that bug](lost-batch-commits.md) left. Left to try: skip the doom only if the answer to the lane's inquiry said that the producer is fenced, since that comes round the cut.

**Found by** an independent test with real processes.

**How it showed.** As the case lost_batch_commits, with stock aiokafka, but on three nodes of which one takes no calls from the others (nothing listens at its --peer-advertise).
"credits" is made again inside the transactions. A credit is refused for good, and the commit succeeds.

**Promise.** 408; docs/transactions.md, "A transaction that has lost a batch does not commit".

**Cause:** produce.doomTransaction gives the final refusal with no doom if the coordinator does not answer. CONTROL=1 has no cut.

**Test.** Its script and its entry for the known issues are in [a patch](../patches/three-late-finds.patch), since it was found while the last run of CI was under way.
