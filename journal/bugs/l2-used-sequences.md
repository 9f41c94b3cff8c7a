# L2: a new batch with a used sequence was called a duplicate

**How it showed.** In a partition that had ever been trimmed, a new batch whose sequence was used got DUPLICATE_SEQUENCE_NUMBER, which clients report as success.

**What was left.** That answer had been kept for Java alone, which never uses a sequence twice. But any writer can append under Java's producer id, and the answer rested on a search that had found nothing.
A second search, which did find another batch in that place, was ignored. An entry with no digest acknowledged Java's batch unseen, if the original had been deleted. Even a true retry got success with offset -1.

**Fix.** No batch gets DUPLICATE_SEQUENCE_NUMBER in place of its offset any more. (librdkafka gets [both](c-librdkafka-aborts.md#an-ack-that-covers-one-batch).) If the log has other events under the sequence, the batch is out of order. If nothing is left to compare it with, Java gets REQUEST_TIMED_OUT, which is all that is known.
OUT_OF_ORDER_SEQUENCE_NUMBER could make it send stored batches again in a new epoch.

**Tests.** `TestANewBatchIsRefusedIfAnOlderOneHasItsSequence`, `TestABatchWithNothingToCompareItWithIsNotAcknowledged`, `TestEveryAnswerToAnAppendClaimsOnlyWhatIsKnown`.

**Cost.** Java may retry a batch behind five later ones, or one from before write version 2. If that original has been deleted or cleaned meanwhile, the producer's partition now waits for `delivery.timeout.ms`, and the
application is told of a timeout. With no such timeout it waits until the producer is replaced.
