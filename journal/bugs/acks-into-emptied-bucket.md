# acks-into-emptied-bucket

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** After its bucket is emptied, a node goes on acknowledging appends for a few seconds, and no node can read those from the bucket. Shown on the local store.

**Promise.** docs/guarantees.md, "Nothing is acknowledged that another node could not read" (26). It is outside that page's premise, that nothing else deletes from the bucket, and docs/troubleshooting.md admits it for 3 s (61).

**Cause:** an append waits only for its segment's put-if-absent, which an empty bucket grants. The cluster's record is read again only every few seconds.

**Without the trigger.** CONTROL=1 leaves the bucket alone, and passes.

**Test.** `make cases RUN=acks-into-emptied-bucket` runs `test/cases/acks_into_emptied_bucket.py`, and expects it to fail.
