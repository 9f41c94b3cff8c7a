# One user could end another's producer (a setting prevents it)

**Found by** [a reading](late-retries-and-foreign-ids.md#an-append-under-anothers-producer-id). It was listed as a stall, and is now listed under access.

**How it shows.** Every reader of a topic sees its producers' ids and sequences. A user who may also write there appends the next sequence under one of them. The true producer's next batch then gets OUT_OF_ORDER_SEQUENCE_NUMBER. This was not tried on Kafka.

**Why it is not cured by default.** A producer whose credentials are rotated to another user, or whose certificate gets another subject, sends just what the foreign writer sends. Any rule that stops one stops the other.

**The setting.** With `bind.producer.ids=true`, a node takes each user's ids from blocks of that user's own, and the block's claim in the store names the user. A batch under such an id from anyone else gets CLUSTER_AUTHORIZATION_FAILED before it reaches a lane.
Transactional producers share blocks that no plain batch may use. Their coordinator already ties each id to a transactional id, which ACLs cover, so they may still change their user.
Earlier claims name nobody, so producers that were running go on, unprotected until they are started again.

It costs a claim and its copy for each user on each node, in every five minutes in which that user starts a producer there. A node gets a claim once, when it first meets an id of that block, and that request waits for it.

| other idea | why not |
|---|---|
| A hash of the user in the id's bits. | Ids follow the clock and take about 50 bits, which leaves 12: one user in 4,096 could still use an id. Spills and `recover` also rely on the order of ids. |
| A partition remembers who first wrote under an id. | The foreign writer could come first, in a partition that the producer has yet to use. |
| A sequence for each user and id. | A rotated producer's retry would be stored twice, with no error. That is worse than ending it. |
| Ids that cannot be guessed. | They are in every batch. |

**What is left, with the setting.** A transactional writer's batch under another transactional producer's id is refused only if its coordinator answers within half a second. Otherwise it is stored and aborted, and uses up the sequence.
An id whose claim is missing is anybody's once the clock has passed its block, as after a recovery. Until then its batches are put off.

**Tests.** `TestAnotherUserCannotEndAProducer` shows the bug without the setting, and its cure with it. `TestBindingProducerIDsSparesEarlierProducersAndProtectsTransactionalOnes` and `TestAnyNodeLearnsWhoseAProducerIDIs` have the rest.
