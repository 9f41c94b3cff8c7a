# DescribeLogDirs left partitions out

**Who found it.** An independent test of clients.

**How it showed.** In a rolling restart, Java's admin client got the sizes of some of a topic's partitions, and no error. While other topics were made and deleted, it got KAFKA_STORAGE_ERROR.

**The cause.** Each node lists the partitions that it owns, so one that was between owners was in no answer. And a node gave the error at the first size that it could not find.

**The fix.** A node tries again for up to 3.5 s while any partition that was asked for has no owner or no size. Then it gives that error.

**The cost.** That wait.

**The test.** `TestLogDirsAwaitAPartitionThatHasNoOwnerOrFail`.

**The second fix.** A partition that moved between two nodes' answers could still be in neither, since each answer was true when it was given.
With the first fix, the test that found it still got 3 short answers of 147 in a rolling restart. We take this for their cause, and did not trace them.
A node now gives the error for 6 s after a partition that was asked for has left it. So does one that has just joined, for the partitions that it found elsewhere: a client repeats its request at a stopped node's address.
`TestLogDirsAreWholeOrFailWhileLanesMove` had 7 short answers of 300 before, and `TestLogDirsOfANodeThatHasJustRestartedAreNotShort` failed too.

That costs 6 s of errors after each move or start. A client that asks the nodes further apart than that has made separate calls, and each answer is of its own time. Two nodes may list one partition, as two replicas would.

**A wrong step.** The wait first dropped its error whoever came to own the partition. An independent test then got 8 of 12 partitions with no error, in all 15 calls that waited, when a node lost the store.
The error now stays if the partition goes to another node (`TestLogDirsFailIfAnAwaitedPartitionGoesToAnotherNode`).

## After a pause

An independent test once got 16 entries for 12 partitions. In virtual time, a pause of a second does that to every call that is made during it.
The node woke with a view in which it still owned its lane, and the lane's replica gave the sizes. The successor had listed the same partitions.

A node now lets a second pass after any stall before it answers, and checks that it still owns each partition once it has the size. It gives the error to a request from before a pause, since the other answers are old by then.
`TestLogDirsHaveNoPartitionTwiceThoughANodeIsPaused` failed before. The cost is that second, and that error.

That test then failed in CI, and in about one repeat of 100. The lane was handed back to the woken node while it waited, so both answers were true, each at its time.
A node now gives the error for a partition that has come to it during the request: one that it first saw elsewhere or, after a stall, one that it has lacked or lost at any time. `TestLogDirsFailIfAPartitionComesFromAnotherNodeMeanwhile` failed before.
