# Deleting topics no longer brought a small node back

**How it showed.** `TestASmallNodeLeavesWhenTheCatalogOutgrowsItAndComesBackWhenThatFits` failed when it first met the trash. The node would have stayed out for a day.

**The cause.** A topic in the trash takes a node's memory as any other does.

| option, weighed by reasoning | |
|---|---|
| Leave the trash out of the count. | The node would take lanes with no memory for them. |
| Tell the operator to purge. | It loses nothing. But a deletion has always made room at once, and a change that needs room purges already. |
| **Purge for that node.** | Chosen. Only for one that yields, while the catalog is over twice its share, and only if the topics that are not deleted fit that share. The fewest go, with the cause `room` on the record. |

**The cost.** Starting a node with far too little memory, in a cluster whose catalog is mostly trash, ends some deleted topics early. For the smallest node that takes a catalog of over 40 MiB.
A node that is too small even to start is not seen, and its error says to purge.

## That cost was lost data

**Found by** an independent test of the operator's tools. A node with 128 MiB was started beside one with 1 GiB, and within seconds a topic that had been deleted a minute before was gone for good, with thousands of scratch topics. Nobody had asked for room.

**The fix.** Only topics that were deleted since that node was first seen are purged for it, and none unless those are enough. Deleting topics still brings back a node that the catalog has outgrown.
The test above now also restores a topic that was deleted before its small node came.

**The cost.** A small node that is started, or restarted, beside such a trash yields until `driftlog topic purge` or the end of the stays makes room.
