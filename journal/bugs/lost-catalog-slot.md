# A lost slot was taken for the catalog's end

**Found by** an independent test of lost objects.

**How it showed.** The store lost one object under `catalog/`, and all nodes restarted. They were ready and warned of nothing. Later topics were gone, a deleted user logged in,
and the next new topic served a lost topic's events. `verify` then passed.

**Cause.** `readSlots` stopped at the first absent key. The next change won that key, and used the lost topic's id again, under which a lane still held events.

**Fix.** Each slot has a copy, by which readers go and which a second winner loses: [the options](../catalog-copies.md). For a slot with no copy, a node or a command lists past the end at its start,
and a node expects as many slots as any peer or lane has had. If one of those is absent, it does not start, or is in doubt at once and changes nothing, until the object is back or a peer lends its catalog.
A command used to claim slot 0 without reading anything; it now reads first.

**Tests.** `TestTheLossOfAnyOneObjectChangesNoAnswer` loses each slot, copy and checkpoint in turn, under nodes that have read each prefix of the chain. The rest of `internal/catalog/loss_test.go` has slots without copies.
On real processes: `TestANodeStartsWithAllOfACatalogThatHasLostItsLastSlot`, `TestNoNodeStartsAtAGapInTheCatalogUntilItIsFilled` and `TestANodeWhoseLaneIsAheadOfTheCatalogRefusesUntilTheSlotIsBack`.

**Cost.** A change takes two puts in a row, a look for the end two gets side by side, and a start one more listing beside its reads. The catalog's storage doubles.
In a node's first 10 s, a change waits until the node has heard of every lane.

**What a test of the fix found.** A copy that held another slot, as after a slip in putting one back, was preferred to its sound original, and `verify` blamed the original. Both now check the slot's number:
`TestAnObjectThatHoldsAnotherSlotIsReadAround`, `TestVerifyBlamesACopyThatHoldsAnotherSlot`.

## A command took the loss for the end

With the last slot and its copy both lost, a command with `--store` wrote that slot anew, though a lane had heard of it. This was `lost-last-slot`.
Commands now read every lane, and refuse as a node does: `TestNoCommandTakesALostSlotOfWhichOnlyALaneKnows`. That costs each three or four round trips for every eight lanes.
If no lane has heard of the slot either, the bucket is byte for byte what it was before the change, and nothing can show the loss.

At first a lane that the store would not serve failed the command. An independent test showed that one such segment then kept a user from being deleted, so a command now goes by as much of it as can be read, as a node does.
