# An event was late when two owners froze in turn

**This bug is fixed for a cluster of up to eight nodes.** Nothing is lost.

**How it showed.** In [a fault run](../check-of-promises.md), two reads took 2.3 and 2.4 s just after two owners had frozen 0.9 s apart. The checker named them `late-under-load`, and they were not traced.

**The trace.** In virtual time we froze the owner of an event at its ack, and all others but one of four nodes a little later. A new reader tried the last node every 250 ms.
With a gap of up to 0.7 s the event was read within 1.6 s, and from 1.1 s the successor had served it. A gap of 0.9 to 1 s was the worst.

**The cause.** The successor is named 0.9 s after the first failure. If it freezes just then, the node that is asked misses it at about 1.4 s, and names itself.
But it had begun to read the lane from the store only at 0.9 s, and that took up to 1.1 s.

| every node begins to read the lane at | runs with a gap of 0.9 to 1 s | over 1.75 s | the slowest |
|---|--:|--:|--:|
| 0.9 s | 150 | 26 | 2.01 s |
| 0.3 s, as the successor does | 150 | 1 | 1.75 s |
| **0.5 s** | 120 | 0 | 1.65 s |

**The fix** is the last row, in `planVacancy`. It leaves the store to a takeover after a kill, which is mostly over by then.

**The cost.** Every node of up to eight now reads a lane whose takeover lasts 0.5 to 0.9 s, as it did for a longer one.

**The tests.** `TestEveryNodeOfAFewGetsReadyForReadersBeforeTheSuccessorIsNamed` fails without it. `TestAnEventIsReadableWithinTwoSecondsThoughOwnersFreezeInTurn` is the trace, which seldom failed before.

**What is left,** under `late-under-load`. In a larger cluster the second reader is chosen only once the first has failed, and then begins to read.
We did not try to reproduce two other reports: [a failure that met a hand-over](../release-check.md), and [readers that were not sent elsewhere in time](../judging-transactions.md#the-late-reads).
