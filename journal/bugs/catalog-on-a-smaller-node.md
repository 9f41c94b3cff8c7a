# A smaller node holds a catalog that it has no room for

**How it showed.** An independent review read it in [catalog.md](../catalog.md#a-share-of-memory). A node of 2 GiB then made 40,000 topics of two partitions, and one of 128 MiB joined it. With no client, that reached 130 MiB, and was ready.

**Cause.** Only the node that makes a change checks the catalog's share, against its own `--memory`. Every node keeps all of the catalog, and its lanes keep more for each partition.

**Fix, in part.** A node whose share the catalog fills twice over yields, by the same rule as for [groups](m2-groups-memory.md#a-node-with-less-memory-than-the-others). Both shares grow alike with `--memory`, so nodes need state nothing new.
The same node now peaks at 79 MiB, and fails `/readyz`. Each figure is of one run.

| option that lost | |
|---|---|
| Refuse changes by the smallest node's share. | One node that is started by mistake would stop all new topics, and one that joins later is not protected. |
| A node that is too small refuses to start. | It would not be there when the others die, and one that is running is not protected. |

**Tests.** `TestANodeYieldsWhileTheCatalogIsTooLargeForItAndNotForOthers`, `TestACatalogThatFillsANodesShareAsksForThatNodesRoom`.

**Cost.** As for groups: up to half of the nodes at work can leave it at once, and a rolling change to too little `--memory` stops at the first new node. Nodes with the same `--memory` never yield for this.

**What is left.** A node that yields still holds the catalog itself, which can be larger than its memory. And it works if no larger node does: that one then reached 180 MiB.
`TestANodeHoldsNoMoreOfTheCatalogThanItsShare` is expected to fail, as `inherited-catalog`.
