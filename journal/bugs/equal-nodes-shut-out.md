# Equal nodes admitted more groups than they could hold, and then all stopped

**Found by** an independent test of the refusals of small nodes, on real processes. [That refusal](m2-groups-memory.md#a-refusal) had brought the outage.

**How it showed.** Three nodes of 256 MiB had 1,000 groups with commits, each with a KIP-848 member for a topic of 512 partitions. 303 members fitted, and each restart of a node let about 64 more in.
At 2.7 times the room the quiet lanes merged. The node that got them was shut out, and handed them to the next. All three had stopped within 10 s, and a restart shut them out again.

**The causes.** Each opening of a shard grants its members more room. That ended when the node's own shards took two and a quarter rooms, so three nodes could admit three times as much.
And a node that was shut out handed its lanes to others of its own size.

**The fix.** The grant now ends when the whole cluster's groups take that much. Beyond it a shard may still grow back to its size at its opening, so that a member that leaves can come back.
No node is shut out for its groups any more.

**What that broke.** An independent test restarted a large node beside two small ones, which took its lanes and kept them. The groups took three times their room, so shards that had opened idle had no byte for a member or a transaction.
A shard now always has its eighths on top of its commits and ids, which no opening raises (`TestAnIdleGroupResumesHoweverFullTheClusterIs`). One whose members already take more than that admits new ones only as others leave.

| option that lost | |
|---|---|
| Only bound the grants. | Equal nodes can still overfill the room while they are cut off from each other, and earlier builds have done so. |
| Have a node that is shut out start afresh after a wait. | All would stop again each time, and none would stay up for the groups to be deleted. |

**The cost.** Past two and a quarter rooms, members and transactions can be refused that 5b3c11be took. `inherited-groups` and `small-and-cut-off` are open again: a node that has to hold too many groups passes `--memory`. Under a container's limit it is killed, with no message of its own.

**The tests.** `TestNoNumberOfTakeoversLetsMembersFillMoreThanANodeCanHold` shows the bug. `TestTheLastNodeServesGroupsThatItHadLeftToALargerOne` and `TestSmallNodesServeMembersAndTransactionsOnceTheLargeOneHasRestarted` show that small nodes go on serving.
