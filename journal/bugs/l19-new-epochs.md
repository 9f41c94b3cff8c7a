# L19: a batch that is sent again in a new epoch is stored twice

**This bug is [fixed by a refusal](#the-fix),** but for [a narrow case](#what-is-left). An independent check of the promises found it, and counted over 6,200 copies in each run on a bad store.

**How it showed.** After a delivery timeout, Java and librdkafka begin a new epoch, and send their other unanswered batches again from sequence 0. Those that had been stored are stored twice. Kafka does the same. franz-go got there by using a sequence again, which [is prevented](l1-false-acks.md).

**What the clients do.** We read the sources of librdkafka 2.15 and of Java's producer. Neither asks a broker for the new epoch, so no server can refuse it or learn its reason.

- librdkafka raises its epoch when any queued event times out, in any partition (`rd_kafka_toppar_producer_serve`). Once nothing is in flight, each partition's oldest queued event gets sequence 0 (`rd_kafka_toppar_pid_change`), whether or not it was sent before.
- Java raises it when a batch gets an error or loses its connection after its deadline (`Sender.completeBatch`). It then numbers that partition's unanswered batches from 0 (`TransactionManager.bumpIdempotentProducerEpoch`), and new ones after them.

So sequence 0 goes to the oldest event that the client has no ack for, and no request says which acks it has had.

**No server can tell, once an ack may have been sent.** Take two histories. In both, a producer sends event E at the end of epoch 0, and the server stores it and sends an ack. In both, the connection breaks, another event times out, and the producer then sends E at sequence 0 of epoch 1.

1. The ack was lost with its connection. The second E is the first one again.
2. The ack arrived just before the connection broke. The second E is a new event with the same bytes, and with the same timestamp, which the application sets.

The server receives the same bytes at the same times. To store the second E is a duplicate in the first history. To acknowledge it at the first one's offset loses an event in the second.
To refuse it makes the client fail an event that is stored, or begin yet another epoch. Only the loss cannot be undone by a reader, so the batch is stored.

**Nor can it tell if no ack was ever sent.** Say that E was stored, and only ever answered with a timeout. Another producer then gets an ack for F, behind E. Again E comes at sequence 0 of epoch 1.

1. Another event timed out, and this is E again.
2. E itself timed out, and the application was told so. Later, perhaps because it has read F, it makes a new event with the same bytes and timestamp.

To acknowledge it at E's offset puts the new event before F, which was acknowledged before it was sent. If F has the same key, the newer value is lost to compaction and to every reader that keeps the last.

**One case could be answered safely:** no node ever sent an ack for E, and nothing is behind E in its partition. Then both histories have a true answer at E's offset, since an event that timed out may be absent.
But an owner cannot know the first half. The ack is sent by the client's node, after the commit, and a node that freezes or dies cannot say whether it did. Each node would have to store that it is about to send an ack, which adds a write to every append,
and would still be in doubt of the last ones before it failed. That leaves a producer that is alone in its partition, with nodes that never fail, and only if its client builds the same batch again. We did not build it.

## The fix

The proof shows that a copy may not be acknowledged. We had wrongly concluded that it must be stored. A refusal that claims nothing is true in both histories, and a client that fails a stored event does just what its timeouts already do.

So the first batch of a producer's new epoch waits while the owner compares its first event with that producer's stored ones, by key, value, headers and timestamp ([resent.go](../../internal/log/producers/resent.go)).
The first event is enough, since stored events come before the others, however the batches are cut. A match fails the batch. Java and librdkafka then begin yet another epoch with their next event, and so on until one is new.
A refusal changes nothing that is stored, and the comparison reads the log, so it holds at any later owner and changes no format.

The entry says where the last five batches are. The index by time spares the read of any that is older than the event, so a new event usually costs no get. The owner goes further back only if all five were begun no earlier than the event.

| option | |
|---|---|
| Acknowledge a match at its old offset. | It could lose a truly identical event. A batch that is cut anew has no one offset. |
| REQUEST_TIMED_OUT | Not built. The copy would hold up its partition until it expired, for ever with no timeout. The events behind it would be sent just before their own deadlines, and be the next copies. |
| OUT_OF_ORDER_SEQUENCE_NUMBER | By the clients' sources, it ends librdkafka, and Java and franz-go send the same batch in one epoch after another. |
| UNKNOWN_SERVER_ERROR | **Chosen.** Every client fails the batch and goes on. It is the one final code that does not say "not stored", and librdkafka keeps the status "possibly persisted" that a copy already has. |
| Compare digests of whole batches | They need no read, but miss batches that are cut anew. They leave timestamps out, so a producer that repeats one value would be refused for good. They are used only for batches that have left the log. |

Transactions are not compared: the coordinator raises their epochs, and what they send again was aborted. Sarama 1.62 retries a batch in the epoch that it first had, so by its source it makes no copies. franz-go makes them only after OUT_OF_ORDER_SEQUENCE_NUMBER, and keeps their timestamps.

If the batches have been deleted or cleaned, and the last was stored within 15 minutes, the owner refuses an event that was made before that. It must also be in a batch with a known digest, or have been made in the 5 s before.
That was 15 minutes at first, which was wrong. An independent test gave librdkafka timestamps that lagged by five minutes, and one event that was too large. Its next 200 events were all new, and all refused.

These are single runs of the independent check, of 135 s on four cores. Its impatient producers have a delivery timeout of 5 s.

| the store | producers | copies before | now | failed events before | now | of those, refused |
|---|---|--:|--:|--:|--:|--:|
| slow, ambiguous, then throttled | 12 Java and 12 librdkafka, 32,154 events | 7,068 | 0 | 7,015 | 7,584 | 676 |
| throttled ten times | 60 librdkafka, 80,541 events | 25,694 | 0 | 17,205 | 20,630 | 3,495 |

No producer ended, before or after, and no patient one had an error.

**The cost.**

- A producer that has given up on an event fails 8 to 20% more of them. Those are the copies, and any new events that share their batches.
- A new event that begins an epoch is refused if it has the bytes and the millisecond of a recent one.
  At first that had no end: an independent test sent "+1" with each day's date, and after one event that was too large all were refused. So an owner now lets a producer in after 32 different batches in a row have matched, and goes on doing so until it has had no match for 15 minutes.
  A client that hears its refusals is rid of its copies long before. `TestAProducerThatRepeatsOneEventWithOneTimestampGetsPastItsRefusals` has that.
  That did not end it on many partitions, as a second independent test showed: with four "+1" in five events on 24 partitions, 65% were refused, with no decline. Each refusal raises the epoch in all partitions, and each stored batch began the count again.
  So an owner also remembers the last 32 events that matched. If one matches again after the producer has stored a batch in that epoch or a later one, the producer has made it twice, and is let in. One whose events all differ never shows that.
  `TestAProducerThatRepeatsARefusedEventAfterStoringOthersIsLetIn` has it.
  One whose repeated events kept changing did not show it either, and [could be refused for hours](refusals-that-feed-each-other.md).
- If its last batches have left the log, new events that are dated in the 5 s before the last of those was stored are refused too.
- A new epoch waits for its predecessor's batches to be committed, and for up to five gets. It gets a timeout while those cannot be read.

**The tests** are in `resent_test.go`, first `TestABatchThatIsSentAgainInANewEpochIsStoredOnce`. `TestAProducerThatGivesUpOnSomeEventsStoresNoOtherTwiceOrOutOfOrder` has the real clients.

## What is left

`new-epoch-duplicates` now takes timestamps that the application has set, a wrong clock, or over 5 s until the producer's last batch was stored, and one of these:

- The original has been deleted or cleaned, and the copy's batch is cut anew, or is dated ahead, or comes 15 minutes later. `TestADeletedEventWithAnOldTimestampIsNotStoredAgainInABatchThatIsCutAnew` shows the first. The last needs no odd timestamp, but a delivery timeout of that length.
- Five later batches have been stored, and timestamps do not rise, so that the search ends too soon.

To refuse every epoch that cannot be compared would close both. It would also stop, for good, any producer that has once given up, in each partition where its events have expired. A range of timestamps in each entry would narrow the first, for 16 more bytes in 80, and is left to try.
Copies also pass if their producer has been let in for repeating itself, has begun 32 epochs without hearing a refusal, or has [used up its rounds](refusals-that-feed-each-other.md).

**When a producer's epochs run out,** after 32,767, librdkafka goes back to epoch 0. That is refused as old, so it stores no copy. Java takes a new id, and its copies are not recognised: `TestACopyIsRefusedThoughItsProducersEpochsHaveRunOut`. Both are by their sources.
No request links the new id to the old. Left to try: compare each new id's first batch with those of any producer in that partition whose epoch is near the last.
That was not built. Transactional producers reach such epochs in plain use, so it would make sound newcomers wait for reads of other producers' batches.
