"""One stray value that begins with a zero byte and then a byte of 0x80 or more (such as the schema id -1 of a producer that never registered) stops its
partition's export for good, and the sound events of its step with it. The id is a signed 32-bit number, but is asked for as 4294967295. Confluent's
registry takes an Integer there (SchemasResource, @PathParam("id")), and JAX-RS answers one that does not parse with a plain 404 and not with 40403.
That is taken for an outage, so each run fails and blames the registry. No flag gets past it, since the export must keep its registry and columns.
The registry here follows that source. Karapace answers 40403, and does not show it.
Promises 343 and 444 (a value that does not decode has its reason in "error").
Cause: internal/tools/schemas/registry.go, Registry.JSON and compile, with sr.ConfluentHeader.DecodeID reading the id as unsigned.
CONTROL=1 gives the stray value the unknown id 999, and passes. Needs confluent-kafka and pyarrow."""

import os
import sys

from dl import WORK, Node, setup_failed, var
from reports_registry import Registry, exported, framed, send

r = Registry()
r.avro(1, {"type": "record", "name": "Payment", "fields": [{"name": "amount", "type": "long"}]})
n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli("topic", "create", "payments", "--partitions", "1")
send(n, "payments", [framed(1, var(100)), framed(999 if os.environ.get("CONTROL") else -1, var(101)), framed(1, var(102))])
for _ in range(3):
    done = n.cli("export", "payments", "--to", WORK + "/tables", "--columns", "amount:int64", "--schema-registry", r.url, check=False)
rows = exported(WORK + "/tables/payments")
print("after three runs: exit status", done.returncode, "with", len(rows), "of 3 rows; asked for", sorted(set(r.asked)))
if not r.asked:
    setup_failed(done.stderr)
if len(rows) != 3:
    print("WRONG: the export cannot get past one value:", done.stderr.strip())
    sys.exit(1)
