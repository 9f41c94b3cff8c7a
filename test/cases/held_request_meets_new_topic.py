"""Two nodes. The network holds an admin request, its client gives up, and goes on through the other node. Then the request lands.
1. retention.ms=1000, to empty a topic. The operator deletes the topic instead, and makes it again with 14 days. The held setting lands on the new topic.
2. DeleteTopics, from a script that drops a topic if it exists. It is repeated until it is answered (no such topic), and the topic is made and filled. The held deletion takes it.
3. CreateAcls. The operator deletes the ACL, to be sure (none matches). The held grant lands.
Cause: a request is bound to the catalog as it was on arrival (internal/catalog/intent.go), and a client that does not repeat its requests cannot be asked to prove that one is new.
CONTROL=1 drops the held requests."""

import os
import struct
import sys
import time

from dl import WORK, Node, S, batch, setup_failed
from leads_net import SECURED, Relay, login, set_user

store = "file://" + WORK + "/bucket"
set_user(store, "admin")
a, b = Node(store, *SECURED), Node(store, *SECURED)
r = Relay(a.port)
DAY = 86400000


def int32(n):
    return struct.pack(">i", n)


def B():
    return login(b.port, "admin")


bad = []


def create(t):
    B().insist(19, 0, int32(1) + S(t) + struct.pack(">ihii", 1, 1, 0, 1) + S("retention.ms") + S(str(14 * DAY)) + int32(30000), 6 + len(t))


def delete(t):
    return int32(1) + S(t) + int32(30000)


acl = b"\2" + S("orders") + b"\3" + S("User:eve") + S("*") + b"\3\3"


def describe(t):
    x = B().ask(32, 0, int32(1) + b"\2" + S(t) + int32(1) + S("retention.ms"))
    if code := struct.unpack_from(">h", x, 8)[0]:
        return f"error {code}"
    at = x.index(b"retention.ms") + 12
    return x[at + 2 : at + 2 + struct.unpack_from(">h", x, at)[0]].decode()


def granted():
    return b"User:eve" in B().ask(29, 1, acl)


create("orders")
time.sleep(2)
cs = [login(r.port, "admin") for _ in range(3)]
r.cut_at = lambda *_: True
cs[0].send(44, 0, int32(1) + b"\2" + S("orders") + int32(1) + S("retention.ms") + b"\0" + S("1000") + b"\0")
cs[1].send(20, 1, delete("scratch"))
cs[2].send(30, 1, int32(1) + acl)
time.sleep(5)
[c.c.close() for c in cs]
B().insist(20, 1, delete("orders"), 16)
create("orders")
B().produce("orders", batch(["keep me"]))
B().ask(20, 1, delete("scratch"))
create("scratch")
B().produce("scratch", batch(["keep me"]))
B().ask(31, 1, int32(1) + acl)
time.sleep(3)


def state():
    return (describe("orders"), describe("scratch"), granted())


before = state()
if before != (str(14 * DAY), str(14 * DAY), False):
    setup_failed(before)
for link in r.cut():
    if not os.environ.get("CONTROL"):
        link.node.sendall(link.held[0][1])
time.sleep(float(os.environ.get("CLOSE_AFTER", 3)))
[l.close() for l in r.cut()]
time.sleep(4)
for what, x, y in zip(("retention.ms of the remade topic", "retention.ms of the new topic", "the grant"), before, state()):
    if x != y:
        bad.append(what)
        print("WRONG:", what, "was", x, "and is", y)
sys.exit(bool(bad))
