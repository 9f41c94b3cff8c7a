# two-holders-at-close

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Under KIP-848 two librdkafka members hold the same partitions, with no fault. The first is closed while an assignment waits for its next poll, as in a rolling restart of busy consumers.
It leaves the group before its on_revoke has returned, the second is given the partitions meanwhile, and the commit that the first makes in on_revoke fails, so its events are handled twice.

**Promise.** under KIP-848 no partition has two readers (149, 217). taken-while-subscribing needs a change of subscription and a fault.

**Cause:** the client's (2.17). It sends its leave when the waiting assignment is done, and not when the revocation is. consumer.leave (internal/coordinator/group/consumer_heartbeat.go) frees the partitions at once, as Kafka 4.4 does, where this case shows the same.
PROTOCOL=classic shows the same with the default, eager assignor, when a revocation waits.

**Without the trigger.** CONTROL=1 polls once more before the close, and passes. BROKERS=HOST:PORT runs it against another cluster.

**Test.** `make cases RUN=two-holders-at-close` runs `test/cases/two_holders_at_close.py`, and expects it to fail.
