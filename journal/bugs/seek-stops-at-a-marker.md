# A seek by time stopped at a transaction's marker

**Found by** an independent test of transactions.

**How it showed.** Five transactions had one event each, stamped an hour ago. A seek to the last one's time gave offset 1 for 8, and its reader got four events from before that time. Kafka does the same.

**The cause.** A marker had the node's time, and counted as an event.

**The fix.** A marker has no timestamp. Making the search skip markers was the first idea, but their times are in the index too, so each such seek would have read the whole log.
For the same reason, markers that earlier builds wrote still stop a seek, until they expire or are cleaned. Such a seek is early, and never late.

**The test.** `TestASeekByTimeFindsAnEventAndNotAMarker`.

**The cost.** A tool that shows control records shows no time for them.
