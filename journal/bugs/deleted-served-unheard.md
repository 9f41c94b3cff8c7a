# deleted-served-unheard

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Two nodes lose the store but not each other. A third starts just then, has the store, and reaches neither. It takes their lane and deletes its events, while the old owner, which misses no peer, serves on.
It needs nft, so run it in a network namespace of its own. EARLY=SECONDS starts the third node that long before the outage (1.2). If the owner learns of it from the store first, the case passes.

**Promise.** DeleteRecords is exact, and other nodes serve deleted events for 5 s at most (196).

**Cause:** a lane's last owner is spared the bound of 3 s on its log's age while it is in touch with all the peers that it knows of (journal/bugs/deleted-events-at-a-replica.md).

**Without the trigger.** CONTROL=1 lets the third node reach the others, and passes.

**Test.** `make cases RUN=deleted-served-unheard` runs `test/cases/deleted_served_unheard.py`, and expects it to fail.
