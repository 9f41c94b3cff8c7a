# The fault runs excuse too much of a late delivery

**This is open, and the aim of 10% is not met. Each run prints its excused share, which is 34 to 43%. A narrower check was built in commit d08b231c, and taken out again.** [An independent review](../reviews/held-lookups.md) found that 28 to 49% of a run was excused time. Any member's wait, and any kill, excused all of a group's partitions.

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

The 3.48 s made a wait at the partition's own node a tie too. Only the chosen row was measured again with that.

**Why it was taken out.** Two histories were too few. The next `make chaos` passed it, and the next `make chaos-fresh`, with seed 643679976, did not.

## The stalls, traced

| stall | cause | now |
|---|---|---|
| franz-go, 2.18 s, in a one-way cut. No check explained it. | It was [sent round to an alias](sent-back-to-an-alias.md) of the node that refused it. | Fixed. |
| librdkafka, 6.5 s, of which 3.9 s had no tie | It was [waiting to dial a node again](librdkafka-backs-off.md). | Listed as `librdkafka-backs-off`. |
| franz-go, 3.16 s, of which 2.04 s had no tie | Two lost checks of its position, and [a second's rest after each](behind-a-heartbeat.md#franz-go-then-rests-for-a-second). The tie allowed 1.25 s until it fetched elsewhere, and it took 1.27. | It is `behind-a-heartbeat`. |
| librdkafka, 3.48 s | Its fetch stood [behind a FindCoordinator](held-for-an-owner.md#a-hold-of-35-s). | `held-for-an-owner` has that figure, and a test. |

## Why it has not come back

These are all the histories that have owners and turns. Each cell has the excused share, and the most that was left of a late delivery, of which 2 s fails a run.

| run | today's check | the narrower check |
|---|---|---|
| `make chaos`, until its machine stalled | 34.5%, under 0.9 s | 24.0%, 1.07 s or less |
| `make chaos-fresh`, until its machine stalled | 38.9%, 2.18 s (the alias) | 27.1%, 2.18 s, and otherwise 1.07 s |
| `make chaos` | 35.1%, 0.33 s | 23.1%, 0.70 s |
| `make chaos-fresh`, seed 643679976 | 40.7%, 0.65 s | 25.5%, 3.93 s, 2.04 s and 1.48 s |
| `make chaos-all-features`, twice | 42.4% and 43.2%, 0.29 s | 23.5% and 24.5%, 0.57 s |

The shares are of whole runs. Two more ties would make the narrower check pass them all, but they would be fitted to the very stalls that they excuse. It had been fitted to the first two histories already, and failed on one of the next two long ones.
Of the four long histories, two had a stall that it lacked a tie for. Nothing shows that the next would not, so it would fail `make chaos` by chance. It needs a dozen histories that it was not fitted to, and then would still excuse a quarter of a run.

**What did change.** Each run prints its share by bug, and the most that was left of a late delivery. One excuse was added, which is tied to its client, node and partition. Without it the fourth history has 1.76 s left.
Its tests are `TestTheExcusedShareCountsEachPromisedSecondOnce`, `TestATimeCountsAsExcusedThoughNoEventWasLate` and `TestOnlyAPartitionThatWaitedForLibrdkafkaToDialANodeAgainIsPutDownToItsBackoff`.
