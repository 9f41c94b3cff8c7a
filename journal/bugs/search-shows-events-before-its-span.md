# search-shows-events-before-its-span

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** `consume --offset @TIME --until TIME`, and the console's search, give events from before the span, with no warning.
One till's clock was a month fast for one event. From then on, a search for any day's events also gives those of all the days between.

**Promise** 345: "Broken by a missed event, or one that does not match". docs/finding-events.md: "--offset @TIME and --until TIME give the span."

**Cause:** cmd/driftlog/consume_filter.go, passes, and internal/batch's Filter hold each event to the span's end only. Its start is just a seek.

**Without the trigger.** CONTROL=1 leaves that one event out, and passes.

**Test.** `make cases RUN=search-shows-events-before-its-span` runs `test/cases/search_shows_events_before_its_span.py`, and expects it to fail.
