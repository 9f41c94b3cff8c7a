# kafkajs-door-move-fails-transaction

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Behind a door, adding a node makes KafkaJS's sendOffsets throw "Closed connection", so its transaction fails. Nothing has failed, and `kafkajs` is in its clientId.
The same producers see no error in the same move when they connect directly.

**Promises** 94 (no move aborts a transaction), 99 (a node's closing of a connection shows the application no error), 228 (keep-transaction-connection) and 292.

**Cause:** doorConn.CoordinatorError (internal/kafka/steer/door.go) resets the connection of any InNoRow client when its shard has moved. txnOffsetCommit calls it, through
conn.transactionCode, before compat.OffsetsCode can give KafkaJS the one code that it retries. KafkaJS repeats no TxnOffsetCommit whose connection closes.

**Without the trigger.** CONTROL=1 adds no node. CONTROL=direct adds them, with no door. Needs kafkajs 2.2.4 in $NODE_PATH (npm install kafkajs@2.2.4).

**Test.** `make cases RUN=kafkajs-door-move-fails-transaction` runs `test/cases/kafkajs_door_move_fails_transaction.py`, and expects it to fail.
