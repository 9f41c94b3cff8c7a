# catalog-tail-lost

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** If the catalog's last slot and its copy are both lost, a revocation is undone and nothing says so: `verify` passes, nodes start, and the deleted user appends again,
though the bucket's own audit log still says that the deletion was done. The user is deleted with --store while no node runs.
HOW=taken deletes it through a running node, and passes: `verify` then names the loss, and nodes and commands with --store refuse.

**Promise.** "`verify` names all that is missing" (59), and 67. It takes the loss of two objects, which is outside the premise of docs/guarantees.md.

**Cause:** a reader takes the first absent slot for the catalog's end (internal/catalog). No node has vouched for a later one, and nothing compares the catalog with the audit log.

**Without the trigger.** CONTROL=1 loses the slot alone, and passes.

**Test.** `make cases RUN=catalog-tail-lost` runs `test/cases/catalog_tail_lost.py`, and expects it to fail.
