# acl-filters-stall-appends

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A node with --memory 256MiB has 60,000 ACLs. Two administrators each revoke 3,000 of them by name, in a request of 130 KB. For as long as they are weighed, 15 s here, the node then
answers no append and no fetch of any client.

**Promise.** docs/limits.md, "Fetch never waits behind such requests, and nor does a Produce" (test/promises.md 110).

**Cause:** that of many_acl_filters. weighPolicy scans all ACLs for each filter (internal/auth/extent.go) while the request still has the charge for decoding,
128 times its frame (call.admit in internal/kafka/api/weights.go). Each is let in on a quarter of the memory for requests, and
overdraws the rest (readCall in internal/kafka/transport/conn_read.go), so two leave none. One such request alone holds nobody up.

**Without the trigger.** CONTROL=1 revokes the same ACLs by one filter each, and passes.

**Test.** `make cases RUN=acl-filters-stall-appends` runs `test/cases/acl_filters_stall_appends.py`, and expects it to fail.
