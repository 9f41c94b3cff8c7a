# held-back-goes-unnamed

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A stock Java producer whose events have over 8 KB is held back by its batch.size, and its events wait for tens of seconds. No node names it,
so the alert DriftlogProducerHeldBack never fires, and the nodes' own ack times stay quick.

**Promise** 451 (docs/clients.md, "Busy producers": "Nodes notice this within about 10 s").

**Cause:** Produce.HeldBack (internal/kafka/compat/produce_held.go) looks only at batches of more than one event. Two such events do not fit Java's 16 KB.

**Without the trigger.** CONTROL=1 sends the same bytes a second in events of 1 KB, and passes. Needs $KAFKA_LIBS.

**Test.** `make cases RUN=held-back-goes-unnamed` runs `test/cases/held_back_goes_unnamed.py`, and expects it to fail.
