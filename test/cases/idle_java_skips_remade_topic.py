"""A running Java consumer skips the first events of a topic that is deleted and made again, if it has had no event of that partition since it started. It is kept from running (SIGSTOP) only while the topic is made and filled.
It started at the end, as by default. HOW=commit has auto.offset.reset=earliest, and resumes from a commit with no leader epoch, such as a tool's or commitSync(Map)'s. DIRECT=1 leaves out the door.

Promise: docs/doors.md, "Java from 2.8 and librdkafka from 2.3 notice a new topic of the same name, and read it from its start" (340 in test/promises.md). remade-topic-skipped says too that Java does not skip.
Cause: the remedy (doorEpoch in internal/kafka/steer/door_epochs.go, Snapshot.firstLeaderEpoch in internal/catalog/names.go) needs a position with a leader epoch.
Java gives a position none after a reset or a seek, or after such a commit, until it has read an event there. It skips on Kafka 4.4 too.
CONTROL=1 gives the consumer one event of the old topic first, and passes. Needs Kafka's jars in the folder $KAFKA_LIBS."""

import os
import signal
import struct
import subprocess
import sys
import threading
import time

from clients_groups import open_door
from dl import WORK, Conn, Node, S, procs, until

lib = os.environ["PYTHONPATH"]
n = Node("file://" + os.path.join(WORK, "bucket"), "--door-listen", "127.0.0.1:6999")
open_door("127.0.0.1:6999")
resumes = os.environ.get("HOW") == "commit"


def fill(what, count):
    return n.cli("produce", "payments", input="".join(f"{what}{i}\n" for i in range(count)))


n.cli("topic", "create", "payments", "--partitions", "1")
fill("old", 10)
if resumes:
    Conn(n.port).insist(
        8, 2, S("ledger") + struct.pack(">i", -1) + S("") + struct.pack(">qi", -1, 1) + S("payments") + struct.pack(">iiq", 1, 0, 10) + S(""), 22
    )
j = subprocess.Popen(
    [
        "java",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        os.environ["KAFKA_LIBS"] + "/*",
        lib + "/Idle.java",
        n.addr if os.environ.get("DIRECT") else "127.0.0.1:7000",
        "earliest" if resumes else "latest",
    ],
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
)
procs.append(j)
got = []
threading.Thread(target=lambda: [got.append(l.strip()) for l in j.stdout], daemon=True).start()
until(lambda: "ready" in got, 90, "the consumer did not start")
if os.environ.get("CONTROL"):
    fill("last", 1)
    until(lambda: "last0" in got, 30, "the consumer read nothing")
time.sleep(1)
j.send_signal(signal.SIGSTOP)
n.cli("topic", "delete", "payments")
n.cli("topic", "create", "payments", "--partitions", "1")
fill("new", 30)
j.send_signal(signal.SIGCONT)
until(lambda: "new29" in got, 60, "the consumer did not read the new topic")
time.sleep(3)
print("the consumer got", *got[1:])
if lost := [i for i in range(30) if f"new{i}" not in got]:
    print("WRONG: Java has skipped these events of the new topic:", lost)
    sys.exit(1)
