# sarama-commit-rewinds-group

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** A group that Sarama has committed for in a transaction goes back to old events when franz-go resumes it, if a node has ever been restarted.
Its commit is at 200. franz-go reports a loss of data that has not happened, and is given event 100 next, with a door or without.

**Promises** 33 (no fault resets an unexpired position) and 292.

**Cause:** Sarama 1.62's AddMessageToTxn always commits the leader epoch 0. Nodes store that, and endOfEpoch (internal/log/lane/lookup.go) says that epoch 0 ended at
the first takeover. The next consumer concludes that the log was cut there, though none ever is. The wrong epoch is the client's, and Kafka should do the same
after a change of leader (not run). Here the epoch also rises at each planned move, and nodes could drop an epoch that the offset contradicts.

**Without the trigger.** CONTROL=1 restarts no node. Needs github.com/IBM/sarama@v1.62.0 and github.com/twmb/franz-go@v1.22.4 in Go's module cache.

**Test.** `make cases RUN=sarama-commit-rewinds-group` runs `test/cases/sarama_commit_rewinds_group.py`, and expects it to fail.
