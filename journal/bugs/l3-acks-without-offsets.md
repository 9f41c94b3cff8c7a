# L3: a member denied a stored batch, and librdkafka reported offset -1

**How it showed.** A member said "not the leader" of a batch that was stored. librdkafka with `retries=0` stored it twice. With idempotence it reported success with offset -1.

**What was fixed already.** A member keeps its doubt, and answers REQUEST_TIMED_OUT ([how](../answers-to-appends.md#perhaps-stored)).

**What was left.** The doubt counted only beside a retriable error. If one owner might have taken a batch and the next refused it for good, as for a damaged frame or an old epoch, the client was told "never stored".
And librdkafka infers an ack whatever the error was: if a batch fails and the next one is acknowledged, it reports both as stored. The first has no offset, and under another writer's sequences is not stored at all.

**Fix.** Doubt now outranks every reason. The client sends the batch again, and gets the certain answer. On librdkafka's connections an ack never follows an error in one run of sequences: it becomes REQUEST_TIMED_OUT, and the retries
get their offsets. Outcomes come in any order, so a reply waits for the one before it in its run ([produce_answers.go](../../internal/kafka/compat/produce_answers.go)). Java's offset -1 is in [L2](l2-used-sequences.md).
The two batches can also go over different connections: see [the race between librdkafka's threads](c-librdkafka-aborts.md).

**Tests.** `TestEveryAnswerToAnAppendClaimsOnlyWhatIsKnown`, `TestLibrdkafkaGetsNoAckBehindAnError`.

**Cost.** Up to four more batches are sent again after an error. Each of librdkafka's idempotent batches takes a small allocation and a lock, which was not measured.
