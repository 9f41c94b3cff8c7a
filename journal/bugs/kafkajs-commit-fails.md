# KafkaJS's commit failed if a marker took 15 s

**Found by** a reading of the fix for [early answers to EndTxn](early-end-txn.md), and reproduced with a scripted client.

**The cause.** EndTxn waits for its markers for 3 s at a time. KafkaJS does not repeat it, so its node does, but that was only four times.

**The fix.** The node goes on for as long as the connection is open, up to 5 minutes. It also repeats after COORDINATOR_LOAD_IN_PROGRESS. The limit is now the client's own `requestTimeout`.

**The test.** `TestKafkaJSsCommitOutlastsALateMarker` holds the marker back for 28 s. It used to for 7.

## At an orderly stop

An independent test of clients found that a rolling restart ended 2 to 5 of 20 stock producers. A node that is leaving is no deputy, so once it had handed its shard over, each of its repeats got NOT_COORDINATOR.
It now passes on an EndTxn that its client would not repeat, and waits for the answer before it closes connections. That can lengthen a stop, within the bound that it had.
`TestKafkaJSsCommitOutlivesTheStopOfItsCoordinator` shows it.

## With another client id

Any move used to end such a producer at its next commit, however long it had been idle. Clients of that version send no EndTxn behind an Add that is unanswered.
So an EndTxn now counts as sent after the last Add of its producer that succeeded on its connection, and passes if that came after the move.
`TestKafkaJSsCommitOutlivesAMoveThatCameBeforeItsAdd` shows it, and `TestAnAddDoesNotLetALateEndTxnPassForANewOne` that a late one is still kept out.

## What is left

A commit fails if the node that has it dies, or has to exit before a slow store lets it be answered. KafkaJS then asks no other node.

The coordinator may change between a transaction's last Add and its EndTxn. Only a client with `kafkajs` in its id is served so, and has its EndTxn taken on a connection that is older than its coordinator.
KafkaJS greets only its seed, so on other connections its requests are those of a Sarama that does not name itself. That one does repeat EndTxn, and a late copy would end its next transaction.
A failed commit is the lesser harm. Left to try: tell them apart by their batches, on a connection that carries both. `TestKafkaJSsCommitOutlivesAMoveWhateverItsClientID` is expected to fail.
