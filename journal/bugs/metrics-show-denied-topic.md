# metrics-show-denied-topic

**Found by** an independent test with real processes.

**How it showed.** /metrics gives a user the name and the traffic of a topic on which an ACL denies that user everything.

**Promise.** docs/security.md, "Who may do what": /metrics "has the name and lag of each group and topic, unless an ACL denies that user Describe
on it", and "a client cannot learn whether something that it may not describe exists" (test/promises.md 67 and 68).

**Cause:** internal/node/http.go, serveHTTP, puts only the lag registry through monitor.WithoutDenied. The node's own registry has
driftlog_topic_produced_bytes_total{topic}, driftlog_topic_consumed_bytes_total{topic} and driftlog_producer_held_back_seconds{topic}, and is not filtered.

**Fix.** Every series of `/metrics` passes the one filter, also at a node that is in doubt.

**Test.** `TestMetricsLeaveOutTheLagOfWhatTheirReaderIsDenied`, whose denied topic now has traffic.

**Cost.** None.
