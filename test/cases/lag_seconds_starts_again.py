"""A stalled group's BEHIND BY, and the metric driftlog_group_lag_seconds, fall to 0 and start again when a transaction ends in its partition.
The group has been stuck at one event for 90 s. That event is still unread, but a later transaction makes the figure that of the next offset.
Promise 337: "at most about half a minute short ... Broken by a figure that is too high, or that starts again."
Cause: internal/monitor/lag_seconds.go, firstUnread. If any marker lies past the commit, it dates the offset after the commit, taking the
one at the commit for a marker or for an event that is "about as old".
CONTROL=1 sends the later event without a transaction, and passes."""

import json
import os
import sys
import time
import urllib.request

from confluent_kafka import Consumer, Producer
from confluent_kafka import TopicPartition as TP

from dl import WORK, Node, port, setup_failed

control = os.environ.get("CONTROL")
http = f"127.0.0.1:{port()}"
n = Node("file://" + os.path.join(WORK, "bucket"), "--http", http)
n.cli("topic", "create", "refunds", "--partitions", "1")
n.cli("produce", "refunds", input="handled\nwaiting\n")
stored = time.time()
c = Consumer({"bootstrap.servers": n.addr, "group.id": "ledger"})
c.commit(offsets=[TP("refunds", 0, 1)], asynchronous=False)
c.close()


def look():
    d = json.loads(n.cli("group", "describe", "ledger", "--json"))
    metric = [
        l.split()[-1] for l in urllib.request.urlopen(f"http://{http}/metrics").read().decode().splitlines() if l.startswith("driftlog_group_lag_seconds{")
    ]
    print(f"offset 1 has waited {time.time() - stored:.0f} s: LAG {d['lag']}, BEHIND BY {d['lag_seconds']} s, metric {metric}")
    return d["lag_seconds"]


time.sleep(90)
before = look()
if before < 45:
    setup_failed("the figure never rose")
p = Producer({"bootstrap.servers": n.addr, "log_level": 0, **({} if control else {"transactional.id": "till"})})
if not control:
    p.init_transactions(30)
    p.begin_transaction()
p.produce("refunds", "later")
p.flush(30)
if not control:
    p.commit_transaction(30)
time.sleep(3)
after = look()
if after < before - 30:
    print(f"WRONG: the figure fell from {before} s to {after} s, though the group has read nothing")
    sys.exit(1)
