# Behind a door, librdkafka skipped the first events of a transactional topic that was made again

**Found by** an independent test of clients, with no fault.

**How it showed.** A consumer had read to the end of a topic whose last event was a transaction's. The topic was deleted, made again and given 30 events, and the consumer got the last 19.

**The cause.** A node makes up three kinds of marker: [the last one for librdkafka](close-skips.md), one that crosses [a trim's gap](commit-at-a-deleted-marker.md), and one for aborted batches that KafkaJS would misread.
All had leader epoch -1. A client takes its position's epoch from the last batch, and checks no position that has none. The gap's marker did that to Java too.

**The fix.** Each has the epoch of the batch that it stands for. If a gap is older than the epochs that a partition remembers, it has the oldest of those, which ends no earlier than the start.
A librdkafka with no door still gets [no epochs](../librdkafka-deadlock.md).

**The test** is `TestAMarkerThatIsMadeUpHasTheLeaderEpochOfTheOneThatItStandsFor`. It costs nothing.
