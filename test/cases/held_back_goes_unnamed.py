"""A stock Java producer whose events have over 8 KB is held back by its batch.size, and its events wait for tens of seconds. No node names it,
so the alert DriftlogProducerHeldBack never fires, and the nodes' own ack times stay quick.

Promise 451 (docs/clients.md, "Busy producers": "Nodes notice this within about 10 s").
Cause: Produce.HeldBack (internal/kafka/compat/produce_held.go) looks only at batches of more than one event. Two such events do not fit Java's 16 KB.

CONTROL=1 sends the same bytes a second in events of 1 KB, and passes. Needs $KAFKA_LIBS."""

import os
import sys

from dl import Node, port, setup_failed, spawn, until
from user_rig import LIB, W, http, jvm, listening, start

if not os.environ.get("KAFKA_LIBS"):
    setup_failed("set KAFKA_LIBS to the folder of Kafka's jars")
p, h = port(), port()
spawn("store", "--listen", f"127.0.0.1:{p}", "--in-memory")
until(lambda: listening(p), 20, "the store did not start")
n = Node("s3://driftlog/log", "--s3-endpoint", f"http://127.0.0.1:{p}", "--http", f"127.0.0.1:{h}")
n.cli("topic", "create", "payments")
start("producer", *jvm(cp=os.environ["KAFKA_LIBS"]), os.path.join(LIB, "user_Busy.java"), n.addr, "1000" if os.environ.get("CONTROL") else "10000")


def waited():
    return max([int(l.split()[1]) for l in open(W("producer.log")) if l.startswith("WAITED") and l.endswith("\n")], default=0) / 1000


def named():
    return 'driftlog_producer_held_back_seconds{address="127' in http(f"http://127.0.0.1:{h}/metrics")[1] or "cannot carry its load" in open(W("log")).read()


until(lambda: named() or waited() > 25, 150, "the producer was not held back")
print(f"events wait for {waited():.0f} s")
if not named():
    print("WRONG: neither the metric nor the log names the producer")
    sys.exit(1)
