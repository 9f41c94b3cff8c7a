# connect-source-never-commits

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A stock exactly-once Kafka Connect file source, given 2,500 lines of 10 KB, commits none of them. Its task fails as fenced after a minute, with no fault,
and the same follows each restart, since it begins with the same lines.

**Promise** 101 (docs/compatibility.md: Connect needs no "setting that it would not need on Kafka").

**Cause:** Connect gives its producers max.in.flight.requests.per.connection=1, so a partition takes one batch of 16 KB for each trip to the store: a quarter of the 600 KB/s
in docs/clients.md, at best. One poll of 2,000 lines is one transaction, and outlasts transaction.timeout.ms. The coordinator then fences it (machine.hear in
internal/coordinator/transaction/parts.go), though it is making steady progress.

**Without the trigger.** CONTROL=1 gives the connector producer.override.batch.size=262144, and passes. So does CONTROL=kafka, which runs the stock settings on Apache Kafka ($KAFKA_LIBS).
Needs $KAFKA_APPS.

**Test.** `make cases RUN=connect-source-never-commits` runs `test/cases/connect_source_never_commits.py`, and expects it to fail.
