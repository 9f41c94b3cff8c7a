# L12: an acknowledged commit was filed under a deleted topic

**How it showed.** A topic was deleted and made again while a node was frozen. That node then took the lane, and could not read the catalog. It acknowledged a commit
of offset 3, and OffsetFetch later gave the offset before it.

**The cause.** A commit names its topic, and is filed under the id that the node has for that name. A new owner tried to catch up for 5 s, and then served groups anyway.
A deputy that was behind could do the same through an owner that was not.

**The fix.** Both are judged in the commit's turn at the shard, for transactions' offsets too. A name is used again only when every lane has the slot that deleted its topic.
So an owner with as much of the catalog as its lanes knows of the deletion, and answers UNKNOWN_TOPIC_OR_PARTITION. One with less answers COORDINATOR_LOAD_IN_PROGRESS.

A commit that gives its topic's id cannot have meant another topic, and is taken as before. The first version refused those too,
and the simulator showed a job that never committed again once its input was deleted (seed 28 with `SIM_TEST=Atomic`).

**The tests.** `TestAnOwnerWhoseCatalogIsBehindItsLaneTakesNoCommit`, `TestNoCommitByNameIsFiledUnderADeletedTopic` and `TestANewOwnerThatCannotReadTheCatalogKnowsThatItIsBehind`.

**The cost.** A new owner that is behind takes no commits until the store or a peer has given it the catalog. Clients retry, and appends and heartbeats go on.
A commit that a deputy passes on has a new field, `ByName`, which may be absent.
