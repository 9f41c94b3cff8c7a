"""A stock exactly-once Kafka Connect file source, given 2,500 lines of 10 KB, commits none of them. Its task fails as fenced after a minute, with no fault,
and the same follows each restart, since it begins with the same lines.

Promise 101 (docs/compatibility.md: Connect needs no "setting that it would not need on Kafka").
Cause: Connect gives its producers max.in.flight.requests.per.connection=1, so a partition takes one batch of 16 KB for each trip to the store: a quarter of the 600 KB/s
in docs/clients.md, at best. One poll of 2,000 lines is one transaction, and outlasts transaction.timeout.ms. The coordinator then fences it (machine.hear in
internal/coordinator/transaction/parts.go), though it is making steady progress.

CONTROL=1 gives the connector producer.override.batch.size=262144, and passes. So does CONTROL=kafka, which runs the stock settings on Apache Kafka ($KAFKA_LIBS).
Needs $KAFKA_APPS."""

import json
import os
import sys
import time

from dl import Node, port, spawn, until
from user_rig import Kafka, W, http, jvm, listening, props, start

control, lines, size = os.environ.get("CONTROL"), int(os.environ.get("EVENTS", 2500)), int(os.environ.get("BYTES", 10000))
if control == "kafka":
    broker = Kafka()
else:
    p = port()
    spawn("store", "--listen", f"127.0.0.1:{p}", "--in-memory")
    until(lambda: listening(p), 20, "the store did not start")
    broker = Node("s3://driftlog/log", "--s3-endpoint", f"http://127.0.0.1:{p}")
broker.cli("topic", "create", "statements")
open(W("statements"), "w").write("".join(str(i).zfill(size) + "\n" for i in range(lines)))
url, strings = f"http://127.0.0.1:{port()}", "org.apache.kafka.connect.storage.StringConverter"
start(
    "worker",
    *jvm("500m"),
    "org.apache.kafka.connect.cli.ConnectDistributed",
    props(
        "worker.properties",
        {
            "bootstrap.servers": broker.addr,
            "group.id": "connect",
            "listeners": url,
            **{f"{x}.storage.topic": "connect-" + x for x in ("config", "offset", "status")},
            **{f"{x}.storage.replication.factor": 1 for x in ("config", "offset", "status")},
            "key.converter": strings,
            "value.converter": strings,
            "exactly.once.source.support": "enabled",
            "plugin.discovery": "service_load",
        },
    ),
)
config = {
    "connector.class": "FileStreamSource",
    "file": W("statements"),
    "topic": "statements",
    **({"producer.override.batch.size": 262144} if control == "1" else {}),
}
until(lambda: http(url + "/connectors/source/config", "PUT", config)[0] in (200, 201), 90, "Connect did not start")


def ask(what, field):
    code, body = http(f"{url}/connectors/source/{what}")
    return json.loads(body)[field] if code == 200 else []


def committed():
    return sum(o["offset"]["position"] for o in ask("offsets", "offsets")) // (size + 1)


def failures():
    return [t["trace"] for t in ask("status", "tasks") if t["state"] == "FAILED"]


began = time.time()
while time.time() - began < 120 and not failures() and committed() < lines:
    time.sleep(2)
print(f"after {time.time() - began:.0f} s the source has committed {committed()} of {lines} lines")
if failures():
    print("WRONG: its task has failed:", [l for l in failures()[0].splitlines() if not l.startswith("\t")][-1])
    sys.exit(1)
if committed() < lines:
    print("WRONG: it has not committed all its lines in two minutes")
    sys.exit(1)
