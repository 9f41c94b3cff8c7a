# connect-under-required-idempotence

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** The cluster's require.idempotence=true, which docs/clients.md offers against duplicates, makes a Kafka Connect source repeat its events. The worker has idempotence
turned on wherever it can be. Its task stays RUNNING and its events are stored, but its offsets never are, so each orderly restart of the task sends again all since the setting was made.

**Promise** 101. The setting does as promise 114 says, but no page warns of this, and no topic can be excepted.

**Cause:** Connect forces enable.idempotence=false on the producers for its own topics. internal/kafka/api/00_produce.go refuses those with errPlainInCluster,
"whatever the topic's own setting is".

**Without the trigger.** CONTROL=1 gives the setting to the source's topic alone, and passes. Needs $KAFKA_APPS.

**Test.** `make cases RUN=connect-under-required-idempotence` runs `test/cases/connect_under_required_idempotence.py`, and expects it to fail.
