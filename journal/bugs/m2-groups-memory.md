# M2: groups take a node past its memory, and its successor too

**How it showed.** Thousands of KIP-848 groups on one topic took a node of 256 MiB far past that. So did making a topic that they were waiting for. The successor loaded the same state, with no client.

**Cause.** An assignment was charged for its record, two bytes a partition, and takes about 80 in memory. New partitions were checked against the shard's bound only, and not the node's.

**Fix.** A group holds 80 bytes of its shard's room for each partition that it subscribes to, from when it takes the topic up, and again when it is loaded. A group's first member is refused if its topics do not fit. Partitions that come later wait for room on the node, as the log and a metric say.
Records that wait for the store were already bounded, but only once the chain had them. Fifty connections could fill a shard's outbox faster than it drained, and once the lane no longer waited for the shard, that took a node to 856 MiB. They now count from when they are made.

**Tests.** `TestAssignmentsAreChargedForTheirMemoryAtEveryOwner`, `TestRecordsThatAreNotYetWithTheChainCountAsBacklog`.

**Cost.** A node takes fewer such groups: about 140,000 subscribed partitions in all with 256 MiB, and ten times that with 2 GiB.

## Groups that one node inherits from several

**Cause.** Each node filled its own room. A successor cannot refuse a shard, and nor can the lane into which quiet lanes merge. The records are part of the lane's state, so leaving a shard closed would not free them.

**Fix.** The room is the cluster's (`internal/coordinator/shard/cluster.go`). Nodes state their shards' sizes twice a second, and count each other's as taken, also while a shard has no owner.
So that they do not all take the same spare room at once, a node grows only a little beyond what it has stated. It puts off a larger request with a retriable error, and states what that wants first.
Merging lanes therefore needs no regard for their groups. A fixed 64th of the room for each shard lost: it would refuse one large group in an empty cluster.

**Tests.** `TestOneNodeHasRoomForTheGroupsOfSeveralFullOnes`, `TestNodesDoNotAllGiveTheSameRoomToLargeGroups`, `TestAShardBetweenOwnersKeepsItsRoomAndADeletedGroupDoesNot`, `TestGrowthThatIsPutOffGetsThroughWhenAskedAgain`.

**Cost.** A cluster takes as many groups and transactional ids as one node, where it took that many for each owner. A burst of growth waits up to a second. Statements have one more tagged field, once the write version is 2.

**Found in review.** A classic group's large assignments were put off in every round if its leader took over 10 s, so it never settled. The node now goes on stating what they want until that leader is back (`TestARebalanceWithLargeAssignmentsAndASlowLeaderEnds`).
To put them off only once lost: all nodes gave the same room to leaders that asked again (`TestNodesDoNotAllGiveTheSameRoomToLeadersThatAskAgain`).
When nodes that had filled their rooms separately first heard of each other, as at `driftlog upgrade`, groups with commits got GROUP_MAX_SIZE_REACHED. That now counts as a takeover, after which what exists
keeps its eighths (`TestAGroupResumesOnceNodesThatFilledTheirRoomsSeparatelyHearOfEachOther`). Such a cluster still refuses new groups and transactional ids until it has deleted some, or has more `--memory`.

## A node with less memory than the others

**How it showed.** Two nodes of 2 GiB took 1,600 groups of 512 commits. A third, of 128 MiB, joined them, and reached 285 MiB when one of the two died.

**Cause.** Each node admits groups by its own room, and any node may be a standby or a successor.

**Fix.** Nodes state their room. One whose room the groups fill twice over yields, if half of the nodes at work have more, and enough (`internal/cluster/room.go`). It then owns no lane, stands by for none, and fails `/readyz`.
Nor does it read for a lane without an owner, since a replica begins with the whole checkpoint. It comes back when the groups fit its room, or when no such node is at work. Nodes with the same `--memory` never yield for this, and no client is refused.
The same node now peaks at 35 MiB, or 66 if it was there while the groups grew. With 200 groups, about twice its room, it kept working, and took all three lanes in 94 MiB.

| option that lost | |
|---|---|
| The cluster's room is its smallest node's. | One small node that is started by mistake would have every node refuse new groups. |
| A node that is too small exits. | It would not be there when the others die. |

**Tests.** `internal/cluster/room_test.go`, and `TestANodeWithMuchRoomStatesWhatWouldFillASmallOne`.

**Cost.** Up to half of the nodes at work can leave it at once. A rolling change to too little `--memory` stops at the first new node, which does not become ready. Statements have one more tagged field, and shards' sizes are rounded by 32 KiB at most.

**Found in review.** A node that yielded was nobody's witness. So if all the large nodes were stuck, without the store or cut off from clients, they stayed at work and the small ones stayed out: nobody served.
It is now a witness for larger nodes, and one that is unvisited holds nothing for it (`TestSmallNodesComeBackWhenThoseThatTheyYieldedToCannotWork`). The price: it also comes back, and loads the groups, if the last large node is only slow, or wrongly guesses that it is unvisited.
A node also came back when another small one was seen at work, and then each kept the other there. It now stays out while any node can hold the groups (`TestASmallNodeDoesNotComeBackWhenTheGroupsOutgrowAnotherOneToo`).

**When it is cut off.** A node that had yielded counted only larger ones in reach, so it came back and loaded lanes: for 0.2 s if it was alone, and for the whole cut if another small one was with it.
It now stays out while a larger node, together with a neighbour, is beyond its reach and shows by heartbeats that it lives, or has not yet had the time (`TestANodeThatIsTooSmallLoadsNoLaneWhenItIsCutOff`).
The cost: if the last larger node dies or freezes together with a neighbour, a small one takes over later by 0.4 s and four round trips to the store (`TestANodeThatIsTooSmallServesWhenAllOthersFreeze`). Nor does it read lanes for clients that can reach only its side of the cut.

An independent review found that two small nodes then stayed out for good if the larger ones' heartbeats landed and their segments did not, so that nobody took appends.
A node that commits nothing now states no room while smaller ones yield beyond its reach, and those come back (`TestSmallNodesComeBackWhenThoseBeyondTheirReachCommitNothing`). They also do if the fault is the store's, and may then load lanes until the cut ends.
A second review found that one larger node with no lane still kept them out, since it puts nothing and so is never stuck. It no longer counts beside such an owner (`TestSmallNodesDoNotStayOutForOneThatOwnsNoLaneWhileTheOwnersCommitNothing`).

A larger node that is cut off alone does not count. It has no witness if it cannot work, and may be the one that clients have lost. So a small node then comes back, as it does if heartbeats come too late, or if fewer than half of the nodes can hold the groups.

## A refusal

**This was taken out again,** with its tests, since it [could stop a whole cluster of equal nodes](equal-nodes-shut-out.md). Both bugs are open, with the expected failures that they had before.

Such a node loaded all groups, whatever that took (`inherited-groups`, `small-and-cut-off`). We had held that better than a lane which nobody serves. But under a container's limit nobody serves it either, and no message says why.

**Fix** (`internal/serve/lanes/group_memory.go`). A node counts its open shards, and the records of the lanes that it follows, shard by shard as it decodes them. Past two and a half times its room it is shut out, as for weak security flags.
The way out is to start it with more `--memory`, and to delete groups there.

Our first limit was four times the room, from the figures above. One run each of a single node, with groups of 512 commits, showed that wrong:

| `--memory` | groups | about so many rooms | peak, MiB |
|---|--:|--:|--:|
| 128 MiB | 380, 430, 500 | 2.5, 2.9, 3.3 | 113, 126, **144** |
| 256 MiB | 900, 1,050 | 2.4, 2.8 | 230, **268** |
| 128 MiB | 1,600 | 11 | **360** before, and 81 with a refusal at four |

So a small commit takes about four times what it is charged: the lane, the shard and the group each have a map of them.

Each opening of a shard gave members another eighth of the room, without end. A client could so have had equal nodes shut out, and that now ends at two and a quarter.

| option that lost | |
|---|---|
| Stay out by the sizes that nodes state. | After a cold start nobody states any. They also include what requests only want, so a client might stop all nodes. |
| Refuse only the lane that does not fit. | Lanes merge, and a standby's lane grows under it. Each would need a refusal of its own. |
| Keep groups' records in the store. | That is a new format. Not tried. |

**Cost.** A cluster whose nodes are all that small serves nothing until one has more memory. A small node that was only cut off needs a restart too.
So can equal nodes, if three or more filled their rooms while cut off from each other and their lanes then merge.
