# An independent review of librdkafka's lone acks

It is of [the ack that covers one batch](../bugs/c-librdkafka-aborts.md#an-ack-that-covers-one-batch). The fix stands.

## The client's source

We read 2.15, and compared the case for DUPLICATE_SEQUENCE_NUMBER in each release from 1.4. It has not changed. We read no binding's source.

| question | answer |
|---|---|
| Are the offset, the timestamp, the throttle and the hints read? | Yes, all before the code is looked at. |
| Does it back off, drain, ask for Metadata or count an error? | No. It logs only with `debug`, and that includes `debug=broker`. |
| What does it skip? | `acked_msgid`, which only the inference and the statistics read, and one fatal check. The next expected sequences advance. |
| Can the code reach the application? | Only if the partition's producer id changes under a request. The client drains its requests before that. |
| What of a plain ack after lone ones, from an older node? | It infers only batches that are still queued, as before. |
| Can the abort come by another path? | We found none: the inference was the only place where another thread takes from that queue. Older nodes still lead to it. |
| Can another client get the code? | Only one that gives librdkafka's name or version, on that same connection, with an idempotent batch. |

## Runs

- 2.0.2 and 2.16, with and without transactions, with LogAppendTime: no failure, log line or retry, and no more Metadata. Each offset and timestamp that we read back was right. Throughput was within a busy machine's noise.
- Partitions that move all the time, with one failure in three holding its thread for 0.4 s: 44 of 46,283 events had offset -1 before, and 0 of 73,617 now. None failed or was stored twice.

## Found

That last run had retries behind up to ten later batches, which the documents said only Java sends. They got their offsets, but [one of a deleted batch would not](../bugs/c-librdkafka-aborts.md#a-late-retry). That is now listed.
And releases before 1.4 give no name, so nodes cannot protect them.

## The changes to tests

| change | verdict |
|---|---|
| The tap takes the code for an ack | As strict: only from librdkafka and with an offset, which is checked against the log. |
| `attached` and `hintOf` | As strict: they call themselves librdkafka, and `attached` still checks each offset. |
| The excuses for the abort and for offset -1 are gone, with their tests | Stricter. No check depends on the order of delivery reports, and CI has no fault run with older nodes. |
| `TestLibrdkafkaCanInferNoAck`, and the table of clients | Stricter. |
| The expected failure `stale-watermarks` | One symptom, and another code still fails it. |
