# A late Add at a new coordinator lets an abort reverse a commit

**This bug is open, as `reversed-by-a-late-add`. No fix has been tried yet.** It is what is left of [reversed commits](reversed-commit.md).

**How it showed.** In an independent test of that fix, with raw requests, a producer committed and its coordinator was killed. A copy of its AddPartitionsToTxn then reached another node, on a connection from before the commit.
Its abort succeeded in four cases of four, and `read_committed` served the event. 5b3c11be does the same.

**The cause.** A new owner does not know which connections its predecessor's producers have left behind, so it takes the copy for the start of a new transaction.

**Left to try.** Have an Add pass the gate as EndTxn does. That may widen `abort-after-a-lost-add`.

**The test.** `TestALateAddAtANewOwnerLetsNoAbortReverseACommit` is expected to fail.
