# With a long --flush-interval, nodes that were cut apart fought over lanes

**How it showed.** In an independent test of settings, three nodes with `--flush-interval 1s` lost each other and kept the store. Living owners lost their lanes 12 to 76 times in 45 s, and acks took 24 s.

**The cause.** A watcher takes a chain that is still for about half a second for dead. An owner that had lost touch pulsed only once a flush interval.

**The fix.** A pulsing owner writes every 100 ms, whatever its interval. The other way was for the watcher's patience to follow the interval. But it would have to know the owner's, and takeovers would be as much slower.

**The test.** `TestACutBetweenNodesStartsNoFightWithALongFlushInterval` counted 67 takeovers without it.

**The cost.** While nodes are out of touch, a lane makes ten puts a second, where a long interval made fewer. Nothing changes at 100 ms or less.
