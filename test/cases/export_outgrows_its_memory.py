"""`driftlog export --workers 1 --columns auto` takes about three times the memory that a worker may, on 80 MB of JSON events of 20 kB.
Promise 445, docs/export.md and --help: each worker "takes up to 250 MB of memory". This script allows twice that.
Cause: internal/tools/exporter/table.go, encode. A step is sized by its events alone. With columns its file holds each long field a second time,
and whole copies as statistics, and is held in memory twice: in the writer's pages, and in a bytes.Buffer that doubles as it grows.
CONTROL=1 exports without --columns, and passes."""

import base64
import json
import os
import sys
import time

from confluent_kafka import Producer

from dl import WORK, Node, setup_failed, spawn

n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli("topic", "create", "receipts")
p = Producer({"bootstrap.servers": n.addr, "log_level": 0, "linger.ms": 20})
for i in range(4000):
    p.produce("receipts", json.dumps({"id": i, "receipt": base64.b64encode(os.urandom(15000)).decode()}))
    if i % 1000 == 999 and p.flush(60):
        setup_failed("the events were not stored")
e = spawn(
    "export", "receipts", "--to", os.path.join(WORK, "tables"), "--workers", "1", "-b", n.addr, *([] if os.environ.get("CONTROL") else ["--columns", "auto"])
)
peak = 0
while e.poll() is None:
    try:
        peak = max([peak] + [int(l.split()[1]) * 1024 // 10**6 for l in open(f"/proc/{e.pid}/status") if l.startswith("VmHWM")])
    except OSError:
        pass
    time.sleep(0.02)
if e.returncode:
    setup_failed("the export failed")
print(f"the command, with one worker, had {peak} MB resident")
if peak > 500:
    print("WRONG: that is over twice the 250 MB that a worker may take")
    sys.exit(1)
