"""Once a registry has answered "schema not found", `export --follow` never asks for that id again. A replica that is a moment behind,
or a registry that is still being restored, gives that answer. Every later event of that schema is then exported with null fields and the
error "the registry does not have it", although the registry has it, for as long as the command runs. Files never change, so that is for good.
`consume --schema-registry` has the same cache.
Promise: docs/export.md, that export makes columns of Avro values and that `error` says why a value did not decode; and that a registry's
failure is never recorded as a value's error.
Cause: internal/tools/schemas/registry.go, decoder, keeps compile's "does not have it" among the decoders, with no end.
CONTROL=1 starts the command again once the registry has caught up, and passes."""

import glob
import os
import sys
import time

import pyarrow.dataset as ds
from confluent_kafka import Producer

from dl import WORK, Node, spawn, until, var
from movers_registry import Registry

g = Registry()
head = g.add({"type": "record", "name": "Payment", "fields": [{"name": "amount", "type": "long"}]})
late = g.schemas.pop(1)
n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli("topic", "create", "payments")
p = Producer({"bootstrap.servers": n.addr, "log_level": 0})
to = os.path.join(WORK, "tables")


def start():
    return spawn("export", "payments", "--to", to, "--columns", "amount:int64", "--schema-registry", g.url, "--follow", "--every", "1s", "-b", n.addr)


def pay(count):
    p.produce("payments", head + var(90))
    p.flush(30)
    until(lambda: len(glob.glob(to + "/payments/_export/0/*.done")) == count, 30, "the event was not exported")


e = start()
pay(1)
g.schemas[1] = late
if os.environ.get("CONTROL"):
    e.terminate()
    e.wait()
    start()
for i in range(2, 7):
    time.sleep(5)
    pay(i)
rows = sorted(ds.dataset(to + "/payments").to_table().to_pylist(), key=lambda r: r["offset"])[1:]
print(f"the registry was asked {len(g.asked)} times; the events sent after it had the schema:", [r["fields"] or r["error"] for r in rows])
if rows[-1]["error"]:
    print("WRONG: 25 s after the registry got the schema, events are still exported as if it had none")
    sys.exit(1)
