# Exporting each event once, and finding one

## The problem

Analysts want Parquet files by day, which they read with a glob. So a file counts the moment that it exists, and nothing can be taken back. Exporters are killed, and two may run at once.

## Options

Only the last was built. The others lost on paper.

| option | |
|---|---|
| A consumer group's commits | The file and the commit are two writes, so a kill between them repeats events. |
| Name a file by its first offset, put it if absent, and go on from the winner's end | The name also has the day. Compaction can remove the first event between two exporters' reads, and they then choose different days, and both win. With 40,000 clocks the day also flips back and forth at midnight, and each flip would end a file. To resume, every day's folder must be listed. |
| Files first, under random names, and then a record that commits them | It is how Iceberg works, but a glob sees the losers' files. |
| **Claim a range of offsets, and then put one file for each day in it** | Any exporter can finish a claimed range, since its files follow from the range. Records sort latest first, so one line of a listing resumes a partition. |

A third put marks a range as finished. We first left it out, and looked for the files instead. But then the last file of a quiet partition came back each time that someone had moved it into a warehouse.
Records are never deleted, for the reason that open records are not: a paused exporter could claim the range again, with another end.

**Partitions are exported one after another,** by eight workers, and `--follow` only repeats that. A consumer of all partitions would hold an open file for each, which for Kestrel is 512 buffers, or files that are too small.

**The value's bytes are always kept.** Columns are fixed when an export begins, so a field that is added later would otherwise be lost. They are in a struct, since `timestamp` and `key` are common names in payloads.

## What the tests found

`TestExportersThatAreKilledAndRaceWriteEachCommittedEventOnce` runs three exporters in virtual time, kills each every two seconds or so, and fails a fifth of their requests. It passed at once.
Reading franz-go showed that its timestamps overflow in 2262, so an event stamped in microseconds would have got a wrong date. Those batches' timestamps are read again.

## Measured

One process of e0d08466 exported 1.6 million JSON events of about 1 KB, 1.66 GB in all, from 32 partitions with `compression.type=zstd` to a local folder, with the default eight workers.
The cluster was `driftlog dev --door=false`, on the same quiet AMD EPYC virtual machine of 32 cores. Each partition had the same 50,000 events, each with 336 random hex digits.
Each row is one run, in this order, timed from the start of the process to its end. The target is 200 MB of events a second.

| | seconds | MB/s | processor seconds | peak memory, MiB | 32 files |
|---|--:|--:|--:|--:|--:|
| no columns | 4.2 | 400 | 17 | 1,681 | 481 MB |
| `--columns auto` | 9.6 | **174** | 49 | 1,962 | 1.2 GB |

`--columns auto` misses the target. It takes three times the processor time and writes two and a half times the bytes, and was not profiled. Runs this short do not show whether memory grows with larger partitions.

## Finding one event

`--until` could end a partition at the first event that is later, as a seek by time would. One producer with a wrong clock would then hide everything after it, and so would an ordinary late payment. To read to the end is exact, and can be 14 days.
So reading ends after 1,000 events in a row that are ten minutes late.

`produce` already had `--key` and `--header`, and every flag is also a variable. A shell with `DRIFTLOG_KEY` set would have had `consume` hide events in silence, so `consume` takes those two from its command line only.

The console does not decode with a registry. Nodes would have to call an address outside the cluster, and compile what it sends, in the process that takes payments.
