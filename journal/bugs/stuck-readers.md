# Consumers that repeat one old fetch starve the others

**How it showed.** In an independent test of real processes, 32 of them starved another topic's consumer for as long as they stayed.

**The cause.** `dropLongestHeld` spares each replay's last cursor.

**The fix.** The invariant is that no consumer has to do anything for another to get memory. Replays wait in line. The first takes what others [have been sent](caught-up-pins.md), then what they hold beyond their shares,
and after 2 s whatever a fetch has already found. A last cursor's block is spared only until then, so no get is wasted on a consumer that keeps asking.

**The tests.** `TestConsumersThatEachRetryOnePartitionStopNoOtherReaderOfOldEvents` and `TestEveryConsumerThatAdvancesGetsItsEventsInOrderAndWithinTheMemoryWhateverOthersDo`.

**The cost.** While memory is short, a consumer that repeats a fetch, or takes over 2 s for a chunk, may have it read again.
