# An old retry was refused under LogAppendTime

**This bug is open.** It was found by an independent test of retries, with a raw client.

**How it showed.** Ten batches had falling timestamps. Retries of the first five got OUT_OF_ORDER_SEQUENCE_NUMBER, though their events were in the log.

**The cause.** A search ended at the first later sequence with an earlier timestamp, which it took for a producer that had [begun again](h13-endless-searches.md).

**What was tried.**

| attempt | |
|---|---|
| Ignore that sign for the first twelve reads. | The sign may not come again, so a producer that had begun again waited for 995 gets. Never ending the search would do the same. |
| Remember the sign, and end the search after twelve reads. | The case above passes, as does the test of new starts. A retry from 1,800 segments back is still refused. It changes the simulator's schedules, and came too late to be run on all its seeds. It is left to land. |

**The test.** `TestAnOldRetryGetsItsOffsetUnderLogAppendTimeThoughTimestampsFall`.

Commit eb33a1b3 has a fix that narrows it. It is only in the history, since no time was left to run the simulator and the fault runs on it.
