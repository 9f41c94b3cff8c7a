# `driftlog produce` called a stored line not stored

**Found by** an independent test of the operator's tools.

**How it showed.** An ack was lost, and the user lost the right to write before the retry. The account said "Not stored" of a line that was in the log, so whoever resumed from it stored the line twice.

**Cause.** The account went by the last attempt's error.

**Fix.** A denial is certain only if it answers the first Produce of its flush. Any other leaves its lines in doubt. franz-go does not say which batches it has sent again, and its hooks show a broken connection
but not a REQUEST_TIMED_OUT, so watching for failed requests would not have done. A refusal of a line's content stays certain, since a node [answers a stored batch's retry](l4-retry-after-recompression.md) before it judges that.

**Test.** `TestADenialOfARetryLeavesItsLineInDoubt`.

**Cost.** If a right is revoked during a round of several requests, its denied lines are "may or may not be stored", even if none was sent twice.
