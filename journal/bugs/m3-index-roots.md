# M3: index roots are not bounded by `--memory`

**How it showed.** A steady 5 MB/s into 5,120 partitions took a node of 128 MiB to 287 MiB in under three minutes.

**The cause.** A root had up to 127 refs at each level, at 88 bytes each, and nothing was charged for it. Roots never change, so each pack copies those that it adds to.
Chores also held the pages of all partitions at once, and the heads of up to 256 packs.

**The fix.** Roots have 4% of the heap, shared among the lanes by their partitions, so that any node can hold them all. A pack's partitions share what the lane's other roots leave, and each may have 8 refs at least.
A root that is full puts its lowest level into a page early, with the new ref. Such a page is shorter than 128, and its last ref may be of a lower level than the others. Release 0.1 checks only the first, so the format is the same.
With n refs and d levels of pages a root reaches (n+d+1)!/n!/(d+1)! packs: 8 refs reach 1,287 with four levels, and 64 reach 814,000 with three. Narrower pages of one fixed size lost: they bound a level, and not the root.

Chores now walk as many partitions as 4 MiB of pages and heads allow, and read neighbouring pages with one get. Retention remembers each partition's oldest stamp, so it reads nothing until something is due.
The same load now peaks at 110 MiB in seven minutes, with packs expiring for the last three.

**The tests.** `TestTheRootsOfManyBusyPartitionsFitASmallNode`, and the others in `internal/log/archive/history_memory_test.go`.

**The cost.** None while roots are within their share: with 2 GiB, that is up to 2,000 busy partitions for certain. Beyond it a cold read takes a round trip for each further level, 14 at most,
and small packs that have gone into a page are no longer merged.

**Found in review.** `driftlog verify` read each partition's pages in turn, which short roots made 16 times slower. It now reads those of 128 partitions together, into up to 64 MiB (`TestVerifyReadsThePagesOfManyShortRootsTogether`).

## Merges

**Cause.** A merge read up to 32 MiB on any node, and that was charged to nothing. With 20,000 busy partitions on 128 MiB it was the largest item in the heap's profile, at 21 MB.

**Fix.** A merge may take what a lane may read back for packing: its part of a third of the tail, which shrinks when memory is short. Each section counts as 256 bytes. A merge that does not fit is left out (`TestAMergeIsLeftOutIfItDoesNotFitItsMemory`).
Choosing the packs no longer copies every ref of every root, either. Two minutes of that load peaked at 148 MiB, and at 160 before, in one run each.

**Cost.** A small node leaves more small packs: with 128 MiB it merges up to 11 MB. With 2 GiB and one lane, only merges of tens of thousands of partitions can be left out.

## What that left

No one thing. At that load's peaks, roots take up to 20 MB, partitions' state and cursors 10 to 16, the tail 5 to 9, and a checkpoint about 20 while it is encoded and decoded again for its check. Each chore's snapshot takes 4 more.

| way out | why not |
|---|---|
| Fewer than 8 refs in the least root, which is 704 bytes. | They would exhaust the format's 14 levels within days, and roots are only a fifth of it. |
| Charge the catalog for a busy partition, 4 KB in place of 400 bytes. | It would refuse for good the 100,000 idle partitions that 256 MiB holds today. |

`TestTheShortestRootsOfAFullCatalogFitASmallNode` is expected to fail, as `index-roots`.
It has passed since roots have been [kept encoded](../wide-lanes.md). What remains is `busy-partitions`.

## Encoded roots

We then took from [the work that was set aside](../wide-lanes.md) what needs no ledger of memory. A lane with over 1,024 roots keeps the short ones as a checkpoint encodes them (`format.KeptRoot`), in a third of the memory.
That work left compacted and moved partitions' roots decoded, and we do not. Chores [share the partitions' states](wide-cold-start.md), a checkpoint's check keeps nothing of what it decodes, and a sweep reads 2 MiB of packs' heads at a time.

A root is now decoded anew for each reader, so two places that compared pointers compare contents. One was added after that work, and would have kept a reader of a damaged pack waiting for ever.

**Tests.** `TestTheShortestRootsOfAFullCatalogFitASmallNode`, `TestARootIsTheSameHoweverItIsKept`. **Cost.** In such a lane, each use of a root decodes it. The format is the same.

**Still open,** as `index-roots`. 10,000 events/s into 20,000 partitions took a node of 128 MiB to 136 MiB in 140 s, in one run. Of 65 MB that were live at the end, roots had 11, partitions' states 10, segments 8, and the heads of packs 7.
The catalog still charges a busy partition as an idle one: `TestABusyPartitionFitsWhatTheCatalogChargesForIt` is expected to fail.
