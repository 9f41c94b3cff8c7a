"""One user, with rights only to its own prefix of topics, fills the whole catalog by giving 200 of them long lists of throttled replicas. Then no other user
can create a topic, and the super user can neither add a user, nor deny that one anything, nor give it a quota. (It can still delete things.)
Promise: docs/limits.md, "In a secured cluster, one user cannot take all the room" (test/promises.md 322). journal/quotas.md keeps the last tenth of
"partitions, and the catalog" for others.
Cause: internal/catalog/makers.go, MadeBy, calls admitMaker only for a change that adds partitions, so a ConfigureTopic is not held to the last tenth.
No setting's length is bounded, though these lists have no effect.
CONTROL=1 gives the same settings as it creates the topics, where the guard holds, and passes."""

import os
import struct
import sys

from dl import WORK, S
from guards_secured import Secured, as_user, login, set_user

store, I = "file://" + os.path.join(WORK, "bucket"), lambda n: struct.pack(">i", n)
for u in "admin", "app", "other":
    set_user(store, u)
n = Secured(store, "--memory", "256MiB")
for u in "app", "other":
    n.admin("acl", "allow", u, "--topic", u + "-", "--prefixed", "--operation", "create,alter-configs")
c, control = login(n.port, "app"), os.environ.get("CONTROL")
names = [f"app-{i}" for i in range(240)]
if not control:
    n.cli("topic", "create", *names, *as_user("app"))
size = 32000
for name in names:
    replicas = ",".join(f"{p}:1001" for p in range(4000))[:size].rpartition(",")[0]
    settings = I(2) + b"".join(S(side + ".replication.throttled.replicas") + S(replicas) for side in ("leader", "follower"))
    if control:
        refused = c.ask(19, 0, I(1) + S(name) + I(1) + b"\0\1" + I(0) + settings + I(10000))[-2:] != b"\0\0"
    else:
        refused = c.ask(33, 0, I(1) + b"\2" + S(name) + settings + b"\0")[8:10] != b"\0\0"
    if refused and (size := size // 2) < 20:
        break
print([l for l in n.get("/metrics", "admin")[1].splitlines() if l.startswith("driftlog_catalog_fullness")])
tries = [
    ("other", "topic create other-1"),
    ("admin", "user set ledger"),
    ("admin", "acl deny app --topic * --operation all"),
    ("admin", "quota set --for-user app max_partitions=1"),
]
failed = [(u, a, r.stderr.strip()) for u, a in tries if (r := n.cli(*a.split(), *as_user(u), check=False)).returncode]
for u, a, why in failed:
    print(f'WRONG: {u} cannot "{a}": {why[:130]}' if "fill their share" in why else f"{a}: {why}")
sys.exit(1 if any("fill their share" in why for *_, why in failed) else 2 * bool(failed))
