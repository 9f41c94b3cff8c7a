# kafka-go reads aborted events under ReadCommitted

**This bug is open, as `kafka-go-reads-aborted`. No fix has been tried yet.**

**How it showed.** In an independent test of clients, kafka-go 0.4.51 returned all 365 offsets of a log with 191 committed events. Five other clients returned the 191.

**The cause.** The client ignores a reply's list of aborts, and the flag of a control batch.

**Left to try.** Leave those batches out at the node, as for [close-skips](close-skips.md).

**The test.** `TestKafkaGoThatReadsCommittedGetsOnlyCommittedEvents` is expected to fail.
