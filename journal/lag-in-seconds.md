# Lag in seconds

## The problem

The alert on lag began at a million events. A stalled ledger of 100 events a second reaches that after nearly three hours.

## Where the time comes from

The options were weighed by reading, and only the last was built.

| option | why not |
|---|---|
| The timestamp of the event at the commit | It is the producer's clock, so a replayed or imported event raises a false alarm. A group that is catching up would also cost a chunk from the store for each partition at each scrape. |
| The coordinator remembers each partition's end at each scrape, as Kafka's exporters do | A coordinator changes every few minutes while nodes fail, and the next would begin at zero. The alert would never fire. |
| The time since the last commit | A group that commits all the time can still be hours behind, and one on an idle topic is not behind at all. |
| Interpolating between the stamps in a partition's root | It needs no get, but one of those refs can span hours of uneven traffic. |
| **The stamp from which retention counts** | Chosen. It is stored already, survives every failure, and costs only pages of the index, which are cached. |

A stamp is that of the event's first pack, so it is up to 25 s late on a quiet lane, and merges thin [ages](ages.md) a little more. An event that is in no pack counts as new.
Every error is thus on the low side, as is that of a page that cannot be read within 250 ms. So the metric gives the longest wait that it knows of, even while some partition's owner does not answer, where the count of events is left out.
The price is that it stays low while the store takes no packs. *PackingBehind* is the alert for that.

The question rides on the one that a scrape already puts to each owner, so a frozen owner delays a scrape no more than before. Nothing runs while nobody asks.
`driftlog status` at first put one question for each group, and each went on to every owner. It now puts one for all.

## Markers

Many clients commit just past their last event, which leaves its transaction's marker unread for ever. That is one event of lag, but would be hours in seconds.
Where any marker lies past the commit, the offset after the commit is dated in its place. Two markers in a row, or an aborted transaction, still count on an idle partition. To tell those from events would take a read of the log.

## Tests

`TestAStalledGroupsLagIsGivenInSecondsThroughTheLossOfEveryNode` has whole nodes, events whose timestamps are years old, and a trailing marker. `TestAnOffsetIsDatedNoEarlierThanItsAppendAndNotMuchLater` has 21 hours of merged packs.
