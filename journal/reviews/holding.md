# An independent review of holding batches until the hand-over

It is of [this change](../bugs/lingering-in-a-stall.md).

## Found

**The hold also waits for other nodes' lanes.** If one is changing hands for the rest of the lingering, batches whose owner is there are refused together. Before, they were passed on.
`TestANodeThatLingersRefusesNoTwoBatchesWhileAnotherLaneChangesHands` shows it, and it is now listed under `late-batch`.
We left the code as it is. A change of hands that does not end is also how a slow store shows itself, and then to pass a batch on may store it twice. To hold no more after the node's own hand-over would cover only a change that begins later.

## Not found, by reading

- A held batch is answered: it is passed on, or refused at the next tick once the lingering has ended. The hold gives no ack of its own.
- The hand-over does not wait for a held batch, since those for the node's own lanes are not held. No deadline of the stop has changed.
- If all nodes stop, none can take a lane. That ends the lingering, and what was held is refused.
- An idempotent batch is refused before the hold is considered, as it was.

## Changes to tests

The fake's `Holds` and the wider `rig.follow` are as strict: no assertion has changed. The fix's test fails without it.
Each of the four new expected failures excuses one outcome. `TestANodeThatLingersRefusesNoTwoBatchesThatItHasHeld` has no owner answer, so a fix that passed the batches on would have to mend its other branch.
