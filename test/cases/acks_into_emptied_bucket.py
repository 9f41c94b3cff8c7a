"""After its bucket is emptied, a node goes on acknowledging appends for a few seconds, and no node can read those from the bucket. Shown on the local store.

Promise: docs/guarantees.md, "Nothing is acknowledged that another node could not read" (26). It is outside that page's premise, that nothing else deletes from the bucket, and docs/troubleshooting.md admits it for 3 s (61).
Cause: an append waits only for its segment's put-if-absent, which an empty bucket grants. The cluster's record is read again only every few seconds.
CONTROL=1 leaves the bucket alone, and passes."""

import os
import re
import sys
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from dl import Conn, Node, batch, port, run, spawn, until
from leads_net import append, listening

p = port()
spawn("store", "--in-memory", "--listen", f"127.0.0.1:{p}")
until(lambda: listening(p), 20, "no store")
url = f"http://127.0.0.1:{p}"


def http(path, method="GET"):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url + "/driftlog" + path, method=method)).read().decode()


def start():
    return Node("s3://driftlog/x", "--s3-endpoint", url)


n = start()
n.cli("topic", "create", "payments", "--partitions", "1")
c = Conn(n.port)
c.produce("payments", batch(["before"]))
time.sleep(2)
if not os.environ.get("CONTROL"):
    list(ThreadPoolExecutor(64).map(lambda k: http("/" + urllib.parse.quote(k), "DELETE"), re.findall("<Key>(.*?)</Key>", http("?list-type=2"))))
emptied, acks = time.time(), []
try:
    while time.time() < emptied + 8:
        code, offset = append(c, "payments", "after")
        if code == 0:
            acks.append(time.time() - emptied)
        else:
            time.sleep(0.1)
except OSError:
    pass
n.kill()
b = f"127.0.0.1:{port()}"
node = spawn("node", "--store", "s3://driftlog/x", "--s3-endpoint", url, "--listen", b)
time.sleep(8)
read = 0 if node.poll() is not None else run("consume", "payments", "--exit", "-b", b, check=False).stdout.count("after")
print(
    len(acks),
    "appends were acknowledged afterwards, the last at %.1f s;" % max(acks, default=0),
    "a new node",
    f"serves {read}" if node.poll() is None else "does not start",
)
if read < len(acks):
    print(f"WRONG: {len(acks) - read} events that were acknowledged after the bucket was emptied cannot be read")
    sys.exit(1)
