# H12: a true gap in sequences was retriable for ever

aiokafka hung after one oversized batch. This had been fixed already: a gap is out of order once one connection has insisted on the batch for 5 s, which is also what it costs ([how](../answers-to-appends.md#a-true-gap)).
The tests are `TestAClientInsistsByRepeatingItsOldestBatchAndNoEarlierOne` and `TestAProducerDoesNotHangAfterAnOversizedBatch`.
