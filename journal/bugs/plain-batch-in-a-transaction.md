# A plain batch was taken inside its producer's open transaction

**Found by** an independent test of clients, with raw requests. No stock client is known to send one.

**How it showed.** A batch with the producer's id and next sequence, and no transactional flag, was acknowledged. After the abort, `read_committed` served it.

**The cause.** An owner looked at open parts only for transactional batches.

**The fix.** Such a batch gets INVALID_TXN_STATE, as on Kafka. A retry of one from before the transaction still gets its offset.

**The test.** `TestAPlainBatchIsRefusedWhileItsProducerHasAPartOpen`.

**The cost.** One lookup in a map for each idempotent batch.
