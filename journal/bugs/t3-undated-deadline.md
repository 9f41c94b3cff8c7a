# T3: a deadline that was set without the store's time restarted at every takeover

**How it showed.** In a review, and then in a unit test. A part was enlisted while its shard's owner did not know the store's time, which is so whenever
that clock is in doubt. It was stored with no date and never got one. So every later owner gave it a whole timeout, and a dead producer could hold readers back
for as long as takeovers kept coming. An owner that took over while in doubt also kept its whole new timeout after the doubt had passed.

**The cause.** Deadlines were tied to the store's clock only at enlisting and at loading.

**The fix.** As soon as the time is known, an owner dates the parts that have no date, less the time that it has had them, and shortens the deadlines that it had to guess (`dateParts`).

**The test.** `TestADeadlineOutlivesTakeoversThoughTheStoresClockWasInDoubt`.

**The cost.** One more record for each such part. No format changes.

**While no owner knows the time,** each takeover still started the timeout again. Now such an owner records in each open part how long it has run, after half a second and then whenever
its own time has doubled, up to a minute (`countParts`). The next goes on from there. Time without an owner is not counted, so the timeout is late and never early.
The test is `TestADeadlineOutlivesTakeoversWhileNoOwnerKnowsTheStoresTime`. It costs those records. Release 0.1 has no transactions.

An independent review found that the count, as a new last field, closed the whole shard on an earlier build of version 2, which refuses bytes left over. It now shares the number that holds the part's date,
and such a build starts the timeout again (`TestAPartThatHasBeenCountedKeepsTheFieldsThatEarlierBuildsRead`). Until it is replaced, it also describes that transaction as begun far in the future.
