# door-denies-its-own-brokers

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** Behind a door, librdkafka's describe_cluster lists 12 brokers, and describe_configs fails for 8 of them with "no such broker". So a tool that reads each broker's settings fails, with no fault.

**Promise.** docs/compatibility.md, that stock clients work unchanged, and a node shows a broker's settings; docs/doors.md, that clients "see fixed brokers at the door's address".

**Cause:** doorConn.Metadata (internal/kafka/steer/door.go) lists further brokers to librdkafka, for the workaround fresh-brokers. describeBroker (internal/kafka/api/32_describe_configs.go) knows only those of doorConn.Brokers.

**Without the trigger.** CONTROL=1 leaves out the door, and passes.

**Test.** `make cases RUN=door-denies-its-own-brokers` runs `test/cases/door_denies_its_own_brokers.py`, and expects it to fail.
