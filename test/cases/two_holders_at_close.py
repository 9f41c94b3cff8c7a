"""Under KIP-848 two librdkafka members hold the same partitions, with no fault. The first is closed while an assignment waits for its next poll, as in a rolling restart of busy consumers.
It leaves the group before its on_revoke has returned, the second is given the partitions meanwhile, and the commit that the first makes in on_revoke fails, so its events are handled twice.

Promise: under KIP-848 no partition has two readers (149, 217). taken-while-subscribing needs a change of subscription and a fault.
Cause: the client's (2.17). It sends its leave when the waiting assignment is done, and not when the revocation is. consumer.leave (internal/coordinator/group/consumer_heartbeat.go) frees the partitions at once, as Kafka 4.4 does, where this case shows the same.
PROTOCOL=classic shows the same with the default, eager assignor, when a revocation waits.
CONTROL=1 polls once more before the close, and passes. BROKERS=HOST:PORT runs it against another cluster."""

import os
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException
from confluent_kafka import TopicPartition as TP
from confluent_kafka.admin import AdminClient, NewTopic

from dl import WORK, Node, until

brokers = os.environ.get("BROKERS") or Node("file://" + WORK + "/bucket").addr
admin = AdminClient({"bootstrap.servers": brokers, "log_level": 0})
admin.create_topics([NewTopic("payments", 6)])["payments"].result()
held, shared, refused = {}, set(), []


def member(name, slow=[]):
    c = Consumer(
        {
            "bootstrap.servers": brokers,
            "group.id": "ledger",
            "group.protocol": os.environ.get("PROTOCOL", "consumer"),
            "enable.auto.commit": False,
            "log_level": 0,
        }
    )
    mine = held[name] = set()

    def assigned(_, ps):
        mine.update(p.partition for p in ps)
        shared.update(p for p in mine if sum(p in h for h in held.values()) > 1)

    def revoked(_, ps):
        if slow:
            time.sleep(8)  # it finishes its work
            try:
                c.commit(offsets=[TP("payments", p.partition, 1) for p in ps], asynchronous=False)
            except KafkaException as e:
                refused.append(e.args[0].name())
        mine.difference_update(p.partition for p in ps)

    c.subscribe(["payments"], on_assign=assigned, on_revoke=revoked)
    return c


def keep_polling(c, on):
    def loop():
        while on:
            c.poll(0.1)
        c.close()

    t = threading.Thread(target=loop)
    t.daemon = True
    t.start()
    return t


stays, goes, slow = [1], [1], []
threads = [keep_polling(member("second"), stays), keep_polling(member("third"), goes)]
first = member("first", slow)
until(lambda: first.poll(0.1) and 0 or all(len(h) == 2 for h in held.values()), 90, "the group did not settle")
for _ in range(40):
    first.poll(0.1)
goes.clear()
time.sleep(12)  # the third leaves while the first is busy
if os.environ.get("CONTROL"):
    [first.poll(1) for _ in range(5)]
slow.append(1)
first.close()
stays.clear()
threads[0].join()
print("held by two:", sorted(shared), "and the last commit got", refused or "no error")
if shared:
    print("WRONG: two members held partitions", sorted(shared))
    sys.exit(1)
