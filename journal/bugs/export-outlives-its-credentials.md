# export-outlives-its-credentials

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** export --follow never writes a file again if --every is longer than its credentials last (as with --every 1h and an hour's token) and a renewal takes
over about 2 s, as one by credential_process or by a cloud's command line can. Each round begins with expired credentials, is given up before the new ones
come, and leaves those to expire before the next. It warns and keeps running.
Here credentials last 10 s, rounds are 20 s apart, and a renewal takes 3 s.

**Promises** 343 and 445; export.md ("with a node's credentials"; "fails within about a minute", where this fails in 2 s).

**Cause:** internal/store/remote/renewer.go, Renewer.Current, renews only once a request is made, and internal/store/impatient.go, Call.Spent, gives up
after ten refusals; internal/tools/exporter/exporter.go, follow, then sleeps for the whole interval.

**Without the trigger.** CONTROL=1 renews at once, and passes. Needs confluent-kafka.

**Test.** `make cases RUN=export-outlives-its-credentials` runs `test/cases/export_outlives_its_credentials.py`, and expects it to fail.
