"""An orderly restart of a node makes a librdkafka member's earlier commit replace its later, acknowledged one. No request is held in the network.

Stock librdkafka members commit asynchronously as they go, and last of all commit synchronously: half of them further on, and half back to
offset 1, as after a seek. One node is restarted with SIGTERM meanwhile (HOW=kill for SIGKILL). Once all is quiet, the group's commit is read.

Promise: 22, "An acknowledged commit is never lost, nor replaced by an earlier one", and 10 for the member that went back.
Cause: commits in flight at a change of coordinator get a retriable error, and later ones are taken. librdkafka repeats the refused ones
after a back-off, behind those. They come on the connection of the last commit, so refuseIfLate (coordinator/group/late_commits.go) takes them for new.
CONTROL=1 leaves the restart out, and passes."""

import os
import shutil
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException
from confluent_kafka import TopicPartition as TP

from dl import WORK, Node, port, procs, spawn, until

control, how = os.environ.get("CONTROL"), os.environ.get("HOW", "stop")
sp = port()
spawn("store", "--in-memory", "--listen", f"127.0.0.1:{sp}")
time.sleep(2)
B, F = "s3://b/log", ("--s3-endpoint", f"http://127.0.0.1:{sp}")
ns = [Node(B, *F) for _ in range(3)]
seeds = ",".join(n.addr for n in ns)
until(lambda: ns[0].cli("topic", "create", "payments", "--partitions", "1", check=False).returncode == 0, 60, "no topic")
for n in ns:
    until(lambda: n.cli("status", check=False).returncode == 0, 120, "a node is not ready")
MEMBERS, ROUNDS = 8, 6
wrong = []
judged = []
gate = threading.Barrier(MEMBERS + 1, timeout=240)
began = 0


def member(i):
    pending = [0]

    def done(err, ps):
        pending[0] -= 1

    c = Consumer(
        {
            "bootstrap.servers": seeds,
            "group.id": f"g{i}",
            "client.id": f"g{i}",
            "enable.auto.commit": False,
            "log_level": 0,
            "on_commit": done,
            **({"debug": "cgrp,protocol,broker", "log_level": 7} if os.environ.get("DEBUG") else {}),
        }
    )
    c.subscribe(["payments"])
    while not c.assignment():
        c.poll(0.2)
    n = 100
    for r in range(ROUNDS):
        gate.wait()
        gate.wait()
        while time.time() < began + 1 + 0.25 * i:  # the node is stopped at began+1
            n += 1
            pending[0] += 1
            c.commit(offsets=[TP("payments", 0, n)], asynchronous=True)
            c.poll(0.05)
        n += 1
        last = 1 if i % 2 else n
        try:
            ok = not c.commit(offsets=[TP("payments", 0, last)], asynchronous=False)[0].error
        except KafkaException:
            ok = False
        for _ in range(50):
            c.poll(0.1)
        try:
            stored = c.committed([TP("payments", 0)], 30)[0].offset
        except KafkaException:
            ok = False
        if ok:
            judged.append(1)
            if stored != last:
                wrong.append(f"g{i} committed {last} last of all, and that was acknowledged. The group now stands at {stored}")
        gate.wait()


for i in range(MEMBERS):
    threading.Thread(target=member, args=(i,), daemon=True).start()
try:
    for r in range(ROUNDS):
        gate.wait()
        began = time.time()
        gate.wait()
        time.sleep(1)
        n = ns[r % 3]
        if not control:
            getattr(n, how)()
            n.p = spawn("node", "--store", B, "--listen", n.addr, "--memory", "512MiB", *F)
        gate.wait()
        if wrong:
            break
except threading.BrokenBarrierError:
    print("a member did not come back")
print(f"{len(judged)} acknowledged last commits were judged, in {r + 1} rounds")
for w in wrong:
    print("WRONG:", w)
for p in procs:
    p.kill()
    p.wait()
shutil.rmtree(WORK, ignore_errors=True)
sys.stdout.flush()
os._exit(1 if wrong else 0 if len(judged) >= MEMBERS * ROUNDS // 2 else 2)
