# Topic settings as Kafka reads them

An independent review could not copy topics from Kafka 4: twelve names were unknown, `max.message.bytes` stopped at 16 MiB, and a value with a
trailing CR was refused. Meanwhile `flush.ms=soon` was accepted.

## Reading

`catalog/settings_syntax.go` has a type and a range for each name. It applies to what a client changes, and not to the fold, since catalogs hold values that it would refuse.
It was compared with Kafka 4.4's `LogConfig.validate` on 2,546 pairs of a name and a value. The first try differed on 30. Of those, 25 were full-width digits,
which Java takes, and now so do we. Two differences are left on purpose: `min.cleanable.dirty.ratio=NaN` is refused, and `segment.bytes` keeps Kafka 3's minimum of 14,
since small values worked here before and have no effect.

`message.timestamp.after.max.ms` has no limit by default, where Kafka 4 has an hour. Our documents promised that any timestamp is accepted.

## Storing

Builds of format 2 up to 7108f58 take a catalog with an unknown name for damaged, and they run beside this one in an upgrade.

| option | outcome |
|---|---|
| Format 3 | Every cluster would need a raise before it could take a topic from Kafka. |
| An odd tagged field, which old builds skip | A checkpoint that an old node writes would lose the settings. |
| Accept the names and drop them | A limit that is accepted must be enforced. |
| **Inside the value of `message.format.version`** | Chosen. Old builds keep any text there, through changes and checkpoints. Values that they refuse are stored as equivalents. |

The cost: until an old node is replaced it shows that odd value, and does not enforce the new limits. With one node of each build, both served a topic with an empty `cleanup.policy` and a limit of 20 MiB.

A test first asserted that a higher zstd level gives a smaller batch. It gave 17,513 bytes against 16,485 on that input, so the test checks only that the level reaches the encoder.
