"""Prints an export's rows as JSON, once as DuckDB reads them and once as PyArrow does."""

import json
import sys

import duckdb
import pyarrow as pa
import pyarrow.dataset as ds


def show(table: pa.Table) -> None:
    millis = table["timestamp"].cast(pa.timestamp("ms", "UTC")).cast(pa.int64())
    table = table.drop_columns(["timestamp", "day"]).append_column("millis", millis).append_column("day", table["day"].cast(pa.string()))
    for row in table.sort_by([("partition", "ascending"), ("offset", "ascending")]).to_pylist():
        print(json.dumps(row, sort_keys=True, separators=(",", ":"), default=bytes.hex))


folder = sys.argv[1]
show(pa.table(duckdb.sql("SELECT * FROM read_parquet($files, hive_partitioning = true)", params={"files": folder + "/*/*.parquet"})))
show(ds.dataset(folder, partitioning="hive").to_table())
