# Two backlogs outlast the simulator's bounds

**Both are open.** The simulator found them at a2c21acf, after other fixes had given every seed a new schedule. Neither broke a rule of safety. No fix has been tried.

## small-cuts-after-slowness

In seed 4914 the store took 1 s for a minute. The lane had one segment in flight, and cut at 200 bytes. It had committed four batches a segment before, and committed one afterwards, eleven times a second, so an ack took over 15 s.
The cut shrinks with the window at once, and grows by a 128th of each segment. That is as old as 5b3c11be. A node's least cut is 128 KiB, with many in flight.

To try: remember the size that has landed, and go back to it as fast as the window grows.

## slow-sweep

In seed 6398, four lanes wrote over 2,000 packs of a few hundred bytes in 25 s, while nodes failed. Each node then read about 50 packs a second without a pause, and deleted dead ones as it went. After a minute 48 were left.

To try: begin with the packs of the epoch that has just ended, where the dead ones are.

## The marks

[backlogs.go](../../test/sim/backlogs.go) prints an expected failure for each exact symptom. The seed must then finish in as long again, and goes on through all its other checks.
