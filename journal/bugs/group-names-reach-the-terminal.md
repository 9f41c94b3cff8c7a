# group-names-reach-the-terminal

**Found by** an independent test with real processes.

**How it showed.** A user who may only read groups with its own prefix puts line breaks and terminal escapes in its group.id and client.id. "driftlog status",
"group list" and "group describe" print them as they are. So the operator sees a row for a group that does not exist, and the terminal obeys the
escapes, which can erase other groups' rows. "driftlog clients", "driftlog audit" and the list of doors quote such text.

**Promise.** none is numbered. The code's own rule is to quote "text that could pass for several fields, or act on a terminal" (cmd/driftlog/audit.go, word).

**Cause:** groupListCommand and groupDescription.print in cmd/driftlog/group.go, and the groups' table in status.go, do not use word; nor does cli.WriteTable.

**Fix.** `cli.WriteTable`, which writes every command's tables, quotes a cell that has anything but printable text. So do the two fields above the table of `group describe`.

**Test.** `TestNoCellMakesARowOrActsOnATerminal`.

**Cost.** None.
