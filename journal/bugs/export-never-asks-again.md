# export-never-asks-again

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Once a registry has answered "schema not found", `export --follow` never asks for that id again. A replica that is a moment behind,
or a registry that is still being restored, gives that answer. Every later event of that schema is then exported with null fields and the
error "the registry does not have it", although the registry has it, for as long as the command runs. Files never change, so that is for good.
`consume --schema-registry` has the same cache.

**Promise.** docs/export.md, that export makes columns of Avro values and that `error` says why a value did not decode; and that a registry's
failure is never recorded as a value's error.

**Cause:** internal/tools/schemas/registry.go, decoder, keeps compile's "does not have it" among the decoders, with no end.

**Without the trigger.** CONTROL=1 starts the command again once the registry has caught up, and passes.

**Test.** `make cases RUN=export-never-asks-again` runs `test/cases/export_never_asks_again.py`, and expects it to fail.
