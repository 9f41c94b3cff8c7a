# throttled-restart-starves

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** One node is killed about 9 s after a checkpoint of its busy lane, and starts again on a store that allows 15 requests a second. That is twice what docs/sizing.md asks for each
quiet node, and the lane's slots take 25 s to read. The lane has no owner for 110 s to over 170 s: the store serves four to six times the gets that are needed, and refuses
twenty or more for each. It does end, by chance. The script waits for 90 s.

**Promises** 24 (it recovers by itself) and 414 (consumers read on without an owner).
Likely cause: the node also looks at its ownerless lane (replica.liveDriver.Look), even with no consumer. chain.Follower.readHeads starts the gets of all slots at once, and folds none unless all come.
The look is ended after 15 s, and the next starts from nothing. Those gets take most of what the store allows from the takeover.

**Without the trigger.** CONTROL=1 allows 1,000 requests a second, and passes. LIMIT, SECS and READER=0 vary it.

**Test.** `make cases RUN=throttled-restart-starves` runs `test/cases/throttled_restart_starves.py`, and expects it to fail.
