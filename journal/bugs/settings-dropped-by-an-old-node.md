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

**The cure is not to run beside it.** Its heartbeat is the same as that of 5b3c11be, but it cannot race puts, and a starting node races a peer before it takes work. A node that meets such a peer now exits, and says what to do.
Buckets of 7108f58 still open: stop its nodes, or go by way of 5d572859.

| not chosen | why |
|---|---|
| Shut a serving node out too | Each would meet the old node in turn, and one stray process would end the cluster. It logs an error. |
| Store the settings openly, so that 7108f58 stops at them | A node that no longer follows the catalog keeps deleted users. |

**What is left.** A starting node races one peer, so in a cluster of both 7108f58 and 5d572859 it may miss the older. And nothing keeps an operator from starting 7108f58 before the raise. After the raise it cannot start. So the bug stays listed, with its expected failure.

**The test.** `TestUpgradeFromAnOutdatedBuildNeedsItsNodesGone` replaces the rolling upgrades from 7108f58. Those now [begin at 5d572859](../only-from-5d572859.md).
