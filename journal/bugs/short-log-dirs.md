# DescribeLogDirs left partitions out

**This bug is narrowed, and still open** as `short-log-dirs`.

**Who found it.** An independent test of clients.

**How it showed.** In a rolling restart, Java's admin client got the sizes of some of a topic's partitions, and no error. While other topics were made and deleted, it got KAFKA_STORAGE_ERROR.

**The cause.** Each node lists the partitions that it owns, so one that was between owners was in no answer. And a node gave the error at the first size that it could not find.

**The fix.** A node tries again for up to 3.5 s while any partition that was asked for has no owner or no size. Then it gives that error.

**The cost.** That wait.

**The test.** `TestLogDirsAwaitAPartitionThatHasNoOwnerOrFail`.

**What is left.** A partition that moves between two nodes' answers can be in neither, since each answer is true when it is given.
With the fix, the test that found it still got 3 short answers of 147 in a rolling restart. We take this for their cause, and did not trace them.
`TestLogDirsHaveAPartitionThatMovesWhileTheyAreAskedFor` shows one node's part. Left to try: a node gives the error for some seconds after any partition that was asked for has changed owner.

**A wrong step.** The wait first dropped its error whoever came to own the partition. An independent test then got 8 of 12 partitions with no error, in all 15 calls that waited, when a node lost the store.
The error now stays if the partition goes to another node (`TestLogDirsFailIfAnAwaitedPartitionGoesToAnotherNode`).
