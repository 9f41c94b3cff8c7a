# A hand-over to a node that had just woken was listed as "owner lost"

**How it showed.** `TestALaneIsSeenToBeHandedBackInABrowser` failed once in CI, and in about one run in ten on busy cores.

**The cause.** In the one such run whose logs we have, the old owner released the lane 1.2 s after the other node woke, and that node took it a second later "as watch".
We infer the rest from the code. A node that wakes hears nobody at first, so it watches the lane whose standby it is. That one step reads twenty seconds of a live chain, and ends at the seal of the hand-over.
The console's word came from the role with which the step had begun.

**The fix.** An owner that is in reach when the step ends, and has said that it gave the lane up, is not lost. The browser test is unchanged, and `TestAWatchThatEndsAtAHandOverHasLostNoOwner` has the rule.

**The cost.** None. The log and `driftlog_takeovers_total` still name the role with which the step began.
