"""On a host with many cores, a node goes past --memory while it merges batches for a topic with compression.zstd.level of 6 or more.
No fault is needed, and about 6 MB/s of ordinary JSON will do. GOMAXPROCS=64 stands for such a host, or for a container with no limit on its processor.

Promise: "Resident memory stays under --memory" (docs/guarantees.md, Nodes; promise 36).
Cause: internal/log/laneio/merge.go gives merges a turn for each core (mergers), and each turn keeps a zstd encoder of several megabytes
(internal/batch/level.go, openAt). Unlike the turns to recompress, which batch.LimitInflation cuts down, their number does not follow --memory.
CONTROL=1 leaves the level at its default, and passes. CONTROL=cores keeps the level and gives the node 4 cores, and passes too."""

import json
import os
import random
import struct
import sys
import time

from dl import WORK, Conn, Node, S, batch

control = os.environ.get("CONTROL")
LIMIT, PARTS = 256, 64
n = Node("file://" + os.path.join(WORK, "bucket"), "--memory", f"{LIMIT}MiB", env={"GOMAXPROCS": "4" if control == "cores" else "64"})
n.cli(
    "topic",
    "create",
    "t",
    "--partitions",
    str(PARTS),
    "--config",
    "compression.type=zstd",
    "--config",
    "compression.zstd.level=" + ("3" if control == "1" else "9"),
)


def peak():
    return int([l for l in open(f"/proc/{n.p.pid}/status") if l.startswith("VmHWM")][0].split()[1]) >> 10


def event():
    return json.dumps({f"field{i}": random.choice([random.randrange(10**6), "authorised", "%x" % random.getrandbits(64)]) for i in range(40)})


batches = [batch([event() for _ in range(14)]) for _ in range(5)]  # of 14 KB, as Java's are
c = Conn(n.port)
c.produce("t", batches[0])
requests = [
    S(None) + struct.pack(">hii", -1, 10000, 1) + S("t") + struct.pack(">i", PARTS) + b"".join(struct.pack(">ii", p, len(b)) + b for p in range(PARTS))
    for b in batches
]
sent, end = 0, time.time() + 60
while sent < 200e6 and time.time() < end and peak() < 1.25 * LIMIT:
    for r in requests:
        c.send(0, 7, r)
        sent += len(r)
    for r in requests:
        c.recv()
    time.sleep(0.2)
print(f"after {sent / 1e6:.0f} MB of events, peak resident memory is {peak()} MiB")
if peak() > LIMIT:
    print(f"WRONG: the node reached {peak()} MiB with --memory {LIMIT}MiB")
    sys.exit(1)
