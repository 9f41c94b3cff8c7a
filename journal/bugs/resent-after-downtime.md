# After a quiet spell or an outage, a copy was stored and a new event refused

**Found by** an independent test of the core, with a scripted producer that does what Java and librdkafka do after a delivery timeout.

**How it showed.** A producer's last batch was stored and deleted. The node was then killed for 20 s, frozen for 30 s, or left idle for 60 s. The producer's next epoch stored that batch's event again. After the kill, a new event was refused too.

**The cause.** For batches that have left the log, [the rule for new epochs](l19-new-epochs.md) goes by when the last one was stored. That was worked out as the store's time less the producer's idle time on the lane's clock, which stands still with no owner, and gains 10 s at most with a segment.
A spill's entries had the spill's date, and a moved partition's had the move's.

**The fix.** The fold keeps up to 128 *marks*, each with the lane's clock and the store's time as of one segment, and adds one whenever those have parted by a second. An entry is dated by the mark before it, in a spill too.
A new owner takes the clock up at the next whole second, since entries have only seconds, and one second must not have segments from both sides of an outage.
A move still resets its entries' dates. So such an entry is taken for up to 15 minutes older than the move, and an event from that time is refused.

| considered | why not |
|---|---|
| Make the lane's clock the store's. | At the upgrade every producer would look idle for decades, and be spilled at once. |
| Keep the store's time in each entry. | It changes checkpoints, their parts, spills and releases, and needs a write version. |
| Refuse every event from before the latest time that the batch may have. | After an outage that is all that were made during it. |

**The test** is `TestADeletedBatchKeepsItsDateWhileItsLanesClockStandsStill`.

**The cost.** A checkpoint has up to 2 KB more, as a hint that earlier builds skip. The 5 s in which a new event may be refused are now widened by the doubt in the store's time, which is 2 or 3 s.
After a move, a producer that gives up on an event is refused those that it made before the move, in a partition where its last batches have been deleted.

**What is left** is in `new-epoch-duplicates`: an entry that was both moved and spilled has its spill's date, and one from before an earlier build's checkpoint is dated as it was.
