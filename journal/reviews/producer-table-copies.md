# An independent review of the fix for copies of producer tables

It covers [both parts of that fix](../bugs/c-copies-of-producer-tables.md), and the expected failure for [`cut-coordinator`](../bugs/cut-coordinator.md). It found no new bug.

**The table in blocks.** The old table and the new took the same 1,800 random steps: records, drops, restores, and adoptions with an id twice. They had up to 20,479 entries, and often ended at a block's edge.
`Find`, `Since`, `Last` and `Idle` always agreed, in order too. `Last` panics on a negative count, as it did before. No client can cause one, and no node sends one.

**The checkpoint's buffer** is rightly given up once a table keeps it. The lane's tests passed without that line, though a checkpoint then has one partition's producers under another's name.
`TestNoTableInACheckpointOverwritesAnother` now fails without it.

**The smaller tail** has the same least size as before, and no refusal of a batch depends on its size. One node took a flood of producers, events of 1 and 9 MB and a live reader for 30 s, on a store of 300 to 400 ms and 20 MB/s a request.

| build | large events acked, at 128 MiB | at 256 MiB | slowest ack | latest read |
|---|---|---|--:|--:|
| before | 120 and 242 | 168 and 155 | 4.7 s | 5.5 s |
| after | 164 and 184 | 150 and 161 | 4.3 s | 4.3 s |
| with the tail held at its least | 107 | 83 | 3.1 s | 3.1 s |

As many events were read as were acked, and no new producer was refused. At 128 MiB each build refused batches of 10.4 MB as too large.

**`TestAProducerCostsUnderAHundredBytes` is as strict.** It has the same load and bound, and counts every block's capacity and the list of blocks too.

**The test of `cut-coordinator`** runs in virtual time, and gave the same result 600 times with the race detector. It excuses only that the broker is still listed, and fails if that was not listed while well.
Its cluster is a fake, so it would not notice a fix in `internal/cluster` or in librdkafka. It does not show franz-go's wait.
