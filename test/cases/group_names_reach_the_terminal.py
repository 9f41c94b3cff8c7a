"""A user who may only read groups with its own prefix puts line breaks and terminal escapes in its group.id and client.id. "driftlog status",
"group list" and "group describe" print them as they are. So the operator sees a row for a group that does not exist, and the terminal obeys the
escapes, which can erase other groups' rows. "driftlog clients", "driftlog audit" and the list of doors quote such text.
Promise: none is numbered. The code's own rule is to quote "text that could pass for several fields, or act on a terminal" (cmd/driftlog/audit.go, word).
Cause: groupListCommand and groupDescription.print in cmd/driftlog/group.go, and the groups' table in status.go, do not use word; nor does cli.WriteTable.
CONTROL=1 uses plain names, and passes. Needs the Python package confluent-kafka."""

import os
import sys

from confluent_kafka import Consumer

from dl import WORK, until
from guards_secured import PASSWORD, Secured, set_user

store = "file://" + os.path.join(WORK, "bucket")
for u in "admin", "app":
    set_user(store, u)
n = Secured(store)
n.admin("topic", "create", "payments")
n.admin("produce", "payments", input="a\nb\n")
n.admin("acl", "allow", "app", "--topic", "payments", "--group", "app-", "--prefixed", "--operation", "read")
group, client = ("app-1", "x") if os.environ.get("CONTROL") else ("app-1\x1b[2K\x1b[1A\nledger", "x\x1b[2J")
c = Consumer(
    {
        "bootstrap.servers": n.addr,
        "group.id": group,
        "client.id": client,
        "auto.offset.reset": "earliest",
        "log_level": 0,
        "security.protocol": "sasl_plaintext",
        "sasl.mechanism": "PLAIN",
        "sasl.username": "app",
        "sasl.password": PASSWORD,
    }
)
c.subscribe(["payments"])
until(lambda: c.poll(0.2) is not None, 30, "the consumer read nothing")
c.commit(asynchronous=False)
pages = {" ".join(a[:2]): n.admin(*a) for a in (["status"], ["group", "list"], ["group", "describe", group], ["clients"])}
c.close()
raw = {name: page for name, page in pages.items() if "\x1b" in page or "\nledger " in page}
for name, page in raw.items():
    print(f'WRONG: "driftlog {name}" prints a client\'s escapes, and a row that begins with "ledger":', repr(page[page.index("GROUP") :][:110]))
sys.exit(bool(raw))
