# rebuild-after-a-fork-lacks-a-slot

**Open.** It came with [the rule for given-up histories](recover-takes-another-history.md), and b3a6dea9 does not have it. Left to try: use such a slot if a lane has seen it.

**Found by** an independent test with real processes.

**How it showed.** A bucket was once put back to a backup, and nodes went on. Later some of its objects are deleted by mistake, among them both copies of a catalog slot from before that restore, but not slot 0.
The slot's version is there, and it is of the current history, but `recover` does not use it. Needs MinIO in $MINIO.

**Promise.** 308; docs/recovery.md hides only what "was deleted before that".

**Cause:** internal/tools/recovery/histories.go, lineage.has, hides every deleted slot that was WRITTEN before the fork, whenever it was deleted.

**Without the trigger.** CONTROL=1 leaves out the restore, and passes.

**Test.** Its script and its entry for the known issues are in [a patch](../patches/three-late-finds.patch), since it was found while the last run of CI was under way.
