# An independent review of hanging up on slow clients

It is of [the fix](../bugs/h23-slow-clients-give-way.md), and of reading a Fetch only in its turn while memory is scarce.

**Tried.** A real node of 256 MiB, and a producer behind a link of 600 kB/s that sends one event of 3.2 MB among small ones. A quick new client sends such an event every second.

| producer | at first | now |
|---|---|---|
| Sarama | **failed the append** after 4 hang-ups | not hung up on; 6 s |
| KafkaJS | **failed the append** after 6 | not hung up on; 6 s |
| Java without idempotence | 19 hang-ups, 38 s | not hung up on; 10 s |
| kcat without idempotence | **exited** at the first | not hung up on; 6 s |
| Java, franz-go | 19 hang-ups, 35 to 38 s | the same |
| kcat with idempotence | exited at the first | the same; with `-E`, 9 hang-ups and 47 s |

No event was stored twice or out of order. kcat exits whenever it has lost all its connections, unless it has `-E`.

**Fixed.** A wait of one client had become a failed append of another. Now a stock producer gives way only if it could be nudged: an idempotent one of Java, librdkafka or franz-go.
Requests wait for the others, as they did before, which widens `slow-upload` and `slow-crowd`.

**Not found,** by reading: a deadlock, a heartbeat that is answered later than Kafka would, or an orderly close during franz-go's first request. Slow readers were not tried with real clients.

**Tests changed.** Three expected failures became plain ones, which is stricter. The row `untold-ends` in two exact lists is as strict.
`TestAQuietPartitionWhoseEndIsUndecidedDelaysNoEvent` moved to franz-go 1.22.4, and the new test of older releases checked neither the delay nor a lone partition's error. It does now, so the two are as strict as the one was.
