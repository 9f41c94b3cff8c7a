# A smaller node holds a catalog that it has no room for

**How it showed.** An independent review read it in [catalog.md](../catalog.md#a-share-of-memory). A node of 2 GiB then made 40,000 topics of two partitions, and one of 128 MiB joined it. With no client, that reached 130 MiB, and was ready.

**Cause.** Only the node that makes a change checks the catalog's share, against its own `--memory`. Every node keeps all of the catalog, and its lanes keep more for each partition.

**The first fix.** A node whose share the catalog fills twice over yields, by the same rule as for [groups](m2-groups-memory.md#a-node-with-less-memory-than-the-others). Both shares grow alike with `--memory`, so nodes need state nothing new.
The same node now peaks at 79 MiB, and fails `/readyz`. Each figure is of one run.

| option that lost | |
|---|---|
| Refuse changes by the smallest node's share. | One node that is started by mistake would stop all new topics, and one that joins later is not protected. |
| A node that is too small refuses to start. | It would not be there when the others die, and one that is running is not protected. |

That left `inherited-catalog`. A node that yielded still held the catalog, which can be larger than its memory. And it worked if no larger node did: that one then reached 180 MiB.

**Fix.** The second option won after all, and yielding for the catalog is gone. Past twice its share a node does not start, and a running one is shut out. It refuses a checkpoint of over four times by its listed size, or before it folds it, and stops reading slots there.

The way out is a larger node, which can delete topics. But a small one would then still have met the old checkpoint. So a catalog of over 16 MiB now gets a new one whenever it falls below a power of two.

**Tests.** `TestANodeDoesNotServeWithACatalogOfOverTwiceItsShare`, `TestANodeDoesNotLoadACatalogThatIsFarTooLarge`, `TestASmallNodeStartsOnceALargeOneHasDeletedEnough`, `TestASmallNodeLeavesWhenTheCatalogOutgrowsIt`.

**Cost.** Such a node needs a restart, and is not there when the larger ones die. Whoever may create topics at a node with over twice the memory can so shut out the smaller ones.
