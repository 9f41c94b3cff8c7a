"""The store fails only requests under audit/. An operator meanwhile moves 24 groups of 512 partitions back with "driftlog group seek". Those fail, as they
should. But for as long as they are retried, other clients' appends at the node wait for up to 3.5 s each.
Promise: docs/audit.md, "while the store refuses writes under audit/, changes fail, though producing and consuming go on".
Cause: internal/kafka/api/08_offset_commit.go, offsetCommit, waits for the audit log in beginCommits while it still has the charge for decoding, 128 times
its frame (inOrder and LowerChargeAfter). So 190 KB of such commits take all of the memory for requests with --memory 256MiB, and 1.7 MB with 2 GiB.
txnOffsetCommit does the same.
CONTROL=1 has the same fault, and has the commands delete the groups, which fails too, and passes. CONTROL=well seeks with no fault, and passes."""

import http.client
import json
import os
import struct
import sys
import time

from dl import Conn, Node, S, port, spawn, until
from guards_probe import Probe

control, at = os.environ.get("CONTROL"), port()
spawn("store", "--listen", f"127.0.0.1:{at}", "--in-memory")


def faults(f):
    try:
        c = http.client.HTTPConnection("127.0.0.1", at)
        c.request("PUT", "/_admin/faults", json.dumps(f))
        return c.getresponse().status < 300
    except OSError:
        return False


until(lambda: faults({}), 30, "the store did not start")
n = Node("s3://driftlog/log", "--s3-endpoint", f"http://127.0.0.1:{at}", "--memory", "256MiB")
n.cli("topic", "create", "live")
n.cli("topic", "create", "payments", "--partitions", "512")
groups = [f"group-{g}" for g in range(24)]


def int32(n):
    return struct.pack(">i", n)


c = Conn(n.port)
for g in groups:
    c.insist(
        8,
        2,
        S(g) + int32(-1) + S("") + struct.pack(">qi", -1, 1) + S("payments") + int32(512) + b"".join(struct.pack(">iq", p, 10) + S("") for p in range(512)),
        22,
    )
if control != "well":
    faults({"error_before_share": 1, "key_contains": "audit/"})
probe = Probe(lambda: Conn(n.port), "live")
commands = [spawn("group", *(["delete", g] if control == "1" else ["seek", g, "--to", "start"]), "-b", n.addr) for g in groups]
time.sleep(20)
probe.stop()
print(sum(p.poll() == 0 for p in commands), "of the commands have succeeded")
print("appends of over 1 s:", slow := [round(t, 1) for t in probe.appends if t > 1])
if sum(t > 2 for t in slow) >= 2 and max(probe.fetches) < 1.5:
    print("WRONG: appends wait for the audit log")
    sys.exit(1)
