# Lingering repeats and reorders events if the store turns slow just as a node stops

**This is narrowed, and still open** as part of [`late-batch`](l11-late-batches.md). It affects Java and kafka-python without idempotence.
An idle Java producer is now [paused before it sends](idle-at-a-stop.md), so what follows is true only of kafka-python, and of Java where that misses.

**How it showed.** [An independent review](../reviews/lingering.md) slowed the store to 0.7 to 1.2 s a request, and sent SIGTERM. A second one wrote this file.

**The cause.** The node passed batches on from the start of its stop, when nothing had yet shown it that the store was slow. Their acks could take two such requests, and it had to exit first.
And a producer whose batches wait gets no pause, so it sends more. If the hand-over is late they are refused together, and it reverses them.

**The fix.** A node that lingers passes nothing on until it has handed its lanes over. If that is late it refuses batches that no owner has seen.
The test is `TestANodeThatLingersPassesNothingOnUntilItHasHandedOverInTime`.

**The cost.** An idle producer's first acks wait for the hand-over, which took 0.1 to 0.3 s. In a stall, some batches that used to be passed on are now reversed.

Each trial had six producers that sent in bursts. No event was lost in any.

| events reordered in a stop, on average | the usual store | a steady 0.12 to 0.35 s | it turns slow with the stop | stored twice, in that last case |
|---|---|---|---|---|
| no lingering | 3.2 (12 stops) | 1.6 (18) | 3.1 (27) | none in 27 stops |
| lingering, as the first review left it and measured all but the second column | 0.1 (24) | 1.8 (18) | 7.3 (27) | 8 in 27 |
| tried: refuse until the hand-over has ended in time | 2.5 (24) | not run | 4.9 (9) | none in 9 |
| **now: hold until then** | none (24) | 1.6 (18) | 9.7 (54) | 2 in 54 |

Those two were kafka-python's, in one run, and we did not trace them. Some of the runs shared their cores, and nodes stood still for up to 0.3 s.

## What is left

- Batches that were held through a late hand-over are reversed: `TestANodeThatLingersRefusesNoTwoBatchesThatItHasHeld`.
- If the store turns slow only after the hand-over, a batch can still be stored with no ack: `TestANodeThatLingersAnswersAllThatItHasPassedOn`. No trial has measured that.
- Any lane that is changing hands, as after a crash, makes the node hold batches too, even after its own hand-over. If that outlasts the lingering they are reversed, with a quick store: `TestANodeThatLingersRefusesNoTwoBatchesWhileAnotherLaneChangesHands`. [A review](../reviews/holding.md) found that, and no trial has measured it.

A node must refuse a batch, hold it or pass it on before it can know how the store will be. The third row shows that to refuse gives up most of what lingering gains.
**We keep lingering, since the old bug was worse.** That reordered three events in a stop with no fault. This reorders seven more than that, but only if the store turns slow within a second or so of the stop. It can also reorder more if another node fails then.

A node now [closes an idle Java producer's connection](idle-at-a-stop.md) as it begins to stop, and pauses the next one. In trials like those above, that left none of Java's events reordered or stored twice in 45 stops.

## The first review's mends and doubts

We read its three mends and their tests, and found no fault in the counts' names, the limit on the receipt or the timer. In 54 stops with a slow store the longest took 1.92 s. They changed no existing test.
Both of its doubts are real, and are listed under `late-batch`.

- **A request that crosses kafka-python's last reply is unanswered for 250 ms:** `TestKafkaPythonLearnsTheFateOfItsLastRequestBeforeItGoesElsewhere`. Its source shows that it sends later batches to a new leader meanwhile, but we have not seen it do so.
  It takes a refusal or an exit. To end the connection at once made it store events twice, so we keep the wait.
- **A producer that once shared its id is taken for a twin for as long as owners remember it,** so its straggler is stored if it is under a second late: `TestNoLateBatchOfAProducerThatOnceSharedItsIDIsStoredBehindALaterOne`.
  Before owners went by what any node had seen, that was refused. A twin that has been quiet in the partition looks the same, so to let the mark lapse would again refuse timely batches with no fault. This needs a delay, and a refusal mends nothing for a client that retries. So we keep it.
