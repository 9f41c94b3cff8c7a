# An independent review of `scripts/race-flags`, and of two suspicions

## The overlay: as strict, and nothing found

- The lock is the runtime's own, which the detector does not see. The acquire and the release around a firing use the same context and addresses as before.
- Four races were planted with a timer between the two writes, and each was run 10 times with the overlay and 10 without. Two were always reported by both. Two, behind a receive from a timer's channel, were missed by both in 19 runs of 20 or more: Go's one context for all timers orders those writes.
- It cannot deadlock, by the runtime's source. No caller holds a timer's, a heap's or a channel's lock when it takes this one, and its holder neither parks nor fires another timer.
- `test/racetimers` passed 110 times, with 1 to 32 threads and with constant collection. `make test` does not build it, and `make check` only reads it.

## [The suspicions](reviewers-mends.md#not-proved): both proved, and fixed

| What | The test |
|---|---|
| [An earlier build's late slot hid a new cluster's mark](../bugs/l18-emptied-bucket.md) from a second node, which then wrote a record without it. | `TestAnEarlierBuildsLateSlotDoesNotHideAMark` |
| [A member that was given a partition back was fenced](../bugs/h26-unseen-revocation.md), though it polled at two fifths of its rebalance timeout. The test plays the client's part. | `TestAMemberHasItsRebalanceTimeoutToLetGoOfWhatItHasJustTaken` |

No existing test was changed.
