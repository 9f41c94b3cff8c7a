# console-search-ends-early

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** The console's search with an "until" misses an event inside its span, says "Found 0", and offers no "Search on".
One event in 50 is from a till whose clock is an hour fast. All go through one stock producer, which batches them. `consume` finds the event.

**Promise** 345: "consume and the console find each event with a key, a header or a time, within the limits that the page gives." The only such limit
in docs/finding-events.md is 1,000 events in a row that are past the span. Here no two in a row are.

**Cause:** internal/monitor/browse.go, BrowseHere, reports as a page's time the greatest timestamp of one batch, and internal/console/page/browser.js,
search, gives a partition up when that is late for two pages in a row. So two events with a wrong clock can end a search.

**Without the trigger.** CONTROL=1 sets that clock right, and passes. Needs Node.js, to run the console's own script.

**Test.** `make cases RUN=console-search-ends-early` runs `test/cases/console_search_ends_early.py`, and expects it to fail.
