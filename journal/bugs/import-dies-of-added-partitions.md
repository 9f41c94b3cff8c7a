# One of two imports died when a topic grew

**Who found it.** An independent test of `import`.

**How it showed.** Two followers ran, and the source's topic gained a partition. One exited with INVALID_PARTITIONS. No data was harmed.

**The cause.** Both asked the target for the partition, and the second was refused. A run that looked at the source before the growth, and at the target after it, was refused too, for a topic with too many partitions.

**The fix.** In both places the run counts the partitions again before it gives up. To retry every INVALID_PARTITIONS would hide a real limit for ever.

**The test** is `TestAnImportGoesOnIfAnotherAddsTheSamePartitionsFirst`. The fix costs one request on those two paths.
