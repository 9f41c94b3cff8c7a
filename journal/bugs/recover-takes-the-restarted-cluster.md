# recover-takes-the-restarted-cluster

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A versioned bucket is emptied by mistake. The node serves nothing more, so someone restarts it, and it founds an empty cluster.
The operator stops it and follows "Rebuild after objects were deleted". `recover` looks only at the EMPTY cluster, fails for want of its catalog, and does not mention the one whose
objects are all there as old versions. No flag chooses that one. Needs MinIO in $MINIO.

**Promise.** 308; docs/recovery.md, "If the S3 bucket has versioning, stop the nodes and follow the same steps on it".

**Cause:** internal/tools/recovery/recovery.go, Examine, takes the mark from the newest version of `cluster`, and nothing looks at its earlier ones.

**Without the trigger.** CONTROL=1 has no restart, and passes.

**Test.** `make cases RUN=recover-takes-the-restarted-cluster` runs `test/cases/recover_takes_the_restarted_cluster.py`, and expects it to fail.
