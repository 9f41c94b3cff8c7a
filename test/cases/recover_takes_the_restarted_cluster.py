"""A versioned bucket is emptied by mistake. The node serves nothing more, so someone restarts it, and it founds an empty cluster.
The operator stops it and follows "Rebuild after objects were deleted". `recover` looks only at the EMPTY cluster, fails for want of its catalog, and does not mention the one whose
objects are all there as old versions. No flag chooses that one. Needs MinIO in $MINIO.

Promise: 308; docs/recovery.md, "If the S3 bucket has versioning, stop the nodes and follow the same steps on it".
Cause: internal/tools/recovery/recovery.go, Examine, takes the mark from the newest version of `cluster`, and nothing looks at its earlier ones.
CONTROL=1 has no restart, and passes."""

import os
import sys
import time

from dl import run
from restore_versions import Node, Versioned

b = Versioned()
store = ["--store", b.url, *b.endpoint]
n = Node(b.url, *b.endpoint)
n.cli("topic", "create", "payments")
n.cli("produce", "payments", input="1\n2\n3\n")
time.sleep(3)
b.empty()
time.sleep(8)
n.kill()
print("left in the bucket:", b.keys())
if not os.environ.get("CONTROL"):
    Node(b.url, *b.endpoint).stop()
r = run("recover", *store, "--yes", timeout=200, check=False)
print(r.stdout, r.stderr)
if r.returncode:
    print("WRONG: the bucket cannot be rebuilt")
    sys.exit(1)
n = Node(b.url, *b.endpoint)
r = n.cli("consume", "payments", "-e", check=False)
print("read", r.stdout.split(), r.stderr)
if len(r.stdout.split()) != 3:
    print("WRONG: the rebuild has succeeded, and has none of the events")
    sys.exit(1)
