"""A user with max_connections=5 logs in by certificate, and keeps 50 connections open for as long as it likes, if they ask only for ApiVersions, as a
pool's warm-up or a health check does. They have logged in, so the ten seconds of a stranger do not end them either. The rule that keeps the last
sixteenth of a node's connections for other users goes by the same count.
Promise: docs/quotas.md, max_connections: "A user's open connections. One more is reset as it logs in" (test/promises.md 322).
Cause: internal/kafka/api/conn.go, Plan, calls countForUser only for a request that is not ApiVersions or SASL, though screenStranger has by then given
the connection its user, which exempts it from the timeout in CheckDeadlines.
CONTROL=1 has each connection ask for Metadata too, and passes. Needs openssl."""

import json
import os
import socket
import ssl
import struct
import sys
import time

from dl import WORK, Conn, Node, setup_failed
from guards_certificates import certificate

ca, node, admin, till = map(certificate, ("ca", "node", "admin", "till"))
n = Node("file://" + os.path.join(WORK, "bucket"), "--tls-cert", node[0], "--tls-key", node[1], "--tls-client-ca", ca[0], "--super-users", "CN=admin")


def by_admin(*a):
    return n.cli(*a, "--tls-ca", ca[0], "--client-cert", admin[0], "--client-key", admin[1])


by_admin("quota", "set", "--for-user", "CN=till", "max_connections=5")
context = ssl.create_default_context(cafile=ca[0])
context.load_cert_chain(*till)
held = []


def answers(c, key, body):
    try:
        return c.ask(key, 0, body)
    except OSError:
        return None


for _ in range(50):
    c = Conn(n.port)
    c.c = context.wrap_socket(socket.create_connection(("127.0.0.1", n.port), 30), server_hostname="127.0.0.1")
    if answers(c, 18, b"") and (not os.environ.get("CONTROL") or answers(c, 3, struct.pack(">i", 0))):
        held.append(c)
time.sleep(15)
held = [c for c in held if answers(c, 18, b"")]
listed = sum(row["connections"] for row in json.loads(by_admin("clients", "--json")) if row["user"] == "CN=till")
print(f'after 15 s CN=till has {len(held)} connections that are answered, and "driftlog clients" lists {listed}')
if not held:
    setup_failed("no connection was served")
if len(held) > 5:
    print("WRONG: the user has more connections than its max_connections of 5")
    sys.exit(1)
