"""Setting a user's password again to what it is, as a tool that applies its configuration does, makes nodes deny that user what its ACLs allow.
Stock Java clients with the right password are thrown TopicAuthorizationException, GroupAuthorizationException or TransactionalIdAuthorizationException.
They retry none of these: a send fails, a transactional producer is dead for good, and a Kafka Streams application ends.

Promises 67 and 70 (docs/security.md: "Connections are closed once their password is replaced"), 32 and 94.
Cause: the new salt makes Session.catchUp (internal/auth/session.go) revoke the session at once, and Session.operations then answers "nothing is allowed".
The connection is closed only later, by conn.CheckDeadlines (internal/kafka/api/conn.go). Until then its requests get *_AUTHORIZATION_FAILED.

CONTROL=1 sets another user's password, and passes. Needs $KAFKA_LIBS and openssl."""

import collections
import os
import sys
import time

from dl import setup_failed, until
from user_rig import LIB, Cluster, W, jvm, props, start

if not os.environ.get("KAFKA_LIBS"):
    setup_failed("set KAFKA_LIBS to the folder of Kafka's jars")
c = Cluster(doors=1)
c.user("ledger")
c.user("other")
c.cli("topic", "create", "payments")
c.cli("acl", "allow", "ledger", "--topic", "payments", "--group", "ledger", "--transactional-id", "ledger", "--operation", "all")
start("clients", *jvm(cp=os.environ["KAFKA_LIBS"]), os.path.join(LIB, "user_Clients.java"), props("client.properties", c.java("ledger")))


def lines(word):
    return [l.strip() for l in open(W("clients.log")) if l.startswith(word)]


def all_work():
    before = len(lines("OK"))
    until(lambda: len(set(lines("OK")[before:])) == 3, 90, "the clients do not work")


all_work()
if lines("FAILED"):
    setup_failed(lines("FAILED"))
rounds = 3
for _ in range(rounds):
    c.user("other" if os.environ.get("CONTROL") else "ledger")
    time.sleep(1.5)
    all_work()
denied = collections.Counter(l for l in lines("FAILED") if "AuthorizationException" in l)
print(f"the same password was set {rounds} times;", len(lines("OK")), "calls worked, and", len(lines("FAILED")), "failed")
for l, n in denied.items():
    print(f"  {n} x {l}")
if denied:
    print("WRONG: clients with the right password and the right ACLs were told that they are not authorized")
    sys.exit(1)
