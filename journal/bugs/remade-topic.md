# A Java consumer skips the first events of a topic that is made again

**Found by** an independent test of clients.

**How it shows.** The consumer does not poll while its topic is deleted, made again and given two events, and its leader changes. It asks where its old leader epoch ended, is told the new topic's end, and goes on from there.

**Cause.** A partition's first leader epoch is its lane's epoch, which the old topic had too.

**The fix.** The catalog already knows its own length at the last deletion in each of 1,024 classes of names. A new partition's leader epochs now begin at 10,000 times that.
So an epoch of the old topic ends at the new one's start, wherever the old one lay, and the consumer asks even if its leader has not changed.

| how to store the first epoch | |
|---|---|
| A new write version | The bug would stay until `driftlog upgrade`, and nodes could not be put back. |
| A tagged field of the placement | Commit 5b3c11be would skip it. A partition's epoch would then fall when such a node took the lane, and clients ignore older epochs. |
| Add it at the Kafka front | Stored batches have epochs too, and mixed builds would disagree. |
| **An adoption from the segment's own slot** | Every build gives an adopted partition the epoch after the one in its parcel. This build decodes it as a placement again, so nothing else takes it for a move. |

**The cost.** Such a topic's leader epochs are large numbers, and so are those of any topic whose name is in the same class. Its placement takes some 20 bytes more a partition.

**Limits.** The ranges wrap after 100,000 slots of the catalog. A consumer that met lower epochs then went by its `auto.offset.reset`, which is [since mended](door-remade-topic.md#after-a-recovery). Two namesakes share epochs only if their predecessors' deletions lie a multiple of that apart, or the old one had 10,000 epochs for each slot of its life.
A partition that a node of 5b3c11be places has the old epochs. A consumer whose positions have no epoch, such as librdkafka's or KafkaJS's, is not helped.

**Tests.** `TestAnOldTopicsLeaderEpochEndsAtTheStartOfItsNamesake` and `TestFirstEpochsAreStoredAndFoldedAsAnAdoption`. The trial with four Java consumers failed before, and passes now.
