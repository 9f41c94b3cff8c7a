# An independent test of export, search and the list of clients

A tester who had written none of them followed the pages on [export](../../docs/export.md), [finding events](../../docs/finding-events.md) and [clients](../../docs/connected-clients.md) on `driftlog dev`.
Every command there worked, and no event was exported twice or lost without a word. The machine was overloaded, so times say little.

## Found and mended

| what | how it showed | the mend |
|---|---|---|
| One value could end an export for good. | Millions of `[` overflowed the stack in the JSON library's check. The step was claimed, so every later run would read it again. | A value with over 10,000 brackets goes to the standard library's check, which has a bound. |
| Memory had no bound on a topic that compresses well. | All of an 8 MB fetch was inflated, and most of it thrown away. One worker took 620 MB on small JSON in zstd, and 1,787 MB on events of 900 kB, where 250 MB are promised. | A fetch is inflated up to 16 MiB, which gave 213 and 356 MB. Handing large events to the writer one by one took the second to 218 MB. |
| A gap could be missing from `_export`. | Found by reading, and shown in virtual time. One exporter reads a step and stalls. A second writes the file after a trim, and warns. If the first then finishes the step, its record has no gap. | The second records the gap before it puts a file. |
| `--columns auto` could make a double an `int64` for good. | Avro's and Protobuf's 100.0 was printed as 100. Protobuf's unset doubles were 0. | They keep a point. |
| Some Protobuf schemas did not decode. | Serializers register no import from `google/type/` or `confluent/`, so `Money` was unknown, and each row got an error. | The six usual files are built in. The page says that the others are not. |
| Some Avro values were wrong, or did not decode. | A time of day came out in nanoseconds, and a fixed UUID as 16 numbers. The largest timestamp failed its whole record. A schema of just `bytes` is sent without a length. | Each has its own case. |
| `consume` misread a timestamp in microseconds. | It printed a time in 1710, which passed any `--until`. | The client's overflow is undone. One in nanoseconds is still printed wrongly. |
| `{"a":1,"a":null}` gave 1. | Of other duplicates the last counted. | So it does here. |

## Exactly once

Eighteen exporters followed four topics for 75 s, two or three to each topic and destination. They were killed 598 times, a quarter of them after a freeze of 3 s. A node was killed every 8 s, and the topics grew from three partitions to five.
The bucket failed about one request in eight: before or after it took effect, with a lost answer, or with a write that landed late. PyArrow's rows were compared with librdkafka's acks: key, value, timestamp, day and one field. DuckDB counted the folder's rows too.

| topic | committed | rows in the folder | in the bucket | twice or wrong | missing without a reason |
|---|--:|--:|--:|--:|--:|
| three transactional producers, a third aborted | 11,151 | 11,151 | 11,151 | 0 | 0 |
| merged, in zstd | 28,660 | 28,660 | 28,660 | 0 | 0 |
| trimmed to its end every 8 s | 29,050 | 25,964 | 21,051 | 0 | 0 |
| compacted, with tombstones | 28,560 | 28,170 | 24,950 | 0 | 0 |

A reason is a gap in `_export`, or a later event with the same key. A second run after the mends, of 45 s and 342 kills, with transactions in zstd and some events of 200 kB, also had nothing twice, wrong or missing.

## What else held

- **JSON.** Of 61 odd values, each kept its bytes, and DuckDB and PyArrow agreed on all. They had escapes, lone surrogates, bad UTF-8, numbers out of range, and 15 MB in one string. A value with a byte order mark is called not JSON.
- **Iceberg.** pyiceberg 0.12.0's `add_files` registered the files in a table without partitions, and read them back.
- **Keys.** `--key` found all of 40 keys in topics of 37 and 64 partitions, from Java 4.4.0, kafka-python and six of librdkafka's partitioners.
- **Schemas.** Values from confluent-kafka 2.17.0's three serializers decoded, with references, nested messages and Avro's logical types. A record nested eight million deep, and a list of two billion nulls, got errors.
- **Clients.** Java, librdkafka and kafka-python were listed with the right rates and idempotence, refused by release, and served again afterwards. Bad settings were refused.
- **Lag.** `BEHIND BY` ignored timestamps that were an hour off. It shows 0s for the first half minute, as the command's help says.

## Left as it is

- kafka-python's idempotent producer keeps failing with the refusal after `refuse.clients` is deleted, and sends nothing. A new producer works.
- `--columns auto` makes a `double` of an Avro decimal, which rounds a long one. The page now says so.
- A folder that cannot be written gets an error that names `--store`, not `--to`.
- `--header NAME=` also matches a null header. DuckDB renames one of two fields that differ only in case.

## Not tried

**Karapace,** so there is no page on it. Its build needs a fork of the Go module `buf`, which could not be had. The serializers ran against a small stand-in for a registry, so no real registry has been tried.
Nor were `gs://`, `azblob://`, the console, or a cluster with users.
