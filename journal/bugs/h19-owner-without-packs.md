# H19: a node that alone was refused packs kept its readers

**How it showed.** One owner's gets under `packs/` failed, and two sound nodes stood by. Its consumers had 201 to 501 of 601 events after a minute, and `/readyz` said "ready".

**Cause.** Its probe reads another prefix and passed, so it blamed the object. That is right if the object is bad for every node: to leave then would hand the lane round the cluster for ever.

**Fix.** When a get of a pack is given up, the node has up to four peers get that very pack ([refusals.go](../../internal/cluster/storecheck/refusals.go)). It is stuck if half of them have eight small gets all answered within a second,
while none of its own eight is in four seconds, both before and after. It must also get another object in good time, so a node that is only full or throttled stays. It comes back when it gets the pack, or when its peers have failed three times in a row.

| the store | what happens |
|---|---|
| refuses the pack to all, or is slow for all | No witness passes, and nothing moves. |
| fails most gets at random | The node's own trial has an answer, or a witness's lacks one. |
| refuses each node another pack | One may leave. While no neighbour is fit, a node serves as well as it can. |

To have a peer read for the node would move no lane. But all its old reads would then pass through that peer's memory, and nobody would be told of the fault.

**Many at once.** Two witnesses are enough for any number of nodes. With ten of twelve refused, eight gave up their work and ten failed `/readyz`, although all could take appends.
Such a node now leaves only while less than a quarter of the cluster is out, as a slow one does, and one always may. If more leave at the same moment, those with the higher ids come back.
`TestNoMoreNodesLeaveForRefusedPacksThanTheClusterCanSpare` shows it. Readers of old events stay at the rest (`many-without-packs`): to move those would put appends at risk.

**Tests.** `TestANodeIsRefusedAloneOnlyWhileOthersGetThePackThatItCannot` and `TestANodeThatAloneIsRefusedOldEventsHasNoLaneUntilThatEnds`.
`TestAReaderIsSentAwayFromANodeThatAloneCannotGetOldEvents` shows the whole of it with real processes.

**Cost.** Nodes have one more question for each other. An older build does not answer it, and so is no witness. The node's lanes change hands, as for any stuck node.
While readers keep asking for a pack that is bad for all, each node that they ask makes up to 400 small gets in about ten seconds, its witnesses' included. A node that is stuck makes 80 in that time, and each witness 8.
