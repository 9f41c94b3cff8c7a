# java-cannot-go-on-after-timeout

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A stock Java 4.4 producer whose transaction has timed out, and which then commits, can neither abort nor go on. Nobody has taken its id,
yet it is told "there is a newer producer with the same transactionalId". An application that does as the manual says ends there.

**Promise** 411 (docs/transactions.md, "Timeouts": "a commit gets PRODUCER_FENCED. The producer may abort and go on, unless another has taken its id";
only kafka-python is excepted). Java takes PRODUCER_FENCED for fatal. Apache Kafka 4.4 ends such a producer too, with INVALID_TXN_STATE, but promises nothing else.

**Cause:** EndRequest.repeat (internal/coordinator/transaction/requests.go) gives a commit after a timeout PRODUCER_FENCED even under KIP-890,
where TRANSACTION_ABORTABLE exists. An abort in place of that commit is taken, and the producer goes on.

**Without the trigger.** CONTROL=1 has it send one more event before it commits, so that it hears INVALID_PRODUCER_EPOCH first, and passes. Needs $KAFKA_LIBS.

**Test.** `make cases RUN=java-cannot-go-on-after-timeout` runs `test/cases/java_cannot_go_on_after_timeout.py`, and expects it to fail.
