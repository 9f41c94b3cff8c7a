# A backlog of expired packs was deleted many times too slowly

**How it showed.** [Reading the code](../retention-and-collection.md#a-backlog) for what a shortened retention does found it.

**The cause.** A round freed the first partition's packs, which the others had not passed yet, so their heads were read again and again. Rounds also freed packs faster than they were buried, and left the rest to a sweep.

**The fix** is from [the work that was set aside](../set-aside.md). A round takes the oldest packs of all partitions, and frees none while the last round's are waiting. It still moves the logs' starts.

**The test.** Without it `TestABacklogOfUnevenPartitionsIsDeletedWithAboutOneGetAPack` counts 17,545 gets for 2,048 packs.

**The cost.** A round with a backlog walks the index twice.
