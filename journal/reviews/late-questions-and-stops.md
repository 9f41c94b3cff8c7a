# An independent review of two small fixes

Neither changed an existing test, and both stand.

## [Asking peers once the seal has landed](../bugs/l17-lost-segments.md#asking-too-early)

- **No false damage.** A rival took the lane over, committed, and had the old epoch collected, at each step of a takeover and on both sides of the question.
  Each takeover was overtaken, and then ended where the rival had: `TestARivalThatOvertakesAtAnyStepIsNotTakenForDamage`.
- **An owner that the seal has just deposed still answers.** It gives its state to its replica before it drops the lane. That is from the code.
- **No new hang.** The wait has the same limit, which begins later. The journal understated that cost for seals of several rounds, and left out that a late answer has less time.
- **The seeds are as they were.** The simulator asks no peers, and the store gets the same requests in the same order. Six seeds had the same traces with and without the fix.

## [Waiting when another node has just gone](../bugs/c-franz-go-refused-twice.md#several-orderly-stops-at-once)

- **No stop is unbounded.** Both new waits end with the 1.2 s of the hand-over, and a node decides once, so further stops do not prolong it.
  Six real nodes were stopped in turn, four at once, all at once, and beside a dead and a frozen one. The longest stop took 1.6 s. When all went at once, none took over 0.25 s.
- **Lingering.** Its limits are fixed when the stop begins, so the wait does not move them.
- **A cost to kafka-python without idempotence,** which is paused until the node exits. With five nodes stopped in turn or four at once, its slowest ack took 1.4 to 7.4 s in eight trials, against 1.1 to 4.5 s without the fix.
  Every event was acknowledged. Those are too few trials to size the cost, and we did not trace the longest waits. The promised 0.75 s is for a single fault.
