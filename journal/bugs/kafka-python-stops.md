# kafka-python sends nothing after a delivery timeout (open)

**Found by** the tests of producers that give up.

**How it shows.** A proxy breaks each connection that brings an append, until one has timed out. The producer (3.0.12) then sends no Produce at all, however well the node is.

**The cause** is the client's. When a batch expires during a retry, it clears its producer id and stays in the state READY. It asks for an id only in the state UNINITIALIZED, and sends nothing without one.

**No answer mends it,** since the client asks nothing afterwards. A node could only keep the batch from being retried. A broken connection is retried whatever a node does, and a final error in place of each retriable one would fail events in every takeover.

KafkaJS also needs a new producer once it has run out of retries, if the batch was stored after all. It gives that sequence to other events for ever, and each gets a clear error. `TestAProducerThatGivesUpAndGoesOnGetsNoFalseAck` has that.

**The test.** `TestKafkaPythonGoesOnAfterADeliveryTimeout` is expected to fail.
