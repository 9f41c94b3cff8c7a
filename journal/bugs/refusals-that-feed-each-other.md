# Refusals of resent events fed each other for hours

**Found by** an independent test of [the fix for new epochs](l19-new-epochs.md), which brought it.

**How it showed.** A producer repeats equal events with coarse timestamps, and fails one event, as for its size. Its new epoch then begins, in some partition, with an event like a stored one.
That refusal raises its epoch in all partitions, which brings the next. If the repeated events kept changing, only 1,024 runs of refusals in each partition ended that.

**The cause.** Each partition was judged by itself, and the only sign of a repeater was that a refused event came yet again.

**The fix** is in [repeaters.go](../../internal/log/lane/repeaters.go). An owner counts a producer's *rounds* over all its partitions. A round begins with a match of a batch that was stored since the last round began, so one lost connection makes one round however many partitions it had.
A round is *calm* unless an append of that lane has waited for a second within the last 30 s. A retry, or a new epoch over an uncommitted batch, begins the calm count again.
Each connection has its own count, since a client that has lost an ack comes on another. So the first batch of an epoch now names its connection to the owner, in a field that earlier builds ignore there.

| the producer | is let in after |
|---|---|
| has two identical events in that partition: in the new batch, or in those that were compared | one calm round, or 64 of any kind |
| stores five batches or fewer in each epoch, dated in whole seconds | 8 calm rounds |
| the same, with any other timestamps | 64 calm rounds |
| any other | 1,024 rounds |

Both signs are needed. Long epochs have enough events to show a repeat. Short ones may never show one, since it is just the second of each pair that is refused.

| reasoned about, and not built | why not |
|---|---|
| Let a producer in at its first repeat. | One that sends a constant payload twice in a millisecond would store every outage's copies. |
| One low bound on rounds, or on time | A throttled store gives an impatient producer many rounds of true copies. |
| Match only if the following events match too. | That is no bound for batches of one event, or of equal ones. |

**A wrong step.** The first version counted calm rounds, and repeats, for the whole producer. An independent reading saw that a cut between client and node leaves the lane calm.
Equal heartbeats in one topic would then have let in the copies of distinct payments in another, at the second cut. We had also given a test late puts to make it pass, which hid that. It is as it was again.

**The cost.** A producer that is let in stores true copies. One whose events all differ gets there only if it loses acks that often, while the lane is well, and sends all those copies on one connection. Through a node of an earlier build no round is calm.
The counts are in the owner's memory, so a new owner begins them again.

**On a bad store.** One run of the independent check, on four cores, had no copy among 349,191 events. Its impatient Java and librdkafka producers failed 8,294 of 32,154, of which 684 were refused, and all had acks again afterwards.
That run was of the first version.

**With librdkafka,** in one run each. A producer sent "+1" with whole seconds to 24 partitions, and one event that was too large. At 450 events a second it failed 728 before the fix and 234 after, and at 50 a second 77 and 19.
All four chains ended within 4 s, so only the scripted test has one that would last. Beside equal heartbeats, five cuts stored four payments twice under the first version, and none now. Nor did eleven cuts with whole seconds.

**The tests** are `TestRefusalsDoNotFeedEachOtherThoughTheRepeatedEventsKeepChanging` and `TestCopiesAreRefusedInOneOutageAfterAnotherButNotForEver`.
