# Four cases that were found by reading

An independent reading of the journal, the documents and the code listed these.

## A retry of a deleted batch of format 1

Such an entry has no digests, so a retry whose original has been deleted gets OUT_OF_ORDER_SEQUENCE_NUMBER. franz-go then sent it again in a new epoch, and it was stored again.
**That is fixed** by [the refusal of copies](l19-new-epochs.md#the-fix), which takes an unknown digest for a match. The test is `TestARetryOfADeletedBatchOfFormat1IsNotStoredAgain`.

The first refusal stayed untrue, and was listed as `format-1-retry`. [The other answers that we weighed](../answers-to-appends.md#the-same-events) lose an event, or are retried for ever.
An independent reading calls that a trade-off and no proof: REQUEST_TIMED_OUT would be true, and a client with a deadline would not retry it for ever.

**That is now the answer,** as it is to Java's late retry. It is given only if the entry has no digest, the sequence and count are those of one of its five batches, and that batch has been deleted or cleaned.
The cost is that a client with no deadline retries until it is restarted. We weighed having `driftlog upgrade` ask whether all producers have been stopped, but it could not check the reply, and scripts that follow the earlier steps would fail.

## Java's late retry of a deleted batch

It gets REQUEST_TIMED_OUT until its delivery timeout. That is open as `java-retry-of-deleted-batch`, and `TestALateRetryOfJavasGetsItsOffsetThoughTheOriginalIsDeleted` shows it.
A final error would free the partition at once. But Java would then send its other late batches in a new epoch, and those are just the copies that [may not be recognised](l19-new-epochs.md#what-is-left). We kept the wait.

## An append under another's producer id

It uses up that producer's next sequence. That is open as `foreign-producer-id`, and `TestAnotherWriterCannotUseUpAProducersSequence` shows it. Digests keep it from causing [a false ack](l2-used-sequences.md).
[A setting now prevents it](foreign-producer-id.md). At first no fix was built. One would bind each id to the user who was given it, by a record or by a tag in the id's low bits, and would not cover the ids that are in use.
It would also stop a sound producer whose user changes while it runs, as when its credentials are rotated from one user to another, or its certificate is renewed under another subject.
That producer sends just what the foreign writer sends: the next sequence of an id that another user was given, from a user who may write there. So a node cannot refuse one and take the other.

## A second batch that passes the first: not a bug

A partition that meets a producer in the middle of its sequences takes the batch that a connection repeats. A scripted client got batch 6 taken for that one. It sent 5 and 6, repeated 5 before 6 was refused, and repeated 6 while 5 was still unanswered.
If 5 then fails again, 6 is stored. But order holds: every later try of 5 is refused for good, and it is never stored, as `TestAProducerMayBeginMidstreamWithItsOldestBatch` shows. Kafka would have taken 6 at its first try.
Java, librdkafka, franz-go and Sarama do not get there, since none repeats a batch while the retry of an earlier one is unanswered.
