# An event keeps its own age

**The problem.** A pack had one stamp: the store's time when it was written. Independent tests of real processes found five faults that come of that.
[Merges](bugs/retention-after-merging.md) and [passes](bugs/retention-after-cleaning.md) gave old events the newest stamp. [Downtime](bugs/retention-after-downtime.md) gave them a new one.
[A clock that had jumped](bugs/future-stamp.md) gave one that never came. And the windows that kept a base's packs of one age made [passes slow](bugs/windowed-pass.md).
Any cure had to keep every stamp at or after its events' appends, and leave buckets that commit 5b3c11be can go on with.

The options below were weighed by reading. Only the chosen ones were built.

## Joined events

| option | why not |
|---|---|
| Marks in the root | Every checkpoint and parcel grows, and an old node that folds them away writes a checkpoint that differs from the fold. |
| A stamp for each chunk | A quiet partition's hours are one chunk. Smaller chunks cost readers a ref each. |
| Producers' timestamps | They play no part, by promise. |
| **Marks of offset and time in the pack's head, as a hint** | Chosen. An old node skips them, and drops them if it merges: late, never early. |

Ages are thinned to 15 s, or 1/256 of the time since. The gap is measured from the age before, so the error does not add up over passes.
The first idea for wide merges was a budget of ages for each pack, shared among its sections. With 512 partitions that is a tenth of the span, far over a minute.
So a merge that would have over 65,536 ages is not made. A lane with over 130 partitions that each get an event every 25 s, and under 3 kB/s in all, has up to eight times the packs for that.

Retention and the survey of compacted partitions now read a merged pack's head when its ages can matter. If it cannot be read, they go by the stamp.

## Late packs

The store's `LastModified` of a segment is at hand in a listing. By itself it is unsafe in two ways. The store's clock may have been behind, which only the writer could know.
And a segment counts only once those before it have landed, which after an outage may be minutes later. So a segment says what its writer knew of the clock, and the time is the greatest so far in the chain.
A time in the header alone would be too early by the length of an outage.

Late events get packs of their own, 32 at most in a round, and no ages. So a ref that has never been merged needs no look at its head, and old nodes gain too.
A first plan dated only inherited segments, which leaves a pause and an outage under one owner.

## Stamps in the future

Lowering every stamp that lies ahead was the first guess, and is dangerous. A machine that shares its clock with its store and boots in 1970 would lower them all, and everything would expire when the clock was set.
Bounding each stamp by the next has the same fault: one early stamp would take all earlier packs with it. So a pack says if it was stamped in doubt, and only such a stamp is lowered.
An independent review found that a mere flag leaves the same danger to a pack that was once doubted for nothing, as after a suspend. So the pack has the earliest of that day's clocks, and is never lowered past it.
The lowering is done by the rewrite that sparse packs get, so it outlasts the owner and needs no new record.

A pack of an older build has no such mark. While its stamp is in the future, it goes with the first later event that expires. Compaction still waits for its date.
