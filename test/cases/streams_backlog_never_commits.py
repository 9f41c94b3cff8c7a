"""An exactly-once Kafka Streams application that has a backlog never commits anything. It has the stock settings, and commit.interval.ms=1000, as the manual says.
It only copies a topic of 1 KB events. No fault is needed: a backlog is there after any outage or deployment. Each try times out, is aborted and begins again,
and leaves megabytes of aborted events in the output topic.

Promises 101, 23 and 24. docs/compatibility.md says that Streams needs no "setting that it would not need on Kafka", and docs/transactions.md says "Raise Kafka Streams' commit.interval.ms to 1000".
Cause: in one commit interval Streams fills its producer's buffer, up to 32 MB. A partition takes five batches of 16 KB for each trip to the store, about 600 KB/s,
so the flush outlasts Streams' transaction.timeout.ms of 10 s. The coordinator then fences the transaction (machine.hear in internal/coordinator/transaction/parts.go),
though it is making steady progress. docs/clients.md tells of that rate, but only that "events wait in the producer".

CONTROL=1 sets batch.size=262144, and passes. So does CONTROL=kafka, which runs the stock settings on Apache Kafka ($KAFKA_LIBS).
PARTITIONS and INTERVAL change those. Needs $KAFKA_APPS."""

import os
import sys
import time

from confluent_kafka import Consumer, Producer
from confluent_kafka import TopicPartition as TP

from dl import Node, port, setup_failed, spawn, until
from user_rig import LIB, Kafka, W, jvm, listening, props, start

control, partitions, events = os.environ.get("CONTROL"), int(os.environ.get("PARTITIONS", 1)), int(os.environ.get("EVENTS", 60000))
if control == "kafka":
    broker = Kafka()
else:
    p = port()
    spawn("store", "--listen", f"127.0.0.1:{p}", "--in-memory")
    until(lambda: listening(p), 20, "the store did not start")
    broker = Node("s3://driftlog/log", "--s3-endpoint", f"http://127.0.0.1:{p}")
broker.cli("topic", "create", "payments", "copies", "--partitions", str(partitions))
client = {"bootstrap.servers": broker.addr, "log_level": 0}
producer = Producer({**client, "enable.idempotence": True, "linger.ms": 100})
for i in range(events):
    producer.produce("payments", b"%01000d" % i, str(i))
if producer.flush(60):
    setup_failed("the backlog was not stored")
config = {
    "bootstrap.servers": broker.addr,
    "application.id": "ledger",
    "processing.guarantee": "exactly_once_v2",
    "commit.interval.ms": os.environ.get("INTERVAL", 1000),
    "state.dir": W("state"),
}
if control == "1":
    config["batch.size"] = 262144
start("streams", *jvm("400m"), os.path.join(LIB, "user_Copy.java"), props("streams.properties", config))


def log():
    return open(W("streams.log")).read()


until(lambda: "STATE RUNNING" in log(), 60, "Streams did not start")
group = Consumer({**client, "group.id": "ledger", "isolation.level": "read_uncommitted"})
began = time.time()
history = []
while time.time() - began < float(os.environ.get("SECONDS_TO_WAIT", 90)):
    time.sleep(2)
    history.append(sum(max(p.offset, 0) for p in group.committed([TP("payments", i) for i in range(partitions)], 30)))
    if history[-1] == events:
        break
written = sum(group.get_watermark_offsets(TP("copies", i), 30)[1] for i in range(partitions))
timeouts = log().count("Detected that the thread is being fenced")
print(
    f"after {time.time() - began:.0f} s it has committed {history[-1]} of {events} events, written {written}, and been fenced {timeouts} times; commits:",
    sorted(set(history)),
)
if history[-1] < events and history[-1] == history[len(history) // 3]:
    print("WRONG: the application makes no progress")
    sys.exit(1)
