# door-lists-some-groups

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Behind a door, Sarama's ClusterAdmin lists only some of the groups, with no error, after one node has been stopped in good order. It goes on so until it next asks for Metadata, by default in up to ten minutes.
The program does what a lag monitor does: it lists the groups, and asks for their commits.

**Promise.** docs/doors.md, "A listing of groups or transactions is whole, or it fails" (298 in test/promises.md). known-issues.md marks the short listing, moved-while-listed, "Direct clients only".

**Cause:** doorConn.Shards in internal/kafka/steer/door.go gives each of four brokers a quarter of the groups, since "every client knows of so many, whatever its Metadata's age".
Sarama forgets a broker whose connection fails under FindCoordinator (client.findCoordinator calls deregisterBroker), and a door ends connections whenever a node goes.

**Without the trigger.** CONTROL=1 stops no node, and passes. Needs Go, and Sarama 1.62.0 in its module cache or at its proxy.

**Test.** `make cases RUN=door-lists-some-groups` runs `test/cases/door_lists_some_groups.py`, and expects it to fail.
