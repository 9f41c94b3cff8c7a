# lag-seconds-starts-again

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A stalled group's BEHIND BY, and the metric driftlog_group_lag_seconds, fall to 0 and start again when a transaction ends in its partition.
The group has been stuck at one event for 90 s. That event is still unread, but a later transaction makes the figure that of the next offset.

**Promise** 337: "at most about half a minute short ... Broken by a figure that is too high, or that starts again."

**Cause:** internal/monitor/lag_seconds.go, firstUnread. If any marker lies past the commit, it dates the offset after the commit, taking the
one at the commit for a marker or for an event that is "about as old".

**Without the trigger.** CONTROL=1 sends the later event without a transaction, and passes.

**Test.** `make cases RUN=lag-seconds-starts-again` runs `test/cases/lag_seconds_starts_again.py`, and expects it to fail.
