# A node took over 2 s to exit while the store was slow

**How it showed.** An independent review slowed the store to 0.7 to 1.2 s a request, and sent SIGTERM. Seven of 18 stops took over 2 s, and one took 2.5 s.

**The cause.** The hand-over ended late, and the node then waited four round trips for its [receipt](l17-lost-segments.md), whatever time it had left.

**The fix.** That wait ends 1.8 s after the stop began. In the same trial none of 45 stops then took 1.85 s. The test is `TestAStoppingNodeWaitsForNoReceiptPastItsTimeToExit`.

**The cost.** Such a receipt has been sent, but is not sent again, and may not land. The stop then leaves as few witnesses as one whose store refuses the receipt. Nothing that was acknowledged depends on it.

**Since then** the wait ends at 1.7 s, with the drain, to leave more time for the exit on a busy machine.
