# The fault rig is a program of its own

`driftlog chaos` put 7,000 lines that kill processes and cut links into the binary that users deploy, and drew `test/clients` in with them.
It is now `driftlog-chaos`, in `test/chaos`, with the same subcommands and flags. Earlier entries give the command as it was then.

The binary went from 38,270,188 to 37,001,820 bytes (linux/amd64, as `make build` makes it). So size was the lesser reason.
`TestNoRigIsInTheBinary` fails if anything in `cmd/` or `internal/` imports from `test/`.

The rig tests the `driftlog` beside it, or the one that `--binary` names, and says which. It does not search `PATH`, where it
could find an installed release and pass a change that it never ran.

`bench`, `demo`, `localcluster` and `localstore` stay in `internal/`. They are behind `driftlog bench`, `dev` and `store`, which users run,
and the layer test already keeps a node from importing them.
