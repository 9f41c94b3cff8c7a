# H5: one frozen coordinator idled a librdkafka group

**How it showed.** In an independent check of 145381b, a stock librdkafka group read nothing for 50 s after its coordinator froze.

**The cause.** The nudge carried a hint, so the client asked for no Metadata, and stayed with the frozen node.

**The fix** was in the work that 4149cb2 brought in, and we have not traced which change it was. A consumer's nudge now has a hint only if that [gives the frozen node's id a living node's address](../leaving-a-frozen-node.md#aliases).
In [the same workload](../check-of-promises.md#at-4149cb2) the group then read within 53 ms, and did not rebalance.

**The tests.** `TestAReaderGetsNoHintFromANodeThatCanNameNoAlias`, and with the real client `TestLibrdkafkaOutlivesAFrozenNodeWithoutARebalance`.

**The cost.** After a freeze, each other node refuses one partition of one fetch. A consumer that reads only from the frozen node [cannot be nudged](../../docs/failover.md#direct-clients).
