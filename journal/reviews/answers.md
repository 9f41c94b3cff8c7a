# An independent review of the answers to appends

It covered L1 to L5, L19, H11, H13 and the search of the log in H25. franz-go's sources were read, from 1.18.1 to 1.22.4. The other clients and Amazon's S3 were judged from what is known of them, and not run.

**Found and fixed** (see [L1](../bugs/l1-false-acks.md))

- franz-go before 1.20.7 can be protected. The real 1.18.1 gave a stored batch up, used its sequence again and began a new epoch. It keeps a batch that a reply leaves out.
- franz-go 1.18.1 and 1.20.7 name themselves on one connection to a broker, so the fix for 1.20.7 missed the connections that carry retries. Their other workarounds, such as nudges, still miss those.
- A [wide Produce](../bugs/wide-produce.md) is answered, except by a small node.

**Found by reading, and not fixed**

- [The proof for L19](../bugs/l19-new-epochs.md) shows that no fix is complete, but says nothing of a batch for which no ack was ever sent.
- franz-go 1.21.7 goes to another node two retries later, and not one, if it had several batches in flight. With over 256 refused partitions on a connection, the rest wait for the Metadata that it asks for when it backs off.
- A franz-go that gives its version as "unknown", or has another name, gets neither protection.

**Not found:** an ack behind an error for librdkafka, a cycle among replies that wait for each other, an answer of a sound store that L5's check refuses, or a compressor's output that H11 refuses.

**Changes to tests**

| change | verdict |
|---|---|
| `cannedStore` sends an ETag and a type | As strict: without them the fuzzer would not reach the parsers. |
| `TestClientsAreKnownByTheirNamesAndVersions` has the new rows | As strict: the sets are still exact. |
| `new-epoch-duplicates` is expected to fail | Narrow: only an ack at offset 1. |
| `wide-produce` is expected to fail | Any failure to read the reply counted, even a hang. It now takes only a closed connection. |
