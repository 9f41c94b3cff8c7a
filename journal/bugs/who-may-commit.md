# Transactions had a rule of their own for who may commit

**Who found it.** Independent tests of transactions and of stock clients, which ran the same programs on Apache Kafka 4.4.

| how it showed, with no fault | the cause |
|---|---|
| A processor that uses `assign()` could never commit offsets in a transaction, if it had `group.instance.id` or was librdkafka with `group.protocol=consumer`. | A plain commit was an outsider's if its generation was negative. A transaction's was so only if both its ids were empty too. |
| A KIP-848 member that had lost nothing had its transaction refused, once two others had joined since its poll. | Only the member's last two epochs were taken. |
| The previous epoch could commit in a partition that another member had read meanwhile, if an answer had been lost. This was found while writing the fix. | The same: nothing recorded since when a member has had a partition. |
| An id that MEMBER_ID_REQUIRED had offered, and nobody had used, blocked resets, DeleteGroups and KIP-848 joins for a session. | An offer counted as a member. |

**The fix.** `admitCommits` in group/committer.go judges both kinds of commit, by Kafka's rule. Under KIP-848 each partition has the epoch at which its member was given it,
and any epoch since then may commit there until the member has let go (KIP-1251). A group is empty when it has no members. Its offers are withdrawn if it is deleted or changes protocol.

**Where the epochs are stored.** Commit 5b3c11be refuses a member's record with more fields, and a record of a new kind.

| option | outcome |
|---|---|
| A new write version | Not built. The fix would wait for `driftlog upgrade`, and there would be no way back. |
| Only in memory, with the newest one in the spare bits of the member's epoch | Not built. A takeover would abort transactions that Kafka takes. |
| A mark in the stored assignment: a topic with no partitions, whose UUID is the epoch | Chosen. Earlier builds read past it. |

A record that an earlier build has written has no marks. Its partitions count from the member's previous epoch, as they did for that build.

**A member that let go in two steps was not fenced.** An independent test of this fix found that, and Kafka 4.4 and commit 5b3c11be do it too. A member acknowledged one revocation, had more to give up, and so kept its epoch.
A transaction from before the revocation then moved the new owner's commit from 100 to 7. Stock librdkafka reached this only once [its acknowledgement](forgotten-acknowledgement.md) was no longer dropped.
A member's epoch now rises by one whenever it lets go. Refusing the current epoch in others' partitions was not built, since programs that commit a whole map of offsets work on Kafka, and Java would repeat the commit until it timed out.

**The tests** are in group/committer_test.go. All but the one about the stored form were seen to fail before the fix.

**The cost.** A member's record grows by 17 bytes for each epoch in which it gained partitions that it still has, and by as much for each topic that has to be named again.
A commit with the previous epoch, in a partition that came with the new one, is now refused, as in Kafka.
