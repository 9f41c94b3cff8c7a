"""A user who may only read a topic in a group adds to the audit log without bound, by committing an offset to and fro. Each step back is two records that are kept for ever, with no counting of repeats as for denials.
The case prints the rate, and the time that an administrator's change takes meanwhile. A consumer with assign() that retries an event by seeking back does the same.

Promise: none names a bound. docs/audit.md says that the log "is kept for ever", that no client can change it, and that "Refusals that are alike are counted"; quotas are to keep one user from taking all the room (322).
Cause: call.beginCommits (internal/kafka/api) records each non-member's commit that goes back, with all its partitions, and nothing limits those.
CONTROL=1 commits only forward, and passes."""

import os
import struct
import sys
import threading
import time

from dl import ENV, WORK, Node, S, port, spawn, until
from leads_net import SECURED, as_user, listening, login, set_user

p = port()
spawn("store", "--dir", WORK + "/objects", "--listen", f"127.0.0.1:{p}")
until(lambda: listening(p), 20, "no store")
store = "s3://driftlog/x"
ENV["DRIFTLOG_S3_ENDPOINT"] = f"http://127.0.0.1:{p}"
for u in "admin", "ledger":
    set_user(store, u)
n = Node(store, *SECURED)


def admin(*a):
    return n.cli(*a, *as_user("admin"))


admin("topic", "create", "payments", "--partitions", "512")
admin("acl", "allow", "ledger", "--topic", "payments", "--group", "ledger", "--operation", "read")


def size():
    out = admin("audit", "--json")
    return out.count("\n"), len(out)


def change(i):
    t = time.time()
    admin("topic", "alter-config", "payments", "--set", f"retention.ms={10**9 + i}")
    return round(time.time() - t, 2)


quiet = [change(i) for i in range(3)]
before = size()
secs = 15
end = time.time() + secs


def flood(first):
    c, i = login(n.port, "ledger"), 0
    while time.time() < end:
        i += 1
        o = i if os.environ.get("CONTROL") else 10**9 - i
        c.ask(
            8,
            2,
            S("ledger")
            + struct.pack(">i", -1)
            + S("")
            + struct.pack(">qi", -1, 1)
            + S("payments")
            + struct.pack(">i", 16)
            + b"".join(struct.pack(">iq", first + p, o) + S("") for p in range(16)),
        )


threads = [threading.Thread(target=flood, args=(16 * i,)) for i in range(32)]
[t.start() for t in threads]
time.sleep(3)
busy = [change(i) for i in range(3, 6)]
[t.join() for t in threads]
records, grown = [a - b for a, b in zip(size(), before)]
print(
    f"{records} records and {grown / 1e6:.1f} MB in {secs} s, which is {grown / secs * 86400 / 1e9:.1f} GB a day; a change took",
    quiet,
    "s before, and",
    busy,
    "s meanwhile",
)
if records > 100:
    print(f"WRONG: a user with Read alone added {records} records to a log that is never trimmed")
    sys.exit(1)
