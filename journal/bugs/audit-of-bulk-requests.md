# A request with 50,000 names held up every change for seconds

**How it showed.** `TestNoRequestCostsMoreThanItsSizeWarrants` failed when it first met the audit log. It allows 2 s. DeleteGroups took 2.8 s and allocated 465 MB where 315 are allowed, and AlterUserScramCredentials took 4.3 s.
IncrementalAlterConfigs, which changed one topic, took 2.9 s, apparently behind the outcomes of the first.

**The cause.** Each name had two records, and the chain takes 512 KiB a trip.

**The fix.** In a change of over 256 records, neighbours that differ only in their names become one record, with up to 256 `names` in its details. If they end differently the outcome is `partial`, and `errors` has those that are not done.
A request that repeats one partition's change lists it once: 50,000 repeats of a commit had taken up to 1.6 s.
Larger slots would have left the bytes and the allocations as they were.

**The tests.** That one, and `TestABulkChangeTellsHowEachNameFaredInFewRecords`. `TestALargeChangeSpansSlotsAndIsFoundByTime` now gives its records unlike details, so that they still span slots.

**The cost.** A reader that looks for a name must look in `details.names` too.
