# lag-seconds-too-high-after-import

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** After an import of a transactional topic, a group that has read and committed every event is shown as ever further behind.
It has committed just past its last event, as librdkafka does, so one commit marker is left. Where that transaction was made in Driftlog,
BEHIND BY stays at 0. Where it was imported, the figure and driftlog_group_lag_seconds rise until that partition gets another event,
so GroupFallingBehind fires for any quiet partition minutes after a migration.

**Promise** 337: "Broken by a figure that is too high". docs/monitoring.md excepts only an aborted transaction, or two transactions' markers.

**Cause:** internal/monitor/lag_seconds.go, firstUnread, allows for a marker by Parts.MarkedTo, which an import's spacers do not set (internal/format/transactions.go).

**Without the trigger.** CONTROL=1 makes the same transaction and commit in Driftlog itself, and passes. Needs Java, and Kafka 4's jars in $KAFKA_LIBS.

**Test.** `make cases RUN=lag-seconds-too-high-after-import` runs `test/cases/lag_seconds_too_high_after_import.py`, and expects it to fail.
