# Downtime starts the retention of unpacked events again

**This bug is open, as `retention-after-downtime`. No fix has been tried yet.**

**How it showed.** In an independent test of real processes, an event outlived its retention by as long as the only node was stopped.

**The cause,** by reading. `Packer.Pack` stamps inherited segments with the present.

**Left to try.** Stamp them by the store's time of the newest of them.

**The test.** `TestEventsFromJustBeforeAStopExpireOnTime` is expected to fail.
