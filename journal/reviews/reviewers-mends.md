# An independent review of changes that nobody had tried to break

It found no false ack, loss, repeat, wrong order or wrong deletion. They were read, and only the last was attacked with a new test.

| change | why it holds |
|---|---|
| [Old Sarama's answer is not held](../bugs/c-sarama-out-of-retries.md) | The batch in doubt still bars its connection. Its retry goes to a later leader epoch or by a newer link, and either fences the first attempt. The wait never did that. |
| Its traits, in the same change | A later connection gets just what the first did. |
| [kafka-go always has a leader](../bugs/c-kafka-go-without-a-leader.md) | That node is always listed, and decides nothing. It holds a batch for 3 s at most, and refuses it at once below write version 2. |
| [A chore that is due sets no timer](../bugs/c-race-detector-crashes.md) | A ring is left for one more round, as it could be before. A failed pack still rests. The crash itself was only narrowed, and now has a second fix. |
| [A doubted batch ends with its topic](../bugs/n6-freed-sequence.md) | The final answer needs a catalog that once had the topic, or one that has just been read. A silent store still gets a retriable one. |
| [Which producers are hung up on](slow-clients.md) | A beginning that cannot be decoded is spared. |
| [Untold ends](../bugs/l14-member-behind.md) | The session records -1, so the real end is told when it comes. |
| [No new time to let go](../bugs/h26-unseen-revocation.md) | The old deadline ends with the revocation, and passes to no later one. |
| [The mark in the cluster's record](marks.md) | A record with a mark outranks every listing. |
| [Assignments that are put off](../bugs/m2-groups-memory.md) | In 60 random runs of six groups with slow leaders on three nodes, all that fitted settled, the room was never overfilled, and a group that left kept none. |

## Not proved

[A later review](race-flags.md) proved both, and mended them.

- A member under KIP-848 that is given a partition back may need three polls to take it and give it up, all within one rebalance timeout. An application that polls less often than every 100 s could be fenced for that.
- Between a new cluster's mark and its record, an earlier build's late put of the catalog's second slot would make a second new node take the bucket for unmarked.

## Changes to tests

All are as strict. Exact lists of workarounds gained a row, the traits gained a case, and a fake's method changed its name. `abort-awaits-a-deleted-topic` excuses one symptom in one case, beside four that must pass.
`TestAQuietPartitionWhoseEndIsUndecidedDelaysNoEvent` was [reviewed before](slow-clients.md).
The new tests of Sarama, kafka-go and franz-go passed 300 times each, and 100 times under the race detector.
