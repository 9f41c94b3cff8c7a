"""After `recover`, a group that has missed only markers and aborted events is out of range. Stock librdkafka goes to the end, and skips committed events that are kept.
HOW=expired (default): the group stands at the marker of the last transaction that it read, and a lifecycle rule takes that pack before the recovery.
HOW=open: a trim has gone through a dead producer's open transaction, which the recovery aborts.

Promise: docs/transactions.md, "A consumer that stands before a partition's start is not out of range if it has missed only markers and aborted events" (412), 10.
Cause: internal/tools/recovery/write.go, log.state, has only a Gap that the old cluster had for that very start. It has none for a start that the recovery
chose, and drops the OpenGap. The report does not name the group.
CONTROL=1 starts the old cluster again, whose own retention or abort does the same deletion, and passes."""

import os
import sys
import time

from confluent_kafka import Consumer
from confluent_kafka import TopicPartition as TP

from dl import WORK, Node, Txn, holding, run, setup_failed, until

control, how = os.environ.get("CONTROL"), os.environ.get("HOW", "expired")
live = WORK + "/b"
store = "file://" + live
R = 100
n = Node(store)
n.cli("topic", "create", "payments", "--partitions", "1", "-c", f"retention.ms={R * 1000}")


def make():
    return Consumer({"bootstrap.servers": n.addr, "group.id": "ledger", "log_level": 0})


def start():
    c = make()
    s = c.get_watermark_offsets(TP("payments", 0), 10)[0]
    c.close()
    return s


t = Txn(n.port, "checkout", 900000)
t.send("payments", "was-read")
t.end()
c = make()
c.commit(offsets=[TP("payments", 0, 1)], asynchronous=False)
c.close()


def pay():
    u = Txn(n.port, "other")
    later = [u.send("payments", f"payment-{i}") for i in range(5)]
    u.end()
    return later


if how == "open":
    t.send("payments", "never committed")
    later = pay()
    n.cli("topic", "trim", "payments", "--offset", "3")
    n.kill()
else:
    pack = os.path.join(live, until(lambda: holding(live, "was-read", "packs/"), 120, "no pack was written")[0])
    due = os.stat(pack).st_mtime + R
    time.sleep(due - 12 - time.time())
    later = pay()
    time.sleep(1)
    n.kill()
    time.sleep(max(0, due + 1 - time.time()))
    if not control:
        os.remove(pack)
if not control:
    print(run("recover", "--store", store, "--yes"))
n = Node(store)
if control and how != "open":
    until(lambda: start() >= 2, 70, "nothing expired")
n.cli("topic", "alter-config", "payments", "--set", "retention.ms=-1")
t = Txn(n.port, "checkout")
c = make()
c.subscribe(["payments"])
got = []
for _ in range(30):
    t.send("payments", "last")
    t.end()
    got += [m.offset() for m in c.consume(100, 1) if not m.error()]
    if got:
        break
else:
    setup_failed("the consumer read nothing")
c.close()
kept = [int(o) for o in n.cli("consume", "payments", "-e", "--committed", "-f", "%o\\n").split()]
print("the log starts at", start(), "and has", kept, "; the group had committed 1, and was given", got)
if set(later) - set(kept):
    setup_failed("the payments are not kept")
if skipped := [o for o in later if o not in got]:
    print("WRONG: the group has skipped the committed offsets", skipped)
    sys.exit(1)
