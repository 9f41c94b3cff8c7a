"""If the catalog's last slot and its copy are both lost, a revocation is undone and nothing says so: `verify` passes, nodes start, and the deleted user appends again,
though the bucket's own audit log still says that the deletion was done. The user is deleted with --store while no node runs.
HOW=taken deletes it through a running node, and passes: `verify` then names the loss, and nodes and commands with --store refuse.

Promise: "`verify` names all that is missing" (59), and 67. It takes the loss of two objects, which is outside the premise of docs/guarantees.md.
Cause: a reader takes the first absent slot for the catalog's end (internal/catalog). No node has vouched for a later one, and nothing compares the catalog with the audit log.
CONTROL=1 loses the slot alone, and passes."""

import os
import subprocess
import sys
import time

from dl import WORK, Node, files, run, setup_failed
from leads_net import SECURED, as_user, set_user

bucket = WORK + "/bucket"
store = "file://" + bucket
taken = os.environ.get("HOW") == "taken"
for u in "admin", "till":
    set_user(store, u)
n = Node(store, *SECURED)


def admin(*a):
    return n.cli(*a, *as_user("admin"))


admin("topic", "create", "payments", "--partitions", "1")
admin("acl", "allow", "till", "--topic", "payments", "--operation", "write")


def produce():
    try:
        return n.cli("produce", "payments", *as_user("till"), input="x\n", check=False, timeout=20).returncode == 0
    except subprocess.TimeoutExpired:
        return False


if not produce():
    setup_failed("the user could not append")
time.sleep(2)
before = files(bucket)
if taken:
    admin("user", "delete", "till")
    time.sleep(3)
    n.stop()
else:
    n.stop()
    before = files(bucket)
    run("user", "delete", "till", "--store", store)
lost = [k for k in files(bucket) - before if k.startswith(("catalog/",) if os.environ.get("CONTROL") else ("catalog/", "catalog-copies/"))]
for k in lost:
    os.remove(os.path.join(bucket, k))
print("lost", lost)
if taken:
    print(
        "verify exits",
        run("verify", "--store", store, check=False).returncode,
        "and then `user set ledger --store` exits",
        run("user", "set", "ledger", "--store", store, check=False).returncode,
    )
v = run("verify", "--store", store, check=False)
print("verify exits", v.returncode, v.stdout[-300:], *[l for l in run("audit", "--store", store).splitlines() if "user.delete done" in l])
n = Node(store, *SECURED)
time.sleep(3)
if produce():
    print("WRONG: the deleted user appends again" + (", and verify passed the bucket" if v.returncode == 0 else ""))
    sys.exit(1)
