# Coordinating transactions

This is the shard's half: packages `transaction`, `part` and `courier`, and a group's pending offsets. The rules are in
[modelling-transactions](modelling-transactions.md).

The problem is the number of writes that a commit waits for, one after another. Kafka's coordinator writes when partitions are added, again to prepare, and
then markers and a last record before the next transaction may begin. At 130 ms a write that is over half a second. Here it is two: the appends, beside
which their owners enlist the parts, and one record. (It has since become three: [the answer now waits for the markers](bugs/early-end-txn.md).)

## Choices

- **Messages go one way, to a place.** Requests and replies between nodes would have needed a table of what is outstanding in a shell, where the simulator does not
  reach. With messages that may be lost, repeated or overtaken, which is what the model assumes anyway, each machine repeats its own questions, and `courier` only
  queues and drops. The price is up to half a second after a takeover, until the next repeat.
- **A machine learns when its records are committed** (`State.Afterwards`). A held reply would have served for telling other nodes, but an EndTxn that waits
  for its parts' owners would then have been held a second time, for a round trip that proves nothing new.
- **A commit rewrites no part.** Each part has a record, with the serial number of its transaction, and one that is older than its id's has committed. Only an abort
  rewrites its parts. One record for the whole id would have been written again for each new part: 130,000 entries for a transaction over 512 partitions.
- **A shard's term is a record of the groups',** written once by each owner of a shard that has had offsets in a transaction. A lane's epoch does not survive a move, and a random
  name cannot say which of two owners is the later, as rule 7 must. The first such commit in a shard's life waits one more write. No other shard writes anything.
- **A group's parts do not wait for each other.** A partition has one open part for a producer, since readers could not tell two apart. A group can have one for each epoch. Of two offsets
  for a partition the later one wins, whichever takes effect first, which is also what Kafka's log gives.
- **A connection is an id and a time.** A deputy puts the time on the owner's clock as that was last shown to it, so a delay on the link makes a connection look older, and never younger.
- **A deadline runs on the owner's ticks, and is carried over by the store's clock.** By the store's dates alone, one wrong date would abort every open transaction.
- **Ids leave free as much of a shard as they take.** Flink makes one for each checkpoint and subtask, and a week of them would have stopped the shard's groups.

## A refusal has to be final

The model's sweep is one step, and its shard is never full. In the code, a part could be refused, and then enlisted by a repeat of the same message. If that answer overtook the
refusal, the batch was acknowledged and then aborted, in a transaction that commits. It could happen in two ways, both found while writing the code.

| why it was refused | cure |
|---|---|
| Its place had not been swept, and the answer to a sweep was on its way. | Such a refusal disowns the sweeps that are under way. The next finds the part open. |
| The shard had no room. | The transaction is aborted and the epoch raised, so the reason lasts. |

## Clients

Rules 8 and 9 close a connection and count on the client to repeat its request. Twelve clients and releases were made to commit, abort, and commit across the coordinator's death
(`TestAProducerCommitsAndAbortsAndItsTransactionOutlivesTheOwner`). Nine did so at once.

| client | what went wrong | what was done |
|---|---|---|
| KafkaJS | It repeats no EndTxn, and its producer is useless after one has failed. It gives up on a TxnOffsetCommit too, then aborts, and the next sweep would have closed its connection again, without end. | An EndTxn that is never repeated cannot be late, so rule 8 is waived. Sarama from 1.41 to 1.45 should look the same by default and does repeat it, so the waiver needs `kafkajs` in the client's id. A TxnOffsetCommit v1 is refused with a code that it retries, and its connection counts as new from then on. |
| franz-go 1.18.1 | It retries a refused dial only if its cached coordinator has changed, and otherwise returns the failure. | Nothing: no node is asked. The newest release retries. |
| kafka-python 3.0.12 | When it cannot connect to its coordinator, `await_ready` raises. It looks for another, and never queues the request again. | Nothing, for the same reason. |

The test kills the coordinator for those two as well, and excuses each one's exact symptom and nothing else. A successor with the same id must then start and commit, no transaction may hang, and
the one in doubt must be whole or absent. `TestTwoClientsLoseACommitIfTheyCannotDialItsCoordinator` pins both faults against scripted brokers, and fails once either is mended.
All twelve are also tested, with no excuse, across a coordinator that is frozen until it has been replaced.

## Found afterwards

- **Messages went only by direct calls.** A cut between two nodes, or a peer port that nobody can reach, makes no lane change hands, so it can last for ever.
  Parts between such nodes were never enlisted or closed, and their partitions' stable offsets stood still. After a failed call, frames now go along the links by which
  the other node counts as alive. A third node's courier would have mended the cut, but not the port. A split with no path is left: only the store could carry messages across it.
- **Ids left half of a shard's room free, and 5% of the node's.** Each shard counted all of the node's spare memory as its own. For ids it now counts an even share.
- **A group's gates were by producer id,** which any client can claim. One with rights to another group of the shard could keep a producer from committing offsets. They are now by transactional id too.
