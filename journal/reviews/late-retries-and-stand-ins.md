# A review of librdkafka's late retries, aborts and stand-ins

An independent review read these changes and the client's source, and ran librdkafka 2.16 against real nodes.

| change | what was tried | found |
|---|---|---|
| [A late retry at sequence 0](../bugs/c-librdkafka-aborts.md#a-late-retry) | Read only. The flag lets a search go further, and a batch is matched as before, by sequence, count, digest and time. An earlier owner reads that bit only for a transaction. A transaction's retry is still acknowledged only from its open part. | No false ack and no duplicate. The journal said that librdkafka never begins again within an epoch, which holds only from 1.9. An earlier release may now wait longer for its refusal. |
| [No refusal for a move](../bugs/abort-strands-a-batch.md) | Four producers for 150 s, behind a proxy that deals leaders anew and hangs up on one answer in 15. | 112 of 81,601 reports came out of order. All 346 commits succeeded, and the log had just their 31,259 events, once, in order, at the offsets that were reported. No error was fatal. |
| [A stand-in leader](../bugs/stale-watermarks.md) | 100 consumers through four outages of 30 s: assigned, in groups of both protocols, and some that started in the first outage. | No stall, error, reset or repeat. But each reply from another node moved all of a consumer's partitions there. That and [a wait for a frozen node](../bugs/reader-at-frozen.md) are mended. |
| `TestLibrdkafkaCommitsAfterAbortingARequestThatItHadNotSent` | 80 runs on a busy machine. | All passed. It can release the ack an instant before the request is dropped, and then passes without showing anything. |

**Changes to tests.** All are as strict.

| test | why |
|---|---|
| `TestALateRetryOfLibrdkafkasIsFoundThoughLaterBatchesHaveOlderTimestamps` | An expected failure became a plain one. |
| `TestALateRetryOfLibrdkafkasIsNotOutOfOrder` | Its batch has the flag that a node now sets, and its assertions are the same. |
| `TestALibrdkafkaConsumerIsNotLeftWithMetadataThatItWillNotRenew` | Its old case is now a plain test. Each new expected failure has one narrow symptom. |
| `TestClientsAreKnownByTheirNamesAndVersions` | It is still an exact comparison. |
