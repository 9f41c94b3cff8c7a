"""Behind a door, Java's describeLogDirs leaves partitions out or has them twice, with no error, for a few seconds after the cluster has been restarted in good order. That is how tools learn a topic's size.

Promise: 298 in test/promises.md, "Broken by ... a listing that lacks or repeats an item". docs/compatibility.md says that DescribeLogDirs gives an error while partitions are between owners, and for 6 s after a node has started.
Cause: behind a door, logDir in internal/kafka/api/35_describe_log_dirs.go has none of those checks, and trusts doorConn.Has to divide the partitions alike at all nodes. But that rests on View.DoorLanes and LaneOf,
which know nothing of a lane's partitions until it has an owner again. A broker whose share is then empty answers at once, with nothing, while the others answer by a later view.
CONTROL=1 restarts nothing, and passes. Needs Kafka's jars in the folder $KAFKA_LIBS."""

import collections
import os
import subprocess
import sys
import threading
import time

from clients_groups import open_door
from dl import procs, run, spawn, until

lib = os.environ["PYTHONPATH"]
spawn("store", "--in-memory")
time.sleep(1)


def start():
    return [
        spawn(
            "node",
            "--store",
            "s3://driftlog/x",
            "--s3-endpoint",
            "http://127.0.0.1:9000",
            "--listen",
            f"127.0.0.1:{6980 + i}",
            "--door-listen",
            f"127.0.0.1:{6990 + i}",
            "--memory",
            "512MiB",
        )
        for i in range(3)
    ]


nodes = start()
open_door(*[f"127.0.0.1:{6990 + i}" for i in range(3)])
time.sleep(5)
run("topic", "create", "payments", "--partitions", "24", "-b", "127.0.0.1:7000")
time.sleep(3)
j = subprocess.Popen(
    ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", os.environ["KAFKA_LIBS"] + "/*", lib + "/LogDirs.java", "127.0.0.1:7000"],
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
)
procs.append(j)
answers = []
threading.Thread(target=lambda: [answers.append(l.strip()) for l in j.stdout], daemon=True).start()
until(lambda: answers[-6:] == ["24"] * 6, 60, "the partitions were never all listed")
answers.clear()
for i in range(6):
    if not os.environ.get("CONTROL"):
        for n in nodes:
            n.terminate()
        for n in nodes:
            n.wait()
        nodes = start()
    time.sleep(10)
    if wrong := set(answers) - {"24", "error"}:
        break
print(i + 1, "rounds; partitions listed, of 24, and how often:", dict(collections.Counter(answers)))
if wrong:
    print("WRONG: with no error, describeLogDirs through a door gave", *sorted(wrong), "of 24 partitions")
    sys.exit(1)
