# metrics-show-denied-topic

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** /metrics gives a user the name and the traffic of a topic on which an ACL denies that user everything.

**Promise.** docs/security.md, "Who may do what": /metrics "has the name and lag of each group and topic, unless an ACL denies that user Describe
on it", and "a client cannot learn whether something that it may not describe exists" (test/promises.md 67 and 68).

**Cause:** internal/node/http.go, serveHTTP, puts only the lag registry through monitor.WithoutDenied. The node's own registry has
driftlog_topic_produced_bytes_total{topic}, driftlog_topic_consumed_bytes_total{topic} and driftlog_producer_held_back_seconds{topic}, and is not filtered.

**Without the trigger.** CONTROL=1 makes the same topic and denial, but sends it no events, and passes.

**Test.** `make cases RUN=metrics-show-denied-topic` runs `test/cases/metrics_show_denied_topic.py`, and expects it to fail.
