"""One event with a string field of over 8 MB makes `export --columns` write a file that PyArrow cannot read, and so the whole dataset fails
with "Deserializing page header failed". The command exits with 0. The event is compressed, and fits a topic with the default settings.
Promise 343, and docs/export.md: "open tables/orders as a PyArrow dataset".
Cause: internal/tools/exporter/table.go, encode, skips statistics only for "value". Each page of a field, of the key or of a header has its least and
greatest value, whole, in its header, and PyArrow takes no header over 16 MB. (They are also stored uncompressed, which swells every file with long fields.)
CONTROL=1 exports without --columns, and passes."""

import json
import os
import sys

import pyarrow.dataset as ds

from dl import WORK, Node

n = Node("file://" + os.path.join(WORK, "bucket"))
n.cli("topic", "create", "settlements")
to = os.path.join(WORK, "tables")
report = "".join(f'<Ntry><Ref>{i}</Ref><Amt Ccy="EUR">12.50</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts></Ntry>' for i in range(95000))
n.cli("produce", "settlements", "-z", "zstd", input=json.dumps({"id": 1, "report": "<Ntry/>"}) + "\n" + json.dumps({"id": 2, "report": report}) + "\n")
print(n.cli("export", "settlements", "--to", to, *([] if os.environ.get("CONTROL") else ["--columns", "id:int64,report:string"])).strip())
try:
    print("PyArrow read", ds.dataset(to + "/settlements").to_table().num_rows, "rows")
except OSError as e:
    print("WRONG: PyArrow cannot read the export:", " ".join(str(e).split()))
    sys.exit(1)
