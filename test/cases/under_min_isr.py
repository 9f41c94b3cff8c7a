"""On three healthy nodes, `kafka-topics --describe --under-min-isr-partitions` lists every partition of a topic that has min.insync.replicas=2, as most topics of a production Kafka have.
On Kafka that means that appends are being refused, and operators are paged for it. Here appends work. DIRECT=1 asks a node, and not a door. Needs $KAFKA_APPS.

Promise: docs/compatibility.md, Kafka's tools work (76), and topics take every Kafka setting (216).
Cause: the setting is kept and reported by DescribeConfigs but has no effect, while Metadata gives one in-sync replica (internal/kafka/steer).
CONTROL=1 leaves the setting out, and passes."""

import os
import sys
import time

from dl import WORK, Conn, Node, batch
from leads_net import kafka_tool, open_door

nodes = [Node("file://" + WORK + "/bucket", "--door-listen", f"127.0.0.1:{6990 + i}") for i in range(3)]
open_door(7000, "127.0.0.1:6990")
time.sleep(3)


def topics(*a):
    return kafka_tool("TopicCommand", "--bootstrap-server", nodes[0].addr if os.environ.get("DIRECT") else "127.0.0.1:7000", *a)


topics(
    "--create",
    "--topic",
    "payments",
    "--partitions",
    "3",
    *([] if os.environ.get("CONTROL") else ["--replication-factor", "3", "--config", "min.insync.replicas=2"]),
)
for p in range(3):
    Conn(nodes[0].port).produce("payments", batch(["x"]), p=p)
print(out := topics("--describe", "--under-min-isr-partitions"))
if "payments" in out:
    print("WRONG: healthy partitions are listed as under their minimum of in-sync replicas")
    sys.exit(1)
