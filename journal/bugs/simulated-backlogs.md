# Two backlogs outlast the simulator's bounds

**Both are open.** The simulator found them at a2c21acf, after other fixes had given every seed a new schedule. Neither broke a rule of safety. No fix has been tried.

## small-cuts-after-slowness

In seed 4914 the store took 1 s for a minute. The lane had one segment in flight, and a limit of 200 bytes. It had committed four batches a segment before, and committed one afterwards, eleven times a second, so an ack took over 15 s.
The cut shrinks with the window at once, and grows by a 128th of each segment. That is as old as 5b3c11be. A node's least cut is 128 KiB, with many in flight.

To try: remember the size that has landed, and go back to it as fast as the window grows.

## slow-sweep

In seed 6398 a lane had 3,253 packs of a few hundred bytes, and its change of owner left 256 dead. After a minute 48 were left.

We first wrote that the sweep had run without a pause. An independent reading of the trace found two of 7 and 9 s, which fit the simulator's gaps between chores. A real lane goes on at once after it has deleted something.

To try: have the simulator do the same, which may make this mark needless.

## The marks

[backlogs.go](../../test/sim/backlogs.go) prints an expected failure for each exact symptom. The seed must then finish in as long again, and goes on through all its other checks.
The same reader found that neither can hide a failure of safety, and that both were too wide. The first now takes a slow store, and the second one large lane. The first still counts the answers to retries as acks, and the second does not ask which lane has the dead packs.
