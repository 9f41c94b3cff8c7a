# An independent review of kafka-python's pause, and of the proofs about late batches

It covers the latest changes in [the bug's file](../bugs/l11-late-batches.md).

## Changes to tests

- `TestClientsAreKnownByTheirNamesAndVersions` has one more case: as strict.
- `TestAStoppingNodeRefusesNoTwoBatchesOfAJavaProducerThatWasIdle` is new, and expects one narrow symptom: both batches are refused. No other test excuses more than before.

## What was tried

Fifteen rolling restarts of three nodes, under Java and kafka-python, steady and in bursts. No event was lost, no application saw an error, and no producer hung.
The nine stops of the first three took 0.8 to 1.1 s. The connection that stays open is closed with all the others, under the same limit.
Only a request without idempotence is paused, and two idempotent kafka-python producers had no event repeated or reordered. No other client has the new row.

## What was found

- **The idle producer's case could be made much rarer,** by a refusal that waits for nothing. That is done, and is in the bug's file.
- One of ten steady kafka-python producers, with Metadata kept for 500 ms, had one event reordered and nine stored twice. By their numbers that was about 2 s after a node had started, and none was stopping. A node stood still for 104 ms in that run.
  We did not trace it. It fits a straggler that is refused, a connection that is closed for that, and kafka-python's dropping the acks that it reads with the close.

## The proofs

They hold for what they claim: no server can close `late-batch`, since in each case two different histories look the same to every node, or the node has to exit.
They do not show that each case is as rare as it can be. The last is about batches that outlast a stop, and an idle producer's batches were refused with no delay at all.

## An independent review of the refusal that waits for nothing

The change does what it says, and its test fails without it. We found no way in which it loses or repeats an event, or holds a client up: nothing of a refused request reaches a lane,
nothing without idempotence is taken after it on that connection, and `acks=0`, idempotent batches and `order=fenced` are left alone. Its changes to tests only add one.

It narrows the bug less than its first trial showed. Those producers waited 2 ms between events. Six with `linger.ms=0`, whose batches were 0.1 ms apart, were all reordered in twelve stops, each time by refusals of the stopping node.
That is the remainder which it names. A stopping node now [goes on forwarding](../bugs/l11-late-batches.md#what-was-fixed) for them, and this refusal is for the time after that.
The duplicates above are traced in the same file.
