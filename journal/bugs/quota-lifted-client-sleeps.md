# quota-lifted-client-sleeps

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** An operator types producer_byte_rate=100 for 100MB, sees the mistake, and removes the quota 3 s later. A stock Java producer that sent one 100 KB event
meanwhile was told to wait 1,000 s, and obeys: its open connection sends nothing more, and its next events fail after delivery.timeout.ms (shortened here to 20 s).
A new producer works at once. Only a restart of the client, or of the node, ends it sooner.

**Promises.** 321 (a change of a quota reaches open connections in a second), 320 (no error), 24.

**Cause:** internal/kafka/api/quotas.go, throttleMillis, sends the whole debt (up to 24 days) as throttle_time_ms. The node's own wait follows the change, but the client's cannot.
The node leaves the next request unread anyway, so it could cap what it tells clients at about a second.

**Without the trigger.** CONTROL=1 sets the quota that was meant, 100MB, and passes.

**Test.** `make cases RUN=quota-lifted-client-sleeps` runs `test/cases/quota_lifted_client_sleeps.py`, and expects it to fail.
