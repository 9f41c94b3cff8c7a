# An independent review of lingering, ties and the end that comes apart

These are the last four changes in [the file on late batches](../bugs/l11-late-batches.md).

## Found

- **Beside an earlier build, a straggler could win a tie.** That build passes a count on unchanged, though it has stored later batches. A count's name now depends on the partition's end: `TestACountThatAnEarlierBuildHasPassedOnBreaksNoTie`.
- **A stop could take over 2 s with a slow store,** with or without lingering. That is [fixed](../bugs/late-exit.md).
- **Lingering repeated events if the store turned slow just as the node stopped.** The node held batches through a late hand-over, passed them on, and had to exit before the acks.
  At 0.7 to 1.2 s a request, six producers had 54 events stored twice in 27 stops, against none without lingering. Now it ends once the hand-over is late: `TestAStoppingNodeLingersNoMoreOnceItsHandOverIsLate`.
  That left 8 stored twice. Some 200 were reordered either way, against 101 without lingering. With the usual store, 24 stops reordered 2 events of 14,700, which we did not trace.
  That has since been [narrowed, and what is left is an open bug](../bugs/lingering-in-a-stall.md). A build without it repeats events too when the store is slow: 21 in one of three runs at a steady 0.2 to 0.5 s.

## Tried, and not found

- With the store at a steady 0.2 to 0.5 s a node does not linger. At 0.12 to 0.35 s it sometimes does, and no event was stored twice in 18 stops.
- Three nodes were stopped at once, six times. Nothing was lost or repeated, two events were reordered against ten before, and no stop took 0.9 s.
- No trial lost an event that had an ack. `make order` and `make test-upgrade` passed, and so did a fault run with 26 orderly stops.
- By reading only: no idempotent batch is passed on while a node lingers, release 0.1 never sees a legacy, and the simulator's clients have neither counts nor shared ids, so its seeds are dealt as before.

Not tried here, but [since](../bugs/lingering-in-a-stall.md#the-first-reviews-mends-and-doubts): kafka-python may move later batches to another node in the 250 ms for which an unread request waits on its old connection. And an id that was once shared, as when a producer's successor starts beside it, stays so for as long as owners remember it.

## Changes to tests

All are as strict. Two fakes have a new method that is false unless a test sets it, a helper takes a number if one is set, and one comment changed.
The two new expected failures each excuse one outcome: a refusal as a straggler, and the end of a connection.
