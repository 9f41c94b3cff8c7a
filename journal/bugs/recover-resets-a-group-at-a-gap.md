# recover-resets-a-group-at-a-gap

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** After `recover`, a group that has missed only markers and aborted events is out of range. Stock librdkafka goes to the end, and skips committed events that are kept.
HOW=expired (default): the group stands at the marker of the last transaction that it read, and a lifecycle rule takes that pack before the recovery.
HOW=open: a trim has gone through a dead producer's open transaction, which the recovery aborts.

**Promise.** docs/transactions.md, "A consumer that stands before a partition's start is not out of range if it has missed only markers and aborted events" (412), 10.

**Cause:** internal/tools/recovery/write.go, log.state, has only a Gap that the old cluster had for that very start. It has none for a start that the recovery
chose, and drops the OpenGap. The report does not name the group.

**Without the trigger.** CONTROL=1 starts the old cluster again, whose own retention or abort does the same deletion, and passes.

**Test.** `make cases RUN=recover-resets-a-group-at-a-gap` runs `test/cases/recover_resets_a_group_at_a_gap.py`, and expects it to fail.
