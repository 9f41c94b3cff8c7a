"""A node with --memory 256MiB has 60,000 ACLs. Two administrators each revoke 3,000 of them by name, in a request of 130 KB. For as long as they are weighed, 15 s here, the node then
answers no append and no fetch of any client.
Promise: docs/limits.md, "Fetch never waits behind such requests, and nor does a Produce" (test/promises.md 110).
Cause: that of many_acl_filters. weighPolicy scans all ACLs for each filter (internal/auth/extent.go) while the request still has the charge for decoding,
128 times its frame (call.admit in internal/kafka/api/weights.go). Each is let in on a quarter of the memory for requests, and
overdraws the rest (readCall in internal/kafka/transport/conn_read.go), so two leave none. One such request alone holds nobody up.
CONTROL=1 revokes the same ACLs by one filter each, and passes."""

import os
import struct
import sys
import time

from dl import WORK, S, setup_failed
from guards_probe import Probe
from guards_secured import Secured, login, set_user

store, I = "file://" + os.path.join(WORK, "bucket"), lambda n: struct.pack(">i", n)
set_user(store, "admin")
n = Secured(store, "--memory", "256MiB")
n.admin("topic", "create", "live")


def connect():
    return login(n.port, "admin", timeout=150)


def acl(site, user):
    return b"\2" + S(f"site-{site}") + b"\3" + S(user) + S("*") + b"\4\3"


def each(site):
    return I(3000) + b"".join(acl(site, f"User:checkout-{site}-{i}") for i in range(3000))


c = connect()
for site in range(20):
    if c.ask(30, 1, each(site))[8:10] != b"\0\0":
        setup_failed("the ACLs were not made")
probe = Probe(connect, "live")
time.sleep(1)
both = [connect(), connect()]
cpu = n.cpu()
for site, c in enumerate(both):
    c.send(31, 1, I(1) + acl(site, None) if os.environ.get("CONTROL") else each(site))


def outcome(c):
    try:
        return struct.unpack_from(">h", c.recv(), 8)[0]
    except OSError:
        return "closed"


print("the two ended with", [outcome(c) for c in both], f"and took {n.cpu() - cpu:.0f} s of processor")
probe.stop()
if max(probe.appends) > 3 and n.cpu() - cpu > 4:
    print("WRONG: other clients have waited behind DeleteAcls")
    sys.exit(1)
