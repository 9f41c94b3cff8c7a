"""Two nodes lose the store but not each other. A third starts just then, has the store, and reaches neither. It takes their lane and deletes its events, while the old owner, which misses no peer, serves on.
It needs nft, so run it in a network namespace of its own. EARLY=SECONDS starts the third node that long before the outage (1.2). If the owner learns of it from the store first, the case passes.

Promise: DeleteRecords is exact, and other nodes serve deleted events for 5 s at most (196).
Cause: a lane's last owner is spared the bound of 3 s on its log's age while it is in touch with all the peers that it knows of (journal/bugs/deleted-events-at-a-replica.md).
CONTROL=1 lets the third node reach the others, and passes."""

import os
import struct
import subprocess
import sys
import threading
import time
import urllib.request

from dl import Conn, Node, S, fetch, port, setup_failed, spawn, until
from leads_net import listening

spawn("store", "--in-memory")
until(lambda: listening(9000), 20, "no store")


def flags(i):
    return ("--s3-endpoint", "http://127.0.0.1:9000", "--peer-listen", f"127.0.0.1:{6000 + i}")


old = [Node("s3://driftlog/x", *flags(i), env={"AWS_ACCESS_KEY_ID": "old"}) for i in range(2)]
old[0].cli("topic", "create", "payments", "--partitions", "1")
old[0].cli("produce", "payments", input="x\n" * 10)
time.sleep(6)
served = [0, 0]


def read(i):
    c = Conn(old[i].port)
    while True:
        try:
            asked = time.time()
            if fetch(c, "payments", 0, wait=100)[2]:
                served[i] = asked
        except OSError:
            c.c = None
        time.sleep(0.1)


for i in 0, 1:
    threading.Thread(target=read, args=(i,), daemon=True).start()
if (
    not os.environ.get("CONTROL")
    and subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        input="table inet cut { chain in { type filter hook input priority 0; tcp dport 6000-6002 tcp flags & (syn|ack) == syn drop; }; }",
    ).returncode
):
    setup_failed("nft")
time.sleep(1)
p = port()
spawn("node", "--store", "s3://driftlog/x", "--listen", f"127.0.0.1:{p}", *flags(2))
time.sleep(float(os.environ.get("EARLY", 1.2)))
urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
    urllib.request.Request("http://127.0.0.1:9000/_admin/faults?client=old", b'{"outage":"%s"}' % os.environ.get("OUTAGE", "hang").encode(), method="PUT")
)
began = time.time()
Conn(p).insist(21, 1, struct.pack(">i", 1) + S("payments") + struct.pack(">iiqi", 1, 0, 10, 5000), 4 + 4 + 2 + 8 + 4 + 4 + 8)
deleted = time.time()
time.sleep(14)
print(
    "the deletion was acknowledged %.1f s into the outage; the old nodes last served its events at" % (deleted - began), [round(t - began, 1) for t in served]
)
if max(served) > deleted + 5:
    print("WRONG: deleted events were served %.1f s after their deletion" % (max(served) - deleted))
    sys.exit(1)
