# Five leads about retention and compaction

All were found by an independent reading of the code, and each test below failed before its fix.

| lead | cause | fix | test |
|---|---|---|---|
| With a `min.compaction.lag.ms` of a day or more, each pack got a pass of its own. | An event was overdue after a day, and so as soon as it could be cleaned. | The day counts from the end of that lag. A quiet partition is cleaned that much later, within `max.compaction.lag.ms`. | `TestALongLeastLagDoesNotGiveEachPackItsOwnPass` |
| `LetGo` dropped the error of an index that it could not read. | Missing pages of a departed partition are no failure, but the walk already leaves those out. Nothing was lost: the packs waited up to an hour for a sweep. | It reports the error, which hurries the sweep. | `TestPacksThatLetGoCannotFindAreReportedAndLeftToASweep` |
| DeleteRecords was refused with an empty `cleanup.policy`. | The rule asked for `delete`. | It refuses only `compact` alone, as Kafka does. | `TestRecordsAreDeletedUnlessTheTopicIsOnlyCompacted` |
| Behind a proxy that adds `Age`, a machine with a wrong clock never reached the store. | The SDK ignores the `Date` of such an answer. | `Age` is taken off refusals, whose dates set no stamp. | `TestRequestsAreSignedByTheStoresClockBehindAProxyThatAddsAge` |
| Batches that commit 7108f58 had gathered past `max.message.bytes` stayed so. | A batch that loses nothing was copied. | The next pass splits them. | `TestAnOversizedBatchOfABaseIsSplit` |

**One more is no longer a bug of its own.** A compacted topic could not be read once the store had been away for a minute, and a fetch's other partitions waited 3.5 s with it.
The refusal is needed, since another owner may have cleaned a tombstone meanwhile, and every topic now has it. In virtual time, a lone node was cut from the store for 20 s and for 70 s.
It refused a plain topic, a compacted one, and both together, each within 2 ms and with a retriable error. Slow reads of the catalog, and a slot that cannot be decoded, were not tried.
