# door-log-dirs-after-restart

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Behind a door, Java's describeLogDirs leaves partitions out or has them twice, with no error, for a few seconds after the cluster has been restarted in good order. That is how tools learn a topic's size.

**Promise.** 298 in test/promises.md, "Broken by ... a listing that lacks or repeats an item". docs/compatibility.md says that DescribeLogDirs gives an error while partitions are between owners, and for 6 s after a node has started.

**Cause:** behind a door, logDir in internal/kafka/api/35_describe_log_dirs.go has none of those checks, and trusts doorConn.Has to divide the partitions alike at all nodes. But that rests on View.DoorLanes and LaneOf,
which know nothing of a lane's partitions until it has an owner again. A broker whose share is then empty answers at once, with nothing, while the others answer by a later view.

**Without the trigger.** CONTROL=1 restarts nothing, and passes. Needs Kafka's jars in the folder $KAFKA_LIBS.

**Test.** `make cases RUN=door-log-dirs-after-restart` runs `test/cases/door_log_dirs_after_restart.py`, and expects it to fail.
