"""aiokafka's admin client is told that a group has no commits, with no error, if it asks while the group's coordinator is being replaced. Here one node of three is frozen for 5 s.

Promise: docs/guarantees.md, "An answer that claims to be the latest covers all that was acknowledged before the question. That goes for ... OffsetFetch".
Cause: aiokafka reads only the partitions' errors. singleGroupResponse in internal/kafka/api/09_offset_fetch.go knows that, and repeats the error for each partition that was named.
list_consumer_group_offsets(group) names none, so the reply has no partition, and reads as an empty group. ListGroups closes such a client's connection for the same reason.
Kafka 4.4 gives it empty answers too, when a broker is restarted.
CONTROL=1 has no fault, and passes. FAULT=store takes the store away for 6 s instead. DIRECT=1 leaves out the door."""

import asyncio
import logging
import os
import signal
import sys
import threading
import time
import urllib.request

from aiokafka.admin import AIOKafkaAdminClient

from clients_groups import commit, open_door
from dl import Node, spawn, until

logging.disable(logging.CRITICAL)

spawn("store", "--in-memory")
time.sleep(1)


def start(i):
    return Node("s3://driftlog/x", "--s3-endpoint", "http://127.0.0.1:9000", "--door-listen", f"127.0.0.1:{6990 + i}")


nodes = [start(i) for i in range(3)]
open_door(*[f"127.0.0.1:{6990 + i}" for i in range(3)])
nodes[0].cli("topic", "create", "payments", "--partitions", "4")
commit(nodes[0].port, "ledger", "payments", 4)
answers, over = [], []


async def monitor():
    a = AIOKafkaAdminClient(bootstrap_servers=[n.addr for n in nodes] if os.environ.get("DIRECT") else "127.0.0.1:7000")
    await a.start()
    while not over:
        try:
            answers.append(len(await a.list_consumer_group_offsets("ledger")))
        except Exception:
            answers.append("error")
        await asyncio.sleep(0.1)


threading.Thread(target=lambda: asyncio.run(monitor()), daemon=True).start()
until(lambda: 4 in answers, 30, "the commits were never listed")


def faults(method, body=None):
    return urllib.request.urlopen(urllib.request.Request("http://127.0.0.1:9000/_admin/faults", body, method=method)).read()


for i in range(6):
    if os.environ.get("CONTROL"):
        pass
    elif os.environ.get("FAULT") == "store":
        faults("PUT", b'{"outage":"reset"}')
        time.sleep(6)
        faults("DELETE")
    else:
        nodes[i % 3].p.send_signal(signal.SIGSTOP)
        time.sleep(5)
        nodes[i % 3].p.send_signal(signal.SIGCONT)
    time.sleep(5)
    if 0 in answers:
        break
print(i + 1, "rounds:", answers.count(4), "whole answers,", answers.count("error"), "errors,", answers.count(0), "empty answers")
if 0 in answers:
    print("WRONG: a group with 4 acknowledged commits was reported to have none, with no error")
    sys.exit(1)
