# An independent review of the fixes for a damaged store

It covered L15 to L18, H16, H21 and stray keys, and looked mostly for new harm on a sound store.

## Found and fixed

Both are in [the store's clock](../bugs/l15-store-clock.md), and each has a test that failed first.

- A virtual machine that had been stopped for over a day stamped its packs that much early, so their events could expire at once.
- A machine whose clock is hours off never let anything expire again after a suspend.

## Tried, and nothing found

- A takeover was interrupted before each of its requests, while the owner's segments were collected, it stopped and left a receipt, or its puts landed past an empty slot.
  None called the lane damaged (`TestNoTakeoverFindsDamageInALaneThatOnlyMovesOnMeanwhile`). The simulator has neither receipts nor a replica's witness.
- Nodes that start at once on an empty bucket, buckets of every earlier format, and the alerts under `promtool`: their tests pass.
- By reading only: every use of the store's time while it is zero, and a receipt as release 0.1 sees it. No stored format or peer message has changed.

## Read, and not proved

- A store that fails ten listings in the middle of a takeover, as in a short outage, makes that takeover send 512 gets.
- While the clock is in doubt, a segment whose gets fail is set aside only once appends wait for packing, and not after 30 s. Old packs are read as recent ones are, within that allowance.
- A virtual machine that was stopped for over a minute, and whose clock nobody sets, lets nothing expire until it is restarted. The alert fires.

## Changes to tests

- `TestAQuietLaneIsPackedAndItsSegmentsCollected`: as strict for the reader. The takeover's one listing is the cost of L17, but could have been of packs, which was weaker. It must now be of segments.
- The expected failures `lost-last-segment` and `clock-wrong-at-start` each name one symptom, and fail on any other. Their journal files say what is left to try.
- The review changed the new `TestTheTimeIsUnknownWhileTheStoresClockHasJumped`. The date that a stamp must leave out is now years ahead, since a month may be the truth.
