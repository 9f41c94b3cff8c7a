# A recovery forgot producers, exact subjects, partitions' makers and the audit log

**Found by** an independent test of the operator's tools.

**Cause.** The new cluster is written from a list of what to carry over, and four things were not on it.

| how it showed | fix | test |
|---|---|---|
| A batch was stored, and its ack was lost with the node. The producer's retry reached the recovered cluster, which stored it again. | Each partition keeps the entries of the producers in its last five minutes. They are made from the log up to the cut, and have no digests, so a node compares a retry with the log. | `TestARetryAndAReaderOfTheAuditLogGoOnAfterARecovery` |
| The copy lacked the slot that secured the cluster, so the operator gave the nodes' flags. A certificate with a super user's parts in another order was then a super user. | Flags and heartbeats secure the cluster as a node's would, with exact subjects. | `TestSecurityFromFlagsOrAHeartbeatHasExactSubjects` |
| A user could make its `max_partitions` a second time. | Each maker's share of a topic is made by a change in that user's name. | `TestPartitionsStillCountAgainstTheUsersWhoMadeThem` |
| A group that exported the audit log lost its commit in silence. The new log began at 0, and no command read the old one. | The log is copied at its offsets, with an `audit.lost` record for each that is missing before its end. Commits in it are kept. | `TestTheAuditLogGoesOnAtItsOffsets`, and the first test above |

**Options for producers.** The checkpoints' tables are not as of the cut, and take gigabytes at full size. Refusing the old cluster's ids would end every producer, and one that then takes a new id sends its batch again as new.

**Cost.** A recovery reads five more minutes of events, and copies each slot of the audit log. A producer whose acknowledged batches were lost now finds its sequence ahead of the partition's, as after a loss in Kafka, where it used to be taken for a new one. The manual has always said to restart it.

**What is left.** A retry is stored twice if its first copy is over five minutes older than its lane's end, or has been compacted, or was moved to a lane that went on for longer.
The audit log's offsets do not jump, since it has no spacers. A reader that keeps its own, and had read records that the copy lacks, skips as many new ones.
