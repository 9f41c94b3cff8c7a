# A stopping node had nothing to spare of its two seconds

**Who found it.** The margins that `make chaos` prints.

**How it showed.** In eight runs the slowest exit left 0.23 s at best, and once -0.06 s.

**The cause.** A node went on until 1.7 s after the signal whenever anything was left to wait for: a slow store, a peer that had not hung up, or a client's connection. The exit itself was seen 0.07 to 0.3 s later.

**The fix** ([node.go](../../internal/node/node.go)). It now gives those up 1.5 s after it began to hand over. It stays until 1.7 s only while a producer without idempotence has a batch unanswered there, since that would be stored twice.
The hand-over, the wait for group members and the time for which such producers' batches are passed on are all as long as before.

| option | |
|---|---|
| Shorten the hand-over's 1.2 s. | Classic franz-go members need most of that to drop the node from their lists. |
| Exit after 1.5 s whatever is left. | The node would stop passing batches on 0.2 s sooner, and reorder more of them. |

**The first fix knew too few of them.** It asked the drain, which follows only Java, kafka-python and librdkafka. An independent test of the fix had aiokafka's batch dropped at 1.5 s, and stored twice, on a store that took 1.59 s.
The node now asks every connection, and the links on which other nodes pass batches on.

**The cost.** On a slow store, a request that would have been answered between 1.5 and 1.7 s is now repeated elsewhere. The same goes for the node's last audit records and the deletion of its heartbeat, which are then left undone.

**The tests** are `TestAStoppingNodeWaitsForASlowStoreForASecondAndAHalf`, `TestAStoppingNodeWaitsLongerForABatchWithoutIdempotence` and `TestAnOwnerKnowsWhetherItOwesAnAnswerToABatchWithoutIdempotence`.
