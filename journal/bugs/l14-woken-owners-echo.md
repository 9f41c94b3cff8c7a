# L14: a former owner that woke vouched for its members' replicas

**How it showed.** Seed 501222 of the simulator, on 5a71fb2, as a stale replica. A node woke three epochs after it had lost its lane, and fed a node that had just started.
That one took its replica for current, though it lacked events that had been acknowledged over a second before.

**The cause.** After a pause an owner's own "nothing more" waits for a confirmation of the lane. Its echoes did not, and a member says the same on their word.

**The fix.** Until the lane is confirmed, an echo says that a put has been undecided for an hour, so it vouches for nothing. The feed asks for that confirmation. Messages keep their format.

**The test.** `TestAnOwnerThatWakesVouchesToItsMembersOnlyIfItStillOwnsTheLane`. In the simulator an owner that woke after it was replaced now vouches for nothing, and that seed passes.
It leaves out the confirmation of an owner that has kept its lane, which would deal a third of its seeds anew ([the review](../reviews/woken-feeds-and-small-nodes.md)).

**The cost.** A node that has been paused makes one more trip to the store for each feed, after the pause and on each lane that it takes later. Its members serve events meanwhile, but must look at the store to say that there are no more.

**A member that was suspended.** An independent review found that a replica's age went by the monotonic clock, which stands still while a machine is suspended. So for up to 600 ms after it woke, a member said that there was nothing more, as of before.
The replicas' clock now leaps 1.6 s at each pause that either clock shows (`TestAMemberThatWasSuspendedLooksAgainBeforeItSaysThatThereIsNothingMore`). The cost: if the wall clock is stepped ahead by over a second, a member's readers may have to retry once.

**A stall of under a second.** Peers give an owner up after 0.4 s of silence, so a stop that is too short to count as a pause can cost it its lane. It then vouched until its next put or probe was decided, and its members could pass the 600 ms.
For 2 s after any stall of over 200 ms, echoes now wait for a confirmation too (`TestAnOwnerThatStallsForUnderASecondVouchesOnlyIfItStillOwnsTheLane`). That costs such a node one trip to the store for each feed.

**A suspension of under a second** made no leap, and was missing from the replicas' ages. Their clock now goes, from each look of the pause watch to the next, by whichever of the two clocks has moved more (`TestAMemberThatWasSuspendedForUnderASecondLooksAgain`).
So it never goes back, and a wall clock that is slowed or set back does not hold it up. The cost: a step ahead ages the replicas by as much, until the next echo or look. `TestElapsedGoesByWhicheverClockHasMovedMore` moves the two clocks apart.

## An idle owner

That was listed as `stale-for-a-moment`, and is fixed. No fault run has shown it, and the simulator cannot, since it holds a replica only to what its own owner acknowledged.

An idle owner looks for a seal once a second, and vouched in between. One that loses a peer pulses, and one that hears of a successor stops. So it had to be replaced before it noticed either, while a member that had not heard of the successor still reached it.
`TestAnOwnerThatIsReplacedUnawaresVouchesForNoReplica` fails without the fix.

**Built, and not kept.** In `feed.Source.take`, an echo gave as undecided at least the age of the lane's last confirmation, and the feed asked for another once that was 100 ms old. That is 12 lines, outside what the simulator runs.
The test above no longer showed the bug, and the 13 tests of `copies_test.go` and `readable_test.go` in `test/e2e` passed, once. One idle lane with one feed, for 30 s of virtual time and 300 echoes, without it and with it:

| a get takes | gets | echoes 300 ms old or more | 500 ms or more |
|---|---|---|---|
| 20 ms | 31, 300 | 0, 0 | 0, 0 |
| 150 ms | 31, 150 | 0, 151 | 0, 0 |
| 300 ms | 31, 83 | 21, 299 | 0, 188 |

The gets would add about $9 a month to an idle lane with members. The last column is why it was not kept: an echo ages by up to two trips to the store in place of one, and from about 500 ms a member cannot tell a partition's end.
So a store that is merely slow would hold up fetches at all members at once. By the code, the same goes for busy lanes and slow puts; that was not measured, and no fault run was made.

**The fix: checks that overlap** (`laneio/vouch.go`). At each ping of a feed, unless it had just sent a put, the owner got the next epoch's open record. If that is absent no successor has acknowledged anything, whatever puts are in flight.
A commit counted as such a check, as of when it was put, so a busy lane made none. An echo gave as undecided at least the age of the last one. That is 70 lines, outside what the simulator runs.
It closed the bug too, and the same 13 tests passed, once. An echo now aged by one trip to the store and up to 100 ms:

| a get takes | gets | echoes 300 ms old or more | 500 ms or more |
|---|---|---|---|
| 20 ms | 30, 330 | 0, 0 | 0, 0 |
| 150 ms | 29, 328 | 0, 0 | 0, 0 |
| 300 ms | 29, 328 | 0, 300 | 0, 0 |
| 450 ms | 29, 328 | 34, 300 | 0, 299 |
| 600 ms | 29, 328 | 93, 300 | 31, 300 |

The gets add about $10 a month to an idle lane with members. Then four real nodes served twelve partitions, with ten events 6.3 s apart. These are the median and the longest time from an ack to its read, in ms, without it and with it, in one run each on a busy machine:

| the store is slower by | Java, librdkafka, franz-go | Sarama | kafka-python | KafkaJS |
|---|---|---|---|---|
| 200 to 600 ms | under 20 in both | 1 and 3; 1 and 48 | 4 and 9; 6 and 14 | 2 and 10; 5 and 135 |
| 1 s | under 20 in both | 63 and 522; 226 and 573 | 38 and 115; 274 and 681 | 307 and 1,260; 507 and 1,137 |
| 2 s | under 450 in both | 1,288 and 3,255; 541 and 2,856 | 185 and 673; 339 and 734 | 9,744 and 18,722; 34,754 and 63,232 |

KafkaJS read nothing until the store was well. That has been [mended since](l14-member-behind.md), and with both changes its longest wait at 2 s was 2.1 s. Sarama and kafka-python cannot be told that a partition has no known end, so their events wait beside the quiet partitions.
Holding their fetches for 3.5 s in place of 750 ms did not help them at 1 s, and made kafka-python twice as late at 2 s.
A fault run on a store of 200 to 600 ms (seed 11, `--duration 30s --rate 200 --only "cut between nodes"`) kept the 600 ms with the checks and without. Both broke bounds of time that are not promised on such a store, and it did no worse with them.

**The cost.** Those gets, and those two clients are later on a slow store. No fix can do without such a wait.
A member knows that there is no successor only by a request to the store, since one may be cut off from both it and the owner. If requests take L, the newest answer that it can have is to one that was sent L ago.
A successor that is nearer to the store may have acknowledged events all that while, less its own takeover. So a right "nothing more" must wait for as long as L exceeds 600 ms and that takeover. The checks wait about 200 ms more than the excess over 600 ms.
A successor that waited before its first ack would only move that threshold by its wait, and a takeover may take only 1.5 s after a kill.

**Mended after [an independent review](../reviews/idle-checks.md).** The checks were ordinary urgent requests. So they crowded a quiet node's slow puts out of its measure of the store's latency, and each one that the store refused was retried, 190 times a second in all.
A check is now one attempt, which counts for nothing in the store's health, and is given up after 2.4 s and four round trips (`TestQuickChecksDoNotHideThatPutsAreSlow`, `TestChecksThatTheStoreRefusesDoNotPileUp`).
They still use ten requests a second of a store's limit, and where many requests fail, members look at the store more often.
