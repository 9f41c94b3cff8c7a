# The fault runs excuse too much of a late delivery

**This is open. A narrower check was built in commit d08b231c, and taken out again.** [An independent review](../reviews/held-lookups.md) found that 28 to 49% of a run was excused time. Any member's wait, and any kill, excused all of a group's partitions.

**The change.** A history now has each partition's owners, and where each consumer fetched it. The checker ties each wait to its member and to the partitions that it can have delayed, and the time to catch up is halved.

**The measure** is the share of partition-seconds in which a stall would have been excused, whether or not there was one. Time outside the promise's conditions, 8 to 12% of a run, is printed by itself. The review's figure included most of that.
We did not count only the time in which a partition delivered nothing. That figure would be small, and say nothing of what a run can miss.

These are the first 825 s of one `make chaos` and one `make chaos-fresh`. The machine was then starved for 90 s, and both runs broke the promise under the old check too.

| option | excused | most left of an event that took over 2 s |
|---|---|---|
| Ties to the member, and few to the partition | 30%, 32% | 1.0 s or less |
| Ties to the partition | 29%, 31% | 1.0 s or less |
| **Those, and half the time to catch up** | 24%, 26% | 1.07 s |
| Those, and no time to catch up | 15%, 16% | 1.44 s |
| No time to catch up, and a new owner is no tie | 11%, 11% | 3.48 s, which fails |

Two histories cannot show that the fourth row never fails by chance, and [catching up after an outage](p1-late-delivery.md) is a real cause. So we chose the third.

**Our wrong guess** was that ties would remove most of the excused time. But a run has about 285 changes of owner or leader epoch for each partition, so nearly every wait is close to one.

**What the histories showed.**

- The table leaves out one stall that no check, old or new, explains. In a one-way cut of 3 s, a node that was named as a partition's owner refused franz-go's fetch eight times, until the cut ended. The event took 2.18 s. The cause is not traced.
- The 3.48 s is `held-for-an-owner`. Five nodes failed at once, and a sound one held librdkafka's FindCoordinator for 3.5 s. Its fetch at that node ended with it. So a wait at the partition's own node became a tie too. Only the chosen row was measured again with that.

**Why it was taken out.** Two histories were too few. The next `make chaos` passed it, and the next `make chaos-fresh`, with seed 643679976, did not. There a librdkafka group got events after 6.5 s, of which 3.9 s had no tie, and a franz-go group after 3.2 s, with 2.04 s left.
The old check puts both down to listed bugs. We did not trace whether they are new stalls or missing ties. Until that is done, the narrower check would fail `make chaos` by chance. Histories still have what it needs.
