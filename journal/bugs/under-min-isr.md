# under-min-isr

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** On three healthy nodes, `kafka-topics --describe --under-min-isr-partitions` lists every partition of a topic that has min.insync.replicas=2, as most topics of a production Kafka have.
On Kafka that means that appends are being refused, and operators are paged for it. Here appends work. DIRECT=1 asks a node, and not a door. Needs $KAFKA_APPS.

**Promise.** docs/compatibility.md, Kafka's tools work (76), and topics take every Kafka setting (216).

**Cause:** the setting is kept and reported by DescribeConfigs but has no effect, while Metadata gives one in-sync replica (internal/kafka/steer).

**Without the trigger.** CONTROL=1 leaves the setting out, and passes.

**Test.** `make cases RUN=under-min-isr` runs `test/cases/under_min_isr.py`, and expects it to fail.
