# H1: a partition stopped for good at a large batch

**How it showed.** With no fault, stock Java and franz-go never got past a batch that was larger than their limit for a partition, or than the
room in a reply, while other partitions were busy. No error was reported.

**The cause.** Only the first partition that has anything to give may pass a reply's limits (KIP-74), and two things kept a partition from being that one.
A session went on after the last partition that had batches. When the last one always had some, the order never changed.
And live partitions were read before those in packs, so an old batch was never first, whatever the request's order.

**The fix.** A session moves the partitions that had batches to the back, as Kafka does. A read of packs may pass the limits if nothing before it
in the request has batches, and later reads are then dropped until the reply fits, or has only that batch (`internal/serve/reading/room.go`).

**The tests.** `TestALargeBatchIsServedWhileTheSessionsOtherPartitionsAlwaysHaveSomething` and `TestTheFirstPartitionWithAnythingGetsItsBatchThoughItIsOld`.

**The cost.** A consumer whose reply is full of live events can have some of them put off by one fetch, to make room for an old batch.
