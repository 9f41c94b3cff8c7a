# An independent review of nodes that yield for lack of room, and of merges that are left out

**Changed tests.** None: both changes only add tests. The lines of `inherited-groups` and `index-roots` keep their symptoms.

**Found and fixed**, in [bug-m2-groups-memory.md](../bugs/m2-groups-memory.md).

- Large nodes that were stuck, without the store or cut off from clients kept their work for good, since the small ones that had yielded were no witnesses.
- A node that had yielded came back when it saw another small one at work.

**Found and open.** `small-and-cut-off`, and [`inherited-catalog`](../bugs/catalog-on-a-smaller-node.md).

**Tried, and nothing found.** With nodes of 2 GiB and 128 MiB as processes, franz-go had only the yielding one as its seed. It created a topic, produced, committed a transaction, read and committed as a group, and listed all groups. No other client was tried.

**Read, and nothing found.**

- A client can make a node yield only by filling twice its room, and only if others have more `--memory`. Equal nodes never yield.
- No read, expiry, deletion or compaction waits for a merge. A merge that is left out leaves what one over 32 MiB always has: more packs, until retention removes them. Smaller merges of newer packs go on.
- The fault rig's nodes are equal, and neither it nor a test of real processes expects packs to be merged.

**Not proved.** Small nodes that join one at a time all yield, so one large node can be left to work beside many small ones. A node that is refused packs asks only peers at work whether they are too, so the last large node does not leave for that.

## The fixes above, reviewed in turn

An independent review tried to break them, and they stand. They change no existing test.

**Tried.** 250 random clusters of two to five cores in virtual time, with four sizes of memory, after [the fix for cuts](../bugs/m2-groups-memory.md#a-node-with-less-memory-than-the-others). All nodes but one at most were frozen, stuck, without the store, without clients or cut off from their peers, together or in turn.
In each, 30 s later, a sound node was ready and every lane had an owner that could write. Once all was mended, every lane had an owner and none changed hands. Slow nodes and real processes were not tried.

**Found.** `small-and-cut-off` said that the loading stops within a second. It lasted for the whole cut if two small nodes were cut off together, or one from the only other node. The first is fixed, and the line now describes the second.
