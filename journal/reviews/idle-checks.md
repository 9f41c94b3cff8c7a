# An independent review of an idle lane's checks, and of KafkaJS's replies

It covers [the checks by which an idle owner vouches](../bugs/l14-woken-owners-echo.md#an-idle-owner), and [leaving a partition out of KafkaJS's replies](../bugs/l14-member-behind.md).

## Found and mended

- **The checks hid that puts were slow.** Ten quick gets a second set a quiet node's `Health.Latency`, by which all its waits go.
- **Refused checks piled up.** 100 pings made 1,918 gets of a store that answered 503.

## What the checks cost

Four real nodes took an event every 700 ms, or every 2.3 s when puts were slow, for 35 s on a store of 30 to 150 ms. These are single runs on a busy machine: without checks, with the first ones, and with the mended ones.

| the store | members' looks | gets | puts-if-absent | median ack, ms |
|---|---|---|---|---|
| is well | 0, 0, 0 | 273, 574, 568 | 51, 51, 51 | 109, 111, 97 |
| takes up to 4 s for 5% of requests | 0, 0, 0 | 282, 594, 643 | 52, 53, 55 | 114, 112, 111 |
| fails 15% of requests before it applies them, and 15% after | 7, 1, 41 | 565, 858, 1,736 | 84, 70, 94 | 122, 109, 127 |
| is 1.5 s slower for puts | 224, 315, 228 | 2,919, 5,740, 3,240 | 169, 348, 174 | 1,592, 1,583, 1,602 |
| takes 20 requests a second in all | 3, 14, 8 | 475, 12,020, 6,005 | 65, 2,836, 2,511 | 108, 18,407, 13,855 |

The last row is a cost that stays. That cluster made about 11 requests a second, and now makes 19. At a limit that is near or below what it needs, its retries crowd each other out, and acks take many seconds.
Without checks that happened at a limit of 14. With the mended ones it happened at 20, and for part of a run at 30. A busy lane alone makes 44.

## Not found, by reading

- Open records are never collected, so an absent one is proof. Only a 404 for the key counts: a 403 or a missing bucket vouches for nothing.
- A put that wins was sent before any successor's open record, which needs that slot to be filled.
- No test in CI bounds the gets of a cluster with members, and the bound of `quiet-bill` is on puts and lists.
- A partition is left out only beside another's events, so never for a client that fetches one at a time. No other client that looks like KafkaJS was run.

## The changed test

`TestAnOwnerThatIsReplacedUnawaresVouchesForNoReplica` went from an expected failure to a plain one, which is stricter.
