# A librdkafka consumer waits for a node that froze in an outage

**This bug is fixed for a consumer that has partitions at several nodes, from release 2.1.** The rest is open as `reader-at-frozen`. Nothing is lost.

**How it showed.** One node of three froze late in an outage of the store, and stayed frozen. About a third of the stock consumers read nothing for a minute, though the other nodes were serving.

**The cause.** A consumer leaves a frozen node when another refuses one of its fetches. In an outage it had no fetch at any other. With no leaders it sent none at all.
With [a stand-in](stale-watermarks.md), each node named itself, so all its partitions were at the node that it had last asked. They also moved at each reply from another node, several times a second.
Its debug log showed one fetch at the frozen node, and no request to any other until that timed out after 60.6 s.

**The fix.** Each client has three stand-ins, which all nodes choose alike from those that are present. A topic's partitions are dealt to them in turn. Three is about what a map has, so an outage brings no storm of connections.

These are librdkafka 2.16 with six assigned partitions, on three real nodes. The freeze came 14 s into the outage.

| consumers that had caught up | each node names itself | three stand-ins |
|---|--:|--:|
| if the outage ended 2 s after the freeze | 18 of 24, and the rest after 55 s | 180 of 180 |
| if it ended 10 s after the freeze | not run | 144 of 144 |

**The test** is `TestALibrdkafkaConsumerFetchesFromSeveralLivingNodesInAnOutage`. **The cost** is a sort of the nodes for each of such a consumer's Metadata requests.

An [independent review](../reviews/stand-ins.md) found that a node which had been out of the maps for six minutes could stand in, and that none did if all were out. Now such a node is passed over, and the one that was asked is the last resort.

## What is left

A consumer whose partitions are all at the frozen node talks to no other, outage or not, and a broker can only answer. [The promise](../../docs/guarantees.md) allows for that wait.
Releases before 2.1 get no stand-in, since they could not ignore one that is out of date. `TestAnOldLibrdkafkaConsumerFetchesFromSomeNodeInAnOutage` shows that reply. We did not run such a release.
