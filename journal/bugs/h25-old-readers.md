# H25: readers that never advanced stopped all other readers of old events

**How it showed.** Four consumers fetched the same old offsets again and again. A consumer of another topic then got nothing from packs until they had gone.

**The cause.** A replay's share of the memory shrinks when others come, and it gives back what it has read ahead. But it kept the first block of every partition,
and those alone could fill the memory.

**The fix.** A replay that is over its share also gives back first blocks that its consumer has had 2 s to take. It keeps one partition's in any case.

**The test.** `TestConsumersThatNeverAdvanceLeaveMemoryForOneThatDoes`.

**The cost.** When memory is short, a slow consumer's blocks may be read from the store twice.
