# export-stuck-at-a-stray-value

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** One stray value that begins with a zero byte and then a byte of 0x80 or more (such as the schema id -1 of a producer that never registered) stops its
partition's export for good, and the sound events of its step with it. The id is a signed 32-bit number, but is asked for as 4294967295. Confluent's
registry takes an Integer there (SchemasResource, @PathParam("id")), and JAX-RS answers one that does not parse with a plain 404 and not with 40403.
That is taken for an outage, so each run fails and blames the registry. No flag gets past it, since the export must keep its registry and columns.
The registry here follows that source. Karapace answers 40403, and does not show it.

**Promises** 343 and 444 (a value that does not decode has its reason in "error").

**Cause:** internal/tools/schemas/registry.go, Registry.JSON and compile, with sr.ConfluentHeader.DecodeID reading the id as unsigned.

**Without the trigger.** CONTROL=1 gives the stray value the unknown id 999, and passes. Needs confluent-kafka and pyarrow.

**Test.** `make cases RUN=export-stuck-at-a-stray-value` runs `test/cases/export_stuck_at_a_stray_value.py`, and expects it to fail.
