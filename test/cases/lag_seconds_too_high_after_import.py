"""After an import of a transactional topic, a group that has read and committed every event is shown as ever further behind.
It has committed just past its last event, as librdkafka does, so one commit marker is left. Where that transaction was made in Driftlog,
BEHIND BY stays at 0. Where it was imported, the figure and driftlog_group_lag_seconds rise until that partition gets another event,
so GroupFallingBehind fires for any quiet partition minutes after a migration.
Promise 337: "Broken by a figure that is too high". docs/monitoring.md excepts only an aborted transaction, or two transactions' markers.
Cause: internal/monitor/lag_seconds.go, firstUnread, allows for a marker by Parts.MarkedTo, which an import's spacers do not set (internal/format/transactions.go).
CONTROL=1 makes the same transaction and commit in Driftlog itself, and passes. Needs Java, and Kafka 4's jars in $KAFKA_LIBS."""

import json
import os
import sys
import time

from confluent_kafka import Consumer, Producer

from dl import WORK, Node, until
from movers_kafka import Kafka

n = Node("file://" + os.path.join(WORK, "bucket"))
first = n if os.environ.get("CONTROL") else Kafka().ready()
first.cli("topic", "create", "payments", "--partitions", "1")
p = Producer({"bootstrap.servers": first.addr, "transactional.id": "till", "log_level": 0})
p.init_transactions(60)
p.begin_transaction()
p.produce("payments", "paid")
p.commit_transaction(30)
c = Consumer({"bootstrap.servers": first.addr, "group.id": "ledger", "auto.offset.reset": "earliest", "enable.auto.commit": False, "log_level": 0})
c.subscribe(["payments"])
c.commit(until(lambda: (m := c.poll(1)) is not None and not m.error() and m, 60, "the group read nothing"), asynchronous=False)
c.close()
if first is not n:
    n.cli("import", "--from", first.addr)
time.sleep(70)
d = json.loads(n.cli("group", "describe", "ledger", "--json"))
at = d["partitions"][0]
print(f"the only event is at offset 0; the group has committed {at['committed']} of {at['end']}, and is BEHIND BY {d['lag_seconds']} s")
if d["lag_seconds"] > 0:
    print("WRONG: no event is waiting")
    sys.exit(1)
