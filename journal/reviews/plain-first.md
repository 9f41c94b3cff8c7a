# An independent review of the fixes for producers without idempotence

It covers [late batches](../bugs/l11-late-batches.md), [batches behind a fenced one](../bugs/fenced-in-doubt.md) and [the proof about new epochs](../bugs/l19-new-epochs.md).

**Found and fixed: one user could fence another for good.** A client with `order=fenced` was known by its `client.id` alone, and an owner ends a client's route for all its partitions at once.
So any user, at any address, could take that id and write to a topic of their own in the same lane through two nodes in turn. The other's new connections were then refused each time.
The owner is now told of the user too. It costs one checksum for each connection. The test is `TestOneUserCannotFenceAnotherByTakingItsID`. Without authentication there is only one user.

**Tried, and not found.**

- Producers of one user that share such an id fence each other while their maps differ, but not for good: `TestProducersThatShareAFenceAreAllLetInOnceTheyShareTheMap`. Each that dials its old node anew can cost all the others a refusal.
- By reading: both new refusals are made before a batch is given to a lane, so "not stored" is true, and only of a batch without idempotence. A transactional batch on an old route still ends its connection at once.
- By reading: the wait for librdkafka ends after 250 ms, which come out of the time for the last requests. The stall of such a producer was not measured.
  Beside release 0.1 nothing is refused early, so a busy one makes the node serve for all 250 ms before it hands over.
- No test outside `internal/kafka/api` uses `order=fenced`, so the one send that Java had in doubt cannot fail one.

**The changed tests.**

| test | verdict |
|---|---|
| `TestAConnectionThatIsFencedLosesNoAnswer` | As strict. Its assertions are the same, for a client whose connection still ends at once. `TestAClientWithTheFenceThatGoesOnSendingLosesNoAnswer` asks the same of its former client, with unread requests in the socket, and allows nothing before the end but refusals. |
| `TestAConnectionThatIsFencedLingersForASecond` | As strict: still one exact time. |
| `TestABatchThatFollowsAFencedOneIsAnswered` | Stricter. It was an expected failure, and the one in its place is narrower. |
| `TestNoLateBatchOfAProducerThatNodesSeeAtTwoAddressesIsStoredBehindALaterOne` | A new expected failure, with one symptom. |
| `TestClientsAreKnownByTheirNamesAndVersions`, `alias_test.go` | As strict: a new row, and a wider type. |
