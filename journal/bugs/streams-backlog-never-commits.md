# streams-backlog-never-commits

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** An exactly-once Kafka Streams application that has a backlog never commits anything. It has the stock settings, and commit.interval.ms=1000, as the manual says.
It only copies a topic of 1 KB events. No fault is needed: a backlog is there after any outage or deployment. Each try times out, is aborted and begins again,
and leaves megabytes of aborted events in the output topic.

**Promises** 101, 23 and 24. docs/compatibility.md says that Streams needs no "setting that it would not need on Kafka", and docs/transactions.md says "Raise Kafka Streams' commit.interval.ms to 1000".

**Cause:** in one commit interval Streams fills its producer's buffer, up to 32 MB. A partition takes five batches of 16 KB for each trip to the store, about 600 KB/s,
so the flush outlasts Streams' transaction.timeout.ms of 10 s. The coordinator then fences the transaction (machine.hear in internal/coordinator/transaction/parts.go),
though it is making steady progress. docs/clients.md tells of that rate, but only that "events wait in the producer".

**Without the trigger.** CONTROL=1 sets batch.size=262144, and passes. So does CONTROL=kafka, which runs the stock settings on Apache Kafka ($KAFKA_LIBS).
PARTITIONS and INTERVAL change those. Needs $KAFKA_APPS.

**Test.** `make cases RUN=streams-backlog-never-commits` runs `test/cases/streams_backlog_never_commits.py`, and expects it to fail.
