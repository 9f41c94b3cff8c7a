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

**The second fix.** The second option won for a time, and yielding for the catalog went. Past twice its share a node does not start, and a running one is shut out. It refuses a checkpoint of over four times by its listed size, or before it folds it, and stops reading slots there.

The way out is a larger node, which can delete topics. But a small one would then still have met the old checkpoint. So a catalog of over 16 MiB now gets a new one whenever it falls below a power of two.

**What that broke.** An independent reading found that such a node stayed out after the catalog had shrunk (`shut-out-for-good`), and was not there when the larger ones died.
Whoever could create topics at a larger node could so stop the smaller ones for good.

**Now** a running node yields again, and follows a catalog of any size. Only a node that is starting refuses one, past four times its share, which is its whole heap.
We also weighed having a node that is shut out start afresh in its own process. That needs a node's whole life to be repeatable, and would still have stopped the last node.

**Tests.** `TestANodeDoesNotStartWithACatalogOfOverFourTimesItsShare`, `TestANodeDoesNotLoadACatalogThatIsFarTooLarge`, `TestARunningNodeFollowsACatalogOfAnySize`, `TestASmallNodeStartsOnceALargeOneHasDeletedEnough`, and those in `test/virtual/small_node_test.go`.

**What is left.** `inherited-catalog` is open again: a node can hold more than its share, and pass `--memory`. `TestANodeHoldsNoMoreOfTheCatalogThanItsShare` is expected to fail.
