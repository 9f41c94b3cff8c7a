# `driftlog audit --from @TIME` printed the whole log

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** Through a node, the command's own example `--from @-24h` printed every record from the first, and exited with 0. With `--store` it worked.

**Cause.** It called `position.resolve`, which takes a time for the start, and not `position.locate`. Its test asked from an hour ago, in a log that was a few seconds old.

**Fix.** It calls `locate`, as `consume` and `group seek` do.

**Test.** The audit log's test of real processes now also asks from a time to come.

**Cost.** None.
