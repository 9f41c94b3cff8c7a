# A reader was served a chunk because it had the right offsets

**Found by** independent tests of transactions and of `recover`, as three bugs.

| how it showed | which chunk |
|---|---|
| A `read_committed` consumer of a compacted topic went back, and got aborted events. No fault was needed: over 32 aborts in a partition, and a seek within 5 s. | Its cursor still held the log's chunk that straddles the base's end. Below that end a read looks for no aborts, since a base has none. |
| After `recover`, a consumer of several topics got events that had been cut, in place of new ones that were acknowledged. `verify` passed. | A pack that was kept for one partition still had its neighbour's, and a get takes along every neighbour whose offset is in it. |
| After `recover`, a new topic served a purged one's events. | The same. The new catalog had also forgotten the last topic number, and gave it again. |

**Cause.** `archive.Reader` had three ways to a chunk besides its partition's root: a neighbour's get, a neighbour's head, and what it held already. Each went by offsets, on the belief that an offset has one batch in all packs. Cleaning and recovery both end that.

**Fix.** One rule, in `archive/leads.go`. A cursor takes a section only if its own root leads there from its frontier, and holds it only from that offset on. A seek to before that asks the root again. The blocks are still in memory, so that costs no get.
A recovered catalog spends every topic number of which the copy has a trace.

| option | why not |
|---|---|
| Take a neighbour's chunk only once the cursor has opened that very section | The first trial. It left the way through neighbours' heads, which needs a page in the index to show. |
| Always read the pages | A replay of many partitions would read a page for each, which those heads are there to spare. A page vouches for any section of the log that it spans and that was written between the same two recoveries. |
| Have `recover` copy each pack that has cut events | It mends two of the three, and a pack may arrive late. |

**Tests.** `TestEveryBatchThatIsServedIsTheOneThatItsRootLeadsTo` mixes writes, cleaning, merges, moves, recoveries and seeks, with three consumers whose states may be out of date, and compares each batch with a plain walk of the root.
Of its 100 seeds, 2 fail with the old rule for seeks, 90 with the old rule for gets, and 72 with the old rule for heads. No seed needs the two other conditions on a page, so `TestAPageVouchesOnlyForSectionsOfTheLogThatItSpans` pins them.
Also `TestASeekBackIntoTheBaseIsNotServedFromTheLogsChunk` and `TestNoNewTopicGetsTheNumberOfAnOldOne`.
