"""The cluster's require.idempotence=true, which docs/clients.md offers against duplicates, makes a Kafka Connect source repeat its events. The worker has idempotence
turned on wherever it can be. Its task stays RUNNING and its events are stored, but its offsets never are, so each orderly restart of the task sends again all since the setting was made.

Promise 101. The setting does as promise 114 says, but no page warns of this, and no topic can be excepted.
Cause: Connect forces enable.idempotence=false on the producers for its own topics. internal/kafka/api/00_produce.go refuses those with errPlainInCluster,
"whatever the topic's own setting is".

CONTROL=1 gives the setting to the source's topic alone, and passes. Needs $KAFKA_APPS."""

import json
import os
import sys
import time

from dl import Node, port, setup_failed, until
from user_rig import W, http, jvm, props, start

n = Node("file://" + W("bucket"))
n.cli("topic", "create", "payments")
open(W("payments"), "w").write("first\n")
url, strings = f"http://127.0.0.1:{port()}", "org.apache.kafka.connect.storage.StringConverter"
start(
    "worker",
    *jvm(),
    "org.apache.kafka.connect.cli.ConnectDistributed",
    props(
        "worker.properties",
        {
            "bootstrap.servers": n.addr,
            "group.id": "connect",
            "listeners": url,
            **{f"{x}.storage.topic": "connect-" + x for x in ("config", "offset", "status")},
            "key.converter": strings,
            "value.converter": strings,
            "enable.idempotence": "true",
            "producer.enable.idempotence": "true",
            "offset.flush.interval.ms": 1000,
            "plugin.discovery": "service_load",
        },
    ),
)
until(
    lambda: (
        http(url + "/connectors/source/config", "PUT", {"connector.class": "FileStreamSource", "file": W("payments"), "topic": "payments"})[0] in (200, 201)
    ),
    120,
    "Connect did not start",
)
until(lambda: "position" in http(url + "/connectors/source/offsets")[1], 60, "the source committed nothing")
n.cli(*(("topic", "alter-config", "payments") if os.environ.get("CONTROL") else ("cluster", "alter-config")), "--set", "require.idempotence=true")


def events():
    return n.cli("consume", "payments", "--exit").split()


def append(*lines):
    with open(W("payments"), "a") as f:
        f.write("".join(l + "\n" for l in lines))
    until(lambda: lines[-1] in events(), 40, "the source does not work")


append("a", "b", "c")
time.sleep(8)
print("the task is", json.loads(http(url + "/connectors/source/status")[1])["tasks"][0]["state"])
if http(url + "/connectors/source/tasks/0/restart", "POST")[0] >= 300:
    setup_failed("the task was not restarted")
append("last")
got = events()
print("the topic has", got)
if len(got) > len(set(got)):
    print("WRONG: an orderly restart has stored events twice")
    sys.exit(1)
