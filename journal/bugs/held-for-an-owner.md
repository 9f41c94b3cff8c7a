# Fetches wait behind lookups that are held for an owner

**This bug is open, as `held-for-an-owner`.** Like [behind-a-heartbeat](behind-a-heartbeat.md), it was hidden while `late-delivery` excused every delay.

**How it showed.** [An independent review](../reviews/changed-fault-tests.md) found delays of 1.2 to 1.8 s with this cause in two histories, and one of 2.58 s on shared cores.
Then a run of seed 275936127 on eight cores had one of 2.04 s. A one-way cut had moved two lanes and 79 partitions. Two sound nodes each held a member's OffsetForLeaderEpoch
until its timeout of 0.75 s. We take the rest of the delay to be franz-go's wait before it asks again.

| option | |
|---|---|
| Answer at once that there is no owner. | Not tried. The hold is there because clients back off for longer after that answer than a takeover lasts. |
| Give clients no leader epochs, so that they never ask. | That needs brokers whose addresses outlast their nodes. |
| **List it by itself.** | Chosen. A lookup's first second counts, with as long again to catch up, but only if a takeover or a move came from 1 s before it to 3 s after. |

The check is still far narrower than at 7108f58, where any delay was expected. [A review](../reviews/held-lookups.md) found it wider than its evidence: a change of owner on any lane excuses all of a group's partitions.

## A shorter wait for a failed owner

Those 0.75 s were not a hold. A member gave the owner 600 ms to confirm its lane, if the feed was on time when the question came, and only then asked the store, which takes two round trips or more.
An owner that has just failed was always on time. Now it has until its feed is 300 ms late, and no time if the view has no owner.

In [the runs in virtual time](behind-a-heartbeat.md#making-way), 120 of each, that took the late groups from 9 to 3, and the OffsetForLeaderEpoch requests that timed out from 46 to 1.
A longer series had 56 such timeouts in 320 runs, against 85 before both changes. They come in clumps, nine groups at a time, so that count says little.

**What is left.** franz-go's first Metadata request after a failure is held for up to 0.85 s: 150 ms for the news, and 700 ms for an owner. A client with short timeouts gives up at 0.75 s, and asks again.
The hold was not shortened, since a stock franz-go that is told of no leader waits 5 s. The excuse stays.

## Narrowed

A member now waits for its owner's confirmation only until its feed is 300 ms late, and not at all if the lane has no owner. That was carried over from the work [above](#a-shorter-wait-for-a-failed-owner) while it was set aside.
`TestAQuestionWaitsForAnOwnerThatHasJustFailedOnlyUntilItsFeedIsLate` fails without it. The cost is an earlier look at the store.

## A hold of 3.5 s

[A narrower check](delivery-excuses-after-failures.md) found a sound node that held librdkafka's FindCoordinator for 3.5 s, and the Fetch behind it on the same connection. That history has it twice.
Each lookup came within 20 ms of a failure. The first time, five nodes had failed, and the last lane was taken after 3.7 s. The second time, a node was isolated while the store was slow.

A lookup that finds no owner waits 0.7 s, and is then given the node that it asked. But one that finds a silent owner [waits for the next](../../internal/kafka/routes/coordinators.go), for as long as any request may.
`TestAFetchIsNotHeldBehindALookupOfACoordinatorThatHasJustFrozen` shows that, with a store that takes no puts. The histories do not say which node coordinated the group, so there it is inferred.

Ending that wait 0.7 s after the owner is given up would take a few lines. It was not tried: the member would soon have to look again, and may then ask the frozen node, which [costs it its session](../sessions.md).

## At a member that is cut off from its owner

`make chaos` failed on this in a run of all CI, where no excuse covered it, since no lane had changed hands. A franz-go group got events of twelve partitions 2.7 s after their acks.
The member's link to its owner had been cut 0.7 s before the client asked it for its coordinator. A node names a silent coordinator only after 2.5 s, counted from the question if it had no link open, in case that node is frozen.
The client gave up after a second. Its OffsetForLeaderEpoch was behind the lookup on that connection, and it asked that again a second later. [One earlier run](../fault-runs-by-chance.md#other-ways-to-fail-with-no-wrong-answer) may have had the same cause.

| option | |
|---|---|
| Name a silent coordinator after 0.7 s. | Not tried. Under stalls the view keeps a frozen node about that long, and a client that is sent there loses its session. |
| **Use what the forwarder has found.** | Chosen. After 1.2 s without an owner that its peers hear, a member already holds itself cut off. It then names that owner, once its own question has gone unanswered for 0.5 s. |

The half second is for a node that wakes from a pause, which is cut off by that rule while its view is stale. In virtual time the lookup took 2.5 s in six seeds of six before, and under 0.75 s in 60 of 60 after.

A second reader saw one new risk. If peers' word that they hear an owner is over a second late, a member takes a frozen owner for one that is cut off, and now names it sooner.
In the failed run members found themselves cut off seven times, each in an episode of a cut or of slowness.

**What is left.** A lookup in the cut's first 0.2 s is still held for over a second. One at a node outside the owner's crew, or at one with no seat, waits 2.5 s as before. Our first test cut off what we take for such a node, and showed no gain.
