"""Twelve groups are behind in 512 partitions, on a node with --memory 256MiB. "driftlog status" asks how far in a request that the node refuses
for its size. It retries that for half a minute, then prints "-" under BEHIND BY for every group, says nothing of why, and exits with 0.
Each further 10,000 lagging partitions add as much waiting. With 512 MiB it takes about 6,500 of them, and with 2 GiB a topic's name of 130 bytes.
Promise: docs/monitoring.md, "driftlog status  # each group's LAG and BEHIND BY". docs/limits.md gives such a node room for 300 of these groups.
Cause: cmd/driftlog/group_seconds.go, addSeconds, sends up to format.MaxLagCommits (10,000) commits as JSON in one DescribeCluster, and drops the error.
A node takes only 190 KB of such a request with 256 MiB (decodedCost in internal/kafka/api/apis.go).
CONTROL=1 gives the node 2 GiB, and passes."""

import json
import os
import sys
import time

from dl import WORK, Conn, Node, batch, setup_failed

n, topic = Node("file://" + os.path.join(WORK, "bucket"), "--memory", "2GiB" if os.environ.get("CONTROL") else "256MiB"), "payments"
n.cli("topic", "create", topic, "--partitions", "512")
c = Conn(n.port)
for p in range(512):
    c.produce(topic, batch(["a"]), p=p)
for g in range(12):
    n.cli("group", "seek", f"group-{g}", "--topics", topic, "--to", "start")
began = time.time()
r = n.cli("status", "--json", check=False, timeout=120)
groups = json.loads(r.stdout)["groups"]
if [g["lag"] for g in groups] != [512] * 12:
    setup_failed(groups)
refusals = [l for l in open(os.path.join(WORK, "log")) if "too large for this node" in l]
unknown = sum(g["lag_seconds"] < 0 for g in groups)
print(f"status took {time.time() - began:.0f} s, exited with {r.returncode}, and warned {r.stderr!r}")
if unknown and refusals:
    print(f"WRONG: BEHIND BY is missing for {unknown} of 12 groups; the node logged", refusals[0].split("reason=")[1].strip())
    sys.exit(1)
