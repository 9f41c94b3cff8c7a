# `verify` passes a copy of a running cluster whose transactions are torn (open)

**Found by** an independent test of restores.

**How it shows.** A bucket is copied in the order of its keys while transactions commit on two lanes. `verify` passes the copy, and a cluster on it serves one half of about a tenth of them.

**Cause.** Each lane is copied as of another moment, and each is sound by itself.

**Not tried yet.** `verify` could compare each producer's epoch in the partitions with its coordinator's record. That would find only a partition that is ahead of its coordinator, and only under KIP-890.
A coordinator forgets a transaction's partitions once their markers are committed, so its state does not show a partition that is behind.

**Test.** `TestVerifyFailsACopyThatHasHalfOfATransaction`, which is expected to fail.
