# A restored cluster gave out producer ids and epochs again

**Found by** an independent test of restores, with a client from after the copy left running.

**How it showed.** A new idempotent producer got the old one's id, and died at its first event. A new transactional one got the old one's epoch, and the old one committed its unfinished transaction.

**Cause.** The copy goes on from its newest block of ids, and from each transactional id's record, just as the original did.

**Fix, for ids.** A block's number is now at least the store's time since 2026, in tenths of a second. Hundreds of nodes that start together can run some minutes ahead of that, but a restore then seldom hits the very same block.

**Test.** `TestARestoredClusterGivesOutNoIDThatTheOriginalHasGivenSince`.

**Cost.** Ids have 14 digits, which is about four more bytes for each batch in a segment's header. They stay below 2^53 for four centuries.

## Epochs

A coordinator cannot tell a restore from a takeover. So the first producer to start with a transactional id under each owner gets a new producer id, which the original cannot have given out.

| considered | why not |
|---|---|
| Raise the epoch by the clock, or by a random step. | It has 15 bits, and under KIP-890 the replacement walks through them all. |
| A new producer id at every start. | Kafka keeps the id, and there is no need to differ while the coordinator stays. |
| Begin the new id at epoch 0. | Flink probes for transactions that it has left open, and stops at the first id whose epoch is 0. |

Every other producer id of a known transactional id now gets PRODUCER_FENCED. It used to get INVALID_PRODUCER_ID_MAPPING, from which some clients try to recover.

**Tests.** `TestARestoredClusterGivesNoTransactionalProducerTheEpochOfOneFromAfterTheCopy`, `TestAProducerThatStartsOnACopyFencesAllThoseOfTheOriginal` and `TestOnlyTheFirstProducerUnderAnOwnerGetsANewProducerID`.

**Cost.** A transactional id's producer id can change when its producer restarts, so partitions remember one more idle producer. A coordinator of 5b3c11be gives the old one INVALID_PRODUCER_ID_MAPPING, and fences it when it asks for an epoch.
