# What an answer to an append may claim

## The problem

An independent review lost an acknowledged event with franz-go 1.18.1, 1.20.7 and 1.21.7. The store was slow for 12 s. An append on its way there
was answered with NOT_LEADER_OR_FOLLOWER, our one code for every fault. The client took that for "not stored", gave up when its context ended, and gave
the sequence to its next event. We took that event for a retry, and acknowledged it at the first one's offset.

The same review found two more wrong answers. A true gap in sequences was retriable for ever, so aiokafka hung after one oversized batch. And the retry of a
stored batch got MESSAGE_TOO_LARGE after its topic's codec had changed.

The simulator saw none of these, because its producers never gave up and no check asked what an error meant.

## Perhaps stored

An append now carries `InDoubt` beside its error. The owner sets it when it gives the batch offsets, or finds that it may be a retry. A node that forwards keeps it once any
owner may have had the batch, whatever later owners say. Such an error becomes REQUEST_TIMED_OUT.

| option | |
|---|---|
| REQUEST_TIMED_OUT for every fault | franz-go follows a leader hint only on NOT_LEADER_OR_FOLLOWER, and Java and librdkafka do not ask for Metadata after a timeout. Every hand-over would be slower. |
| A second error value, wrapping the first | Doubt is sticky and the reason is not: a batch sent to one owner can be refused by the next for a gap. |
| **A flag beside the error** | Chosen. A client that times out comes back to the same node, which passes the batch on or refuses it for certain. |

That is not enough. franz-go 1.18 gives up after any answer, and later releases do after a lost answer that is followed by a refusal.

## The same events

So a retry must match its original.

| option | |
|---|---|
| Read the original and compare. | Exact, and nothing more is stored. But a takeover brings thousands of retries at once, and each would wait for the store just then. |
| The batch's own CRC | It covers the timestamps and the codec. Sarama and KafkaJS take new timestamps when they retry, and a topic may recompress. |
| A digest of the newest batch only | Sixteen bytes less. A busy producer's other four would go to the log after each takeover. |
| 24 bits for each of five | Five bytes less. But 40,000 producers that each reuse a sequence in 100 outages a year would lose an event one year in five. |
| **32 bits of the keys, values and headers, for each of five** | Chosen. It first took up to 121 bytes an entry with the index, and a review held us to the 100. With counts in three bytes, and a table that grows by tenths, it is 85 to 99, where it was 70 to 91. A checkpoint's entry grows from about 22 bytes to 42. |

The digest was first a CRC32C, which [could not tell some ordinary events apart](wrong-answers.md#a-digest-that-was-a-crc). It is now made of an XXH64 of each field.
Validation already walks every record, so it works the digest out on the way. An entry with no digest, from release 0.1 or from before the write version is raised, is compared with the log.
If its original has been deleted too, only Java, which never uses a sequence twice, was told that it was stored, and [is now left in doubt](bugs/l2-used-sequences.md). Others are told that they are out of order, and then stored it again: a duplicate is better than a loss. [That copy is now refused](bugs/late-retries-and-foreign-ids.md).

That refusal can be untrue, and we looked for a better one. There is none: the retry and a new batch with the same sequence and count are alike in all that the node still has, and
"perhaps stored" would be retried for ever. It needs an entry from write version 1, since only Java has a live retry that is older than an entry's five digests.
The others' sources bear that out: librdkafka and franz-go have five batches of a partition in flight at most, to one node at a time, and Sarama, aiokafka and kafka-python have one.
For entries from write version 1 we weighed two more answers. librdkafka could be treated as Java is, but it may begin its sequences again when it loses sight of a partition, and that would lose an event. An error that clients do not retry would
fail an append that was stored, and franz-go would then give the same sequence to each later event. Both are worse than a second copy of a deleted event during an upgrade.

An owner used to remember only what a search had found, and not that it had found nothing. That gave no wrong answer. But each try that had timed out stayed in the queue and got a search of
its own, so with searches of a few seconds the newest try might never be reached: eight tries of two deleted batches took eight searches, and now take two.

The refusal has a trap. franz-go answers it by sending all its unanswered batches again in a new epoch, and those behind the refused one follow on from the batch that it gave up.
They would be stored twice. So for a second after such a refusal the owner takes no more of that epoch.

## A true gap

Whether a gap could come from a fault was decided by five flags: a new connection, a new owner, a move called off, a failed recall, and another node having been seen. With crews the last was nearly always set.

Clients retry from their oldest unanswered batch. So if one connection sends the same batch again, with no earlier one between, nothing earlier is coming. We already trusted that to let a producer begin in mid-stream.
It now decides gaps too, after 5 s for slack, and the five flags are gone. The simulator allows no slack at all, and no fault there gives a producer "out of order".

## A retry that the topic would refuse

A batch that fails a topic's settings goes to the owner all the same, as a bare header with its digest. The owner answers with the original's offset if there is one. That covers a lower `max.message.bytes` too. The price is one round trip before MESSAGE_TOO_LARGE.

## The checks

The simulator now has producers that give up and go on, and fails a run if a batch is stored after every try of it was denied. Three mutants show that it can.
