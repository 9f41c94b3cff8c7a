# A node of 7108f58 can drop a topic's newer settings

**Who found it.** An independent reading of [how settings are stored](../topic-settings.md). Another judged it a bug, though it was documented.

**The cause.** Settings that 7108f58 would take for damage are kept inside the value of `message.format.version`. That build replaces the value if a client sets or deletes it.

**No reader can mend it.** We made a topic with `message.timestamp.after.max.ms` in each of two buckets, with the real builds.

| the node | was asked to | the newer setting should |
|---|---|---|
| 7108f58 | set `message.format.version` | stay |
| 5b3c11be | set that, and delete the newer setting | go |

The two catalog slots were the same bytes, but for their random nonces and checksums. Both builds may run beside this one, and a slot does not name its writer.
So a node that kept the setting in the first case would undo an acknowledged deletion in the second, whether it did so as it read or by a change of its own. If it did so as it read, it would also disagree with a node that starts from an old node's checkpoint.

| other ways | what is in the way |
|---|---|
| Keep a second copy, in another setting or a tagged field | 5b3c11be would not update it, so the same two cases remain. |
| Refuse the newer settings while any earlier build runs | Programs that set them on 5b3c11be would fail during its upgrade. And it does nothing for a cluster that goes back to 7108f58. |
| A write version for them | Nodes could not be put back, and those that 5b3c11be has stored would stay as they are. |

**The test.** `TestNewSettingsOutliveAnEarlierBuildsChangeOfTheFormatVersion`, which is expected to fail.
