# An import before the raise made an earlier build report damage

**Who found it.** An independent test of upgrades.

**How it showed.** A cluster at write version 2 imported a transactional topic, and went back to its old build. That build's `driftlog verify` called the bucket damaged, although its nodes served the events.

**The cause.** Nodes stored batches that cover a gap at any write version. The import's journal knew that old builds misjudge them, and only said so.

**The fix.** Such a batch needs write version 3, whose builds all know it. The import stops there with the reason, leaves the topic locked, and goes on after the raise. A topic with no gaps is imported as before.

**The test** is `TestNoGapIsImportedAtAWriteVersionWhoseBuildsCallItDamage`.

**The cost.** Before that raise, no topic can be imported that is transactional or compacted, or that does not start at offset 0.
