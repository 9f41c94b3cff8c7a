# audit-log-flood

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A user who may only read a topic in a group adds to the audit log without bound, by committing an offset to and fro. Each step back is two records that are kept for ever, with no counting of repeats as for denials.
The case prints the rate, and the time that an administrator's change takes meanwhile. A consumer with assign() that retries an event by seeking back does the same.

**Promise.** none names a bound. docs/audit.md says that the log "is kept for ever", that no client can change it, and that "Refusals that are alike are counted"; quotas are to keep one user from taking all the room (322).

**Cause:** call.beginCommits (internal/kafka/api) records each non-member's commit that goes back, with all its partitions, and nothing limits those.

**Without the trigger.** CONTROL=1 commits only forward, and passes.

**Test.** `make cases RUN=audit-log-flood` runs `test/cases/audit_log_flood.py`, and expects it to fail.
