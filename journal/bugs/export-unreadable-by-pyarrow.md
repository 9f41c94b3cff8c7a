# export-unreadable-by-pyarrow

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** One event with a string field of over 8 MB makes `export --columns` write a file that PyArrow cannot read, and so the whole dataset fails
with "Deserializing page header failed". The command exits with 0. The event is compressed, and fits a topic with the default settings.

**Promise** 343, and docs/export.md: "open tables/orders as a PyArrow dataset".

**Cause:** internal/tools/exporter/table.go, encode, skips statistics only for "value". Each page of a field, of the key or of a header has its least and
greatest value, whole, in its header, and PyArrow takes no header over 16 MB. (They are also stored uncompressed, which swells every file with long fields.)

**Without the trigger.** CONTROL=1 exports without --columns, and passes.

**Test.** `make cases RUN=export-unreadable-by-pyarrow` runs `test/cases/export_unreadable_by_pyarrow.py`, and expects it to fail.
