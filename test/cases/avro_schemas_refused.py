"""Sound Avro values do not decode if their schema has a flaw that has no bearing on their bytes, and that registries and serializers accept:
a default of the wrong type (Confluent's registry checks those only if told to, and its deserializer never does), a dash in the namespace,
a field's name with a letter such as "å" (Java allows any letter), or a decimal that Avro's specification says to read as plain bytes.
`consume --schema-registry` prints every value of such a schema as raw bytes, and `export` writes rows whose fields are all null, for good.
Promise: docs/finding-events.md, "With --schema-registry, consume prints Avro, Protobuf and JSON Schema values as JSON, and export makes columns of their fields."
Cause: internal/tools/schemas/avro.go, avroDecoder, parses a writer's schema as strictly as a new one.
The registry here is a stand-in. CONTROL=1 has the same values under schemas without those flaws, and passes."""

import os
import sys

import pyarrow.dataset as ds
from confluent_kafka import Producer

from dl import WORK, Node, setup_failed, var
from movers_registry import Registry

cases = {  # the second field's flaw, the record's flaw
    "default null for a string": ({"default": None}, {}),
    'default "null" for a nullable long': ({"type": ["null", "long"], "default": "null"}, {}),
    "default 0 for a decimal": ({"type": {"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 2}, "default": 0}, {}),
    "a decimal without a precision": ({"type": {"type": "bytes", "logicalType": "decimal", "scale": 2}}, {}),
    "a dash in the namespace": ({}, {"namespace": "kestrel-pay.events"}),
    "a letter that is not ASCII": ({"name": "återbetald"}, {}),
}
g = Registry()
n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli("topic", "create", "payments")
p = Producer({"bootstrap.servers": n.addr, "log_level": 0})
for name, (field, record) in cases.items():
    if os.environ.get("CONTROL"):
        field = record = {}
    schema = {"type": "record", "name": "Payment", "fields": [{"name": "amount", "type": "long"}, {"name": "note", "type": "string", **field}], **record}
    p.produce("payments", g.add(schema) + var(90) + b"\0", name)  # the last byte is an empty string, empty bytes, or a union's null
if p.flush(30):
    setup_failed("the events were not stored")
n.cli("export", "payments", "--to", os.path.join(WORK, "tables"), "--columns", "amount:int64", "--schema-registry", g.url)
rows = ds.dataset(os.path.join(WORK, "tables", "payments")).to_table().to_pylist()
for row in rows:
    print(f"{row['key'].decode()}: {row['fields']} {row['error'] or ''}")
if failed := sum(row["fields"] != {"amount": 90} for row in rows):
    print(f"WRONG: {failed} of {len(rows)} sound values did not decode")
    sys.exit(1)
