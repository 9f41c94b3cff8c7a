# An independent review of new expected failures, mutants and two late fixes

It found no defect, and changed no code.

| change | verdict | why |
|---|---|---|
| The fault run reports a read that only a direct question got in time | as strict | The new breach has the old excuse's conditions, so it takes only reads that counted as kept. They still count as checked, and fail only a run with `--strict`. A read that was late both ways is judged as before. |
| A mutant may name its one test | as strict | The others get an empty `-run`, which is every test, in the same packages and order. |
| 36 mutants that undo fixes | caught | Each was caught once as `make mutants` runs it, and in all of 23 to 40 more runs, with `GOMAXPROCS` from 1 to 32. |
| `revoked-while-asking`, `unrecognised-franz-go`, `kafkajs-before-upgrade` | narrow | Each test expects one exact value, passes on the right one, and fails on any other. |
| `abort-strands-a-batch` | as strict | Its test asserts what it did before. It was read, and not run. |

**[The mark and a late second slot](../bugs/l18-emptied-bucket.md).** A mark has 36 bytes, and a real first slot 98 or more. Unmarked buckets stayed unmarked, without an error, with or without the cluster's record,
when the first slot was real, empty, damaged, or made to be as long as a mark. The length only decides whether the slot is read.

**[A member's time to let go](../bugs/h26-unseen-revocation.md).** It starts again only as the member's debt of a claim ends, and only a gain makes a new debt. The change frees no partition, so it cannot give one two holders.
In 300 seeded runs a member named its partitions at a random time and never let go, while coordinators changed. It kept them for two rebalance timeouts at most.
