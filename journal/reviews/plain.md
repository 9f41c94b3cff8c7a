# An independent review of the fixes for producers without idempotence

It read the fixes of [L9](../bugs/l9-kafkajs-one-leader.md), [L10](../bugs/l10-past-a-refusal.md) and [L11](../bugs/l11-late-batches.md), and `require.idempotence`, and tried them with unit tests.

## Found, and fixed

- A node that was about to stop refused whole requests with `acks=0` from KafkaJS, which lost events that it could have stored.
- It did the same to Java 2.1 to 2.3 and to Sarama, whose versions are KafkaJS's. That refused Java before its pause, and used up Sarama's retries. The test of both is `TestANodeThatIsAboutToStopRefusesNoWholeRequestForNothing`.
- A consumer of Kafka 2.0 was given one leader, and then nudged for reading there: `TestNoReaderIsSentAwayFromItsOneLeader`.
- A batch was stored past one that had been refused because its topic could not be looked up: `TestNoBatchIsStoredPastOneWhoseTopicCouldNotBeLookedUp`.

## Not found

Batches with `acks=0` that come with their sender's hang-up are stored, and a node in doubt stops what is behind its refusal. Each now has a test.
By reading: a connection that has only idempotent batches is never closed by these rules, and the waits of a stop add up to 1.7 s, as before.

## Left

Idempotent Sarama that is set up for Kafka 2.1 to 2.3 still looks like KafkaJS, and can spend retries at a node that is about to stop. A client of Kafka 2.0 gets no more than one node can give.

## Changed tests

All are as strict. Two tests of Metadata now greet first, and have the same versions and assertions. Two of the workarounds expect Java's new row, still by equality. The test of the raise has two more cases.

`TestAMemberThatMissedAPartitionAndItsRevocationIsAskedWhatItOwns` has a takeover added and the same assertions. Its old case is kept in
`TestAMemberThatMissedAPartitionAndItsRevocationIsToldOfBothAgain`, with the same final shares, which come one settling time later. Reading that fix showed no fault.
