"""librdkafka's admin list_offsets gives -1001 as a partition's end, with no error, if a node is killed or frozen while it asks. That is the call which empty-watermarks advises in place of query_watermark_offsets.

Promise: docs/guarantees.md, "An answer that claims to be the latest covers all that was acknowledged before the question. That goes for ListOffsets". No known bug has it.
Cause: the client's, and Kafka 4.4 gives the same when its broker is killed. It ignores the error of a broker's whole request, as when its connection ends, and leaves those partitions as they were.
A door (door.cut in internal/door/clients.go) ends connections for a node that is merely frozen too, where a direct client would have waited for its answer.
CONTROL=1 has no fault, and passes."""

import logging
import os
import signal
import sys
import threading
import time

from confluent_kafka import TopicPartition as TP
from confluent_kafka.admin import AdminClient, OffsetSpec

from clients_groups import open_door
from dl import Conn, Node, batch, spawn, until

spawn("store", "--in-memory")
time.sleep(1)
nodes = [Node("s3://driftlog/x", "--s3-endpoint", "http://127.0.0.1:9000", "--door-listen", f"127.0.0.1:{6990 + i}") for i in range(3)]
open_door(*[f"127.0.0.1:{6990 + i}" for i in range(3)])
nodes[0].cli("topic", "create", "payments", "--partitions", "8")
c = Conn(nodes[0].port)
[c.produce("payments", batch(["a", "b", "c"]), p=p) for p in range(8)]
admin, answers, whole = AdminClient({"bootstrap.servers": "127.0.0.1:7000", "log_level": 0}, logger=logging.Logger("", 100)), [], [3] * 8


def monitor():
    while True:
        try:
            answers.append([f.result().offset for f in admin.list_offsets({TP("payments", p): OffsetSpec.latest() for p in range(8)}).values()])
        except Exception:
            answers.append(None)
        time.sleep(0.05)


threading.Thread(target=monitor, daemon=True).start()
until(lambda: whole in answers, 30, "the ends were never listed")
for i in range(6):
    if not os.environ.get("CONTROL"):
        nodes[i % 3].p.send_signal(signal.SIGSTOP)
        time.sleep(3)
        nodes[i % 3].p.send_signal(signal.SIGCONT)
    time.sleep(4)
    if wrong := [a for a in answers if a and a != whole]:
        break
print(i + 1, "rounds:", answers.count(whole), "right answers,", answers.count(None), "errors")
if wrong:
    print("WRONG: each partition ends at 3, and list_offsets said with no error", wrong[0])
    sys.exit(1)
