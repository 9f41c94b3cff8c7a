# Metadata took a living coordinator away from a librdkafka producer

**Found** by repeating `TestQuixStreamsCountsExactly` on crowded cores, in 1 run of 16. An independent check had once seen the same error, as a node lost its peers.

**How it showed.** `send_offsets_to_transaction` failed with `_DESTROY_BROKER`, for a node that was alive, and Quix ended. One node had been killed, and the other two lost touch for 0.4 s.

**Cause.** librdkafka fails its requests at any broker that a Metadata reply leaves out. So a producer's replies were meant to keep a silent node for 13 s, at an alias. They left it out whenever it had no alias:

- before the node's next look at its peers, which is 50 ms away, or far more on starved cores;
- if the node had just lost most of the others;
- if the silent one was a coordinator that had none of this client's partitions.

That is from the code. The run did not log replies, so we do not know which of these it met.

**Fix.** A coordinator gets an alias too, and a node that has none stays at its own address.

**Test.** `TestALibrdkafkaProducersMetadataKeepsASilentBrokerThatHasNoAlias`.

**Cost.** If most nodes freeze at once, a producer's requests at those wait for its timeout, or for a Metadata reply 13 s later.
