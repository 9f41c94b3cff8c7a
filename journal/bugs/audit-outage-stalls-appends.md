# audit-outage-stalls-appends

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** The store fails only requests under audit/. An operator meanwhile moves 24 groups of 512 partitions back with "driftlog group seek". Those fail, as they
should. But for as long as they are retried, other clients' appends at the node wait for up to 3.5 s each.

**Promise.** docs/audit.md, "while the store refuses writes under audit/, changes fail, though producing and consuming go on".

**Cause:** internal/kafka/api/08_offset_commit.go, offsetCommit, waits for the audit log in beginCommits while it still has the charge for decoding, 128 times
its frame (inOrder and LowerChargeAfter). So 190 KB of such commits take all of the memory for requests with --memory 256MiB, and 1.7 MB with 2 GiB.
txnOffsetCommit does the same.

**Without the trigger.** CONTROL=1 has the same fault, and has the commands delete the groups, which fails too, and passes. CONTROL=well seeks with no fault, and passes.

**Test.** `make cases RUN=audit-outage-stalls-appends` runs `test/cases/audit_outage_stalls_appends.py`, and expects it to fail.
