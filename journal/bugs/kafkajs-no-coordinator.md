# KafkaJS stops if it cannot ask for its coordinator (open)

**Found by** an independent test, and first listed among [the suspected bugs](suspected.md).

**How it shows.** A proxy before the only node breaks one connection, at its FindCoordinator. The consumer (2.2.4) crashes with "Failed to find group coordinator", and does not start again.

**The cause** is the client's. `withBroker` asks each broker once and swallows the errors. The error that follows is not retriable.

**A node has no part in it:** in the test none gets the request. Nodes already name a coordinator even while a group has no owner.
Listing each node under several ids would buy more tries, but KafkaJS [mixes up the ids at one address](l9-kafkajs-one-leader.md#a-fresh-id-for-the-one-leader-was-tried-and-failed), and its producer then drops events.

**The test.** `TestKafkaJSAsksForItsCoordinatorAgain` is expected to fail.
