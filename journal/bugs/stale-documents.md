# Documents said what was no longer true

**Found by** an independent reading of the documents of 5b3c11be, and by later readings of the fixes.

| what was false | now |
|---|---|
| The README said that its first three issues need a lost object, and that Kafka does the same in all others. | Both sentences are gone. The list is generated from test/known, and has every open bug. |
| docs/testing.md said that no fault run in CI has TLS or transactions. | It names `make chaos-all-features`. |
| docs/promises.md had the verdicts of 8396291, and cited bugs that had been removed. | It has those of [the latest check](../check-of-promises.md). |
| docs/guarantees.md said that a retry of a deleted batch of format 1 can be stored again. | That was fixed. What is left is listed as `format-1-retry`. |
| A slow node that may only be full was a mere caveat. | It is listed as [`slow-or-full`](slow-or-full.md). |

**Cause.** The pages were written by hand, and nothing compared them with the list of bugs.

**Tests.** test/known fails if the README or docs/known-issues.md differs from that list, and test/docs if a link is broken. Other prose is checked only by readers.
