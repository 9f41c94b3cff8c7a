# An independent test of the fixes to transactions and commits after the join

## Found

| fault | how it showed | outcome |
|---|---|---|
| The rule for [delayed commits](../bugs/delayed-commit.md) shut a stock client out. | Two Java 3.9.2 consumers assigned themselves one partition under one group id, and called `commitSync` in a loop. In 15 s one made 196 commits. The other made 1, and had 2 timeouts. | Mended, before any release. They then made 110 and 45, with no error. `TestAConsumerThatCommitsOftenShutsOutNoOtherOfItsPartition` |
| A held commit still undoes a seek back under the same coordinator. | 3 is stored, 10 is held, and the client seeks to 5 and commits. That is not below what is stored, so it is not remembered as a seek. Once the coordinator had forgotten it, 10 was taken. | Added to the open `delayed-commit`. `TestADelayedCommitUndoesNoShortSeekBack` |

The first had two causes. Non-members all have the empty member id, so the busy one's next commit put the other's retry in doubt again. A non-member's commit within 2 s of its refusal is now its own proof.
That alone cured only a consumer that was ahead. One that is behind moves the offset back, so it waits for the audit log, and was overtaken during each wait.
A commit that arrives during that wait now only puts it in doubt. `TestACommitThatWaitsForTheAuditLogUndoesNoLaterOne` checks that this still protects a client that has gone on by another connection.

The cost: a non-member's commit is taken if it is held, given up and replaced, all within those 2 s and with its close unseen. Each such consumer is still refused about once in 2 s, and each step back is still a record in the audit log.

## Costs that were confirmed, and left

- **A deleted topic stalls a consumer's other topics.** Java 3.9.2, Java 4.4.0 and librdkafka 2.16.1 assigned themselves a live topic and one in the trash, with a commit in each. They read nothing of either in 30 s, and the application got no error.
  After an undelete they read both from their commits, and with the topic purged Java 3.9.2 and librdkafka read the live one. The trash is on by default, so that can last a day. Consumers that subscribe read the live topic. [The manual](../../docs/recovery.md#undelete-a-topic) says so.
- **aiokafka 0.14.0 cannot send offsets for two groups in one transaction.** It adds only the first, so the second gets UNKNOWN_PRODUCER_ID, now in a producer's first transaction too. The call fails, and nothing is torn.
- **A cluster whose catalog is still empty takes the write version of the node that first changes it.** A node of 5d572859 beside that one then stops serving. That is meant, and such a cluster has no topic.

## Tried, with no fault found

The clients were Java 2.0.1, 2.8.2, 3.9.2 and 4.4.0, librdkafka 2.0.2 and 2.16.1, franz-go 1.18.1, 1.20.7, 1.21.7 and 1.22.4, Sarama, KafkaJS, aiokafka and kafka-python.
Each ran new producers one after another, so that many transactions were an epoch's first. Those committed and aborted across 6 partitions, and had no offsets. A `read_committed` reader then checked every key.

| cluster | producers for each client | result |
|---|---|---|
| three nodes behind a door | 3 | all exact |
| the same, with 9 kills | 6 | all exact |
| the same, with `bind.producer.ids` and 3 kills | 2 | all exact. It had no logins, so no foreign user was tried. |
| a mix with nodes of 5d572859, one of them upgraded, and 3 kills | 6 | Nothing was lost, repeated or torn. One KafkaJS producer ended on ECONNRESET from a node that was killed. |

**One deleted gap.** A commit, an abort and their markers were trimmed, with each group's commit just after the committed event. Java, librdkafka, franz-go, Sarama, kafka-go, KafkaJS, aiokafka and kafka-python each read just the next event.
Most of them would have after a reset too. So librdkafka also read as `read_uncommitted` with resets forbidden: it was in range from each offset of the gap, and out of range at the committed event.

**FindCoordinator, by reading only.** Every request about a group makes its own check, and the answer has only a node that follows from the name. A user of transactions can probe for that with no denial on record.

**`Ending` and the borrowed flag, by reading only.** 5d572859 copies no flag into its answers, and takes the new error between nodes for one that clients retry.
