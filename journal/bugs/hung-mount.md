# A mount that hangs could use up a node's threads

**How it showed.** An independent review suspected it, and the code bears it out. It was not seen on a real mount.

**The cause.** With `--store file://`, a call that hangs in the kernel cannot be cancelled, and keeps its thread. The driver dropped such an attempt and sent another,
ten a second for as long as nothing was answered. The Go runtime ends a process at 10,000 threads, and their stacks pass `--memory` sooner.

**The fix.** At most 512 calls are under way. The others wait, and leave when their attempt is dropped.

**The test.** `TestCallsToAMountThatHangsAreBounded`, in which a pipe stands for the mount.

**The cost.** If 512 calls hang for good on one file, the node loses the rest of the store too, and gives up its lanes as in an outage.
