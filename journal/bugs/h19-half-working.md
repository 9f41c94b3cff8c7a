# H19: nodes that half work and say "ready"

**Fixed already.** A member that cannot reach its owner, or whose reads hang, gives up its clients. An independent check's trials of both pass, and `TestANodeWhoseReadsHangIsStuckOnlyIfItsProbeHangsToo` shows the second.

**An owner that alone cannot get packs** has [its own page](h19-owner-without-packs.md).

## A node that is cut off from clients while idle

**How it showed.** The node could still call itself. After 90 s, 8 of 36 appends had no answer.

**Cause.** A node that had been given no new work expected no client, however many its neighbours sent there.

**Fix.** Once no client has come or asked for a minute, a node expects one that a neighbour serves and has sent there twice within a minute ([visits.go](../../internal/cluster/fitness/visits.go)). If none comes in 5.5 s, it leaves the maps and keeps its lanes.
The store plays no part in that. It cannot empty the maps, since a node leaves only while a neighbour that is in them has clients.

**Tests.** `TestANodeThatWasCutOffFromClientsWhileIdleLeavesTheMaps`, and `TestANodeThatHasLongBeenIdleLeavesTheMapsOnlyIfClientsAreSentThereAgainAndAgainInVain`.

**Cost.** A sound node sees the same if it has no client for a minute, while others' clients use none of its partitions and often ask for Metadata. It is then unvisited until a client comes or asks, and for up to ten minutes at a time.
Its partitions are served by other nodes meanwhile, with one more hop. The minute keeps this from nodes whose clients are only sparse.

**Still open,** as `cut-while-idle`: a client that no other node has served. Its neighbours see only requests for Metadata, as they do of a monitor, so any rule that helps it lets a monitor take every idle node out of the maps.
We tried that: `TestANewMemberIsDesertedOnlyIfAClientAtWorkIsSentToItAndDoesNotCome` then lost a sound node to a monitor that asks every 15 s. Clients that come in the node's first idle minute wait for its end.
