# H9: under a throttle appends collapsed, and returning groups fell further behind

**How it showed.** An independent check gave three nodes a store that takes 120 requests a second, and 12 MB/s of events. Before any group had returned, acks took 7 s at the median and
85 s at p99, and two requests in three got a 503. Events were late, and returning groups never caught up.

**The cause.** A new cluster begins with a lane on each node, and three lanes flush 130 times a second. Only the classes below flushes gave way to 503s. The refusals then made
puts late, and the answer to late puts is smaller segments, which need still more requests. The cause that the row first had, small shares for each replay, had been mended with [weights](../cold-reads.md#shares-by-weight).

**The fix.** When over a sixth of a node's flushes are refused, the store is *rationing* (`internal/store/driver/ration.go`). Each request then costs three times as much of the node's budget, no flush is paired,
and while refusals go on, lateness of up to 2 s shrinks no window. That ends a minute after the limit was last touched.

**The tests.** `TestFlushesAreRationedOnlyWhileTheyAreThemselvesTooMany` and `TestWhileTheStoreRationsRequestsFlushesAreFewerAndNotCutSmaller`. The same check, with the same seed, then kept
every promise: ack p99 was 239 ms, no probe was late, and all groups caught up.

**The cost.** Acks take about 30 ms longer at the median, and 55 at p99, during such a throttle and for a minute after it. A store that allows fewer than about 16 puts a second for each busy lane still slows appends.
