# certificate-passes-max-connections

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A user with max_connections=5 logs in by certificate, and keeps 50 connections open for as long as it likes, if they ask only for ApiVersions, as a
pool's warm-up or a health check does. They have logged in, so the ten seconds of a stranger do not end them either. The rule that keeps the last
sixteenth of a node's connections for other users goes by the same count.

**Promise.** docs/quotas.md, max_connections: "A user's open connections. One more is reset as it logs in" (test/promises.md 322).

**Cause:** internal/kafka/api/conn.go, Plan, calls countForUser only for a request that is not ApiVersions or SASL, though screenStranger has by then given
the connection its user, which exempts it from the timeout in CheckDeadlines.

**Without the trigger.** CONTROL=1 has each connection ask for Metadata too, and passes. Needs openssl.

**Test.** `make cases RUN=certificate-passes-max-connections` runs `test/cases/certificate_passes_max_connections.py`, and expects it to fail.
