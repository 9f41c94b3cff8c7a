# export-outgrows-its-memory

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** `driftlog export --workers 1 --columns auto` takes about three times the memory that a worker may, on 80 MB of JSON events of 20 kB.

**Promise** 445, docs/export.md and --help: each worker "takes up to 250 MB of memory". This script allows twice that.

**Cause:** internal/tools/exporter/table.go, encode. A step is sized by its events alone. With columns its file holds each long field a second time,
and whole copies as statistics, and is held in memory twice: in the writer's pages, and in a bytes.Buffer that doubles as it grows.

**Without the trigger.** CONTROL=1 exports without --columns, and passes.

**Test.** `make cases RUN=export-outgrows-its-memory` runs `test/cases/export_outgrows_its_memory.py`, and expects it to fail.
