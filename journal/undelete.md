# Undelete

## The problem

DeleteTopics made every lane drop the topic's partitions and every shard its commits, and the packs went within a minute. One wrong name in a script ended a ledger.
The topic should come back for a day, whole. Its name must still be free at once, and its new owner must neither read the old events nor write among them.

## What was decided

The options were weighed by reasoning. Only the chosen ones were built.

| where a deleted topic lives | |
|---|---|
| Lanes drop it, and its roots are saved in an object. Packs are collected a day late. | It costs a node nothing meanwhile. But every collector must learn of the delay, a merge of packs kills the saved roots, and a restoration has to splice partitions into live lanes. Open transactions would never end there. |
| A hidden name, within format 2. | The catalog has no renaming. A flag among the settings would leave the name taken, and the topic served, on a node of 7108f58. |
| **It stays on its lanes, and only the catalog's word changes.** | Chosen. Packing, moves, retention, compaction, markers, commits, `verify` and `recover` go on as before. The old deletion is now the purge, and one chain puts that and a restoration in order, so there is no race with collection to lose. |

| question | chosen | the other ways, and why not |
|---|---|---|
| Mixed clusters and going back | Write version 3. At 2 a deletion is final, `trash.retention.ms` is not shown, and protection is refused. The command says that a topic can be brought back only once it has seen it in the trash. | Keeping it while all nodes happen to be new. One that is put back would drop it in silence. |
| A node that is behind takes the name for the old topic's | Each placement has the ids in the trash, and so has the lane's state. The lane refuses appends and reads, and takes markers. The rule for names is as it was: free once every lane has committed the deletion. | The owner asks its node's catalog, which a successor may be unable to read. A lane lists only its own topics, but may then adopt one whose name is taken. The whole list takes a byte a topic. |
| Another name | The restoration waits until no node can still go by a catalog from before the deletion, or hold an append that it took by one, which is 25.5 s. This is the one rule here that leans on time, as revoked ACLs do. | A catalog position in every forwarded append is exact, and is paid for on the hot path. With no renaming, the events of the topic that producers create after the mistake could never be had beside the old ones. |
| Swapping with the name's new topic in one command | Not built. | Consumers that have read the new topic would commit its positions over the old commits, so they have to be stopped anyway. |
| The UUID | It stays under the old name, and is new under another. | Always new: franz-go's consumers stop at that. Always the same: a producer that goes by id would write into the renamed topic. |
| The request | A tagged field of a DeleteTopics that names no topic. | A tag beside a name: Kafka or an old node would skip it, and delete or create that topic. A private API key, which clients' tables have no room for. A command on the bucket, which ACLs do not cover. |
| Room | A change that needs it purges the oldest topics of the user who has most there, on the record. | Refusing, which breaks a program that deletes a wide topic and makes it again. A small bound on the trash, which fails in the worst mistake, when a script deletes everything. The price is that a user who may have nearly all the partitions at once can empty the trash. |
| Retention | It goes on. | Frozen, it would break a promise to delete, and take the same events a minute after the restoration. |
| Protection | It also refuses a shorter retention, which is how topics are usually emptied. | |

## What ids that only rise had hidden

Three things took a topic's life to run one way, and were found by reading every use of an id.

- A group's patterns were matched again only when the highest id rose, so a restored topic was never assigned. They now go by a digest of the topics.
- A request that had waited was held back only from topics made since. It would have deleted a restored topic again.
- A recovery whose catalog has lost a restoration finds a topic in use in the trash, perhaps with its time up. So it gives each a day, and names them.

## What independent reviews found

- A lane with a topic in its trash told a trace nothing, not even which releases it had adopted. So an unfinished release on a lane that was behind passed for the partition's end.
- The trash counted towards the tenth of the room that is kept for other users. A user who had most of the rest purged their topics for that, in a cluster that had room.
- Protection let a compacted topic's lag and tombstones be shortened.
- The wait for another name left out a door's longer hold on appends, and was skipped if that name was freed while the request was under way.

## Tests

The simulator runs its transactions and its compaction with topics that are deleted, restored, purged and expired by racing nodes, under clients that keep trying.
In 400 seeds 1,505 topics went to the trash and 949 came back; 786 markers were written there, and 484 partitions moved.
Its first failures were its own: a segment may hold both a restoration and the appends after it, and its transactional clients never gave a deleted topic up.
It has no doubting nodes, and so restores under no other name. `test/virtual` does that.

| with this taken out | what fails |
|---|---|
| a lane's refusal of appends | the simulator, at seed 1 |
| its taking markers | the simulator, at seed 20 |
| keeping commits | `TestAGroupGoesOnFromItsCommitsInARestoredTopic` |
| the digest | that test does not, so `TestAPatternFollowsATopicOutOfTheTrashUnderAnyName` was added |

## The rules as built

| | |
|---|---|
| Rights | Undelete and purge need Alter on the cluster, so a later owner of a name cannot get at the old events. Others are shown only the deleted topics whose names they may describe. |
| The length of a stay | The cluster's `trash.retention.ms` at the time of the deletion: a day by default, and a year at most. With 0 there is no trash. Set it as the cluster's other settings. A stay ends by the store's clock and the node's together. |
| Retention and compaction | They go on in the trash. An event that has expired meanwhile does not come back. |
| Transactions | One that was open at the deletion commits or aborts in the trash as it does elsewhere. |
| Commits | They stay, unless their group is deleted or expires. They take room in their group's shard meanwhile. A consumer that asks for one is [told to ask again](bugs/undelete-skips-commit.md). |
| Room | The trash counts against the limits on partitions and on the catalog. **A change that needs its room purges topics early,** beginning with the oldest of the user who has made most of the trash. So does [a node that the catalog has outgrown](bugs/trash-keeps-a-small-node-out.md). The trash counts against no user's quota. |
| The audit log | `topic.delete` has `id` and `kept_ms`. `topic.undelete` has `as`. `topic.purge` has a `cause`: `asked`, `expired` or `room`. |
| `verify` and `recover` | They check and keep the trash like other topics, under names such as `payments (deleted, id 3)`. A recovery leaves each there for a day at least. |
| What cannot be undone | Trims, retention, and the deletion of groups or commits. |

While a topic has `deletion.protection=true`, these get POLICY_VIOLATION, even from a super user:

- DeleteTopics.
- DeleteRecords, unless the topic is still being imported. Kafka Streams trims its repartition topics, so do not protect those.
- Settings that would keep fewer events: a lower `retention.ms` or `retention.bytes`, a `cleanup.policy` that begins to delete or compact, or for a compacted topic a lower `min.compaction.lag.ms` or `delete.retention.ms`.

Retention and compaction go on as they are set. Whoever may change the topic's settings may lift the protection, but must name it: an AlterConfigs that leaves it out keeps it.
