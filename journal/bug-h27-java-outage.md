# H27: an outage makes Java throw from poll

**How it showed.** A stock Java consumer under KIP-848 had just been given its partitions when the store went away. After 60 s, `poll()` threw.

**Cause.** A node that knows of no owner named itself as the coordinator, and then refused. That was for franz-go, which gives up its session otherwise. Java's OffsetFetch waits for a coordinator without a limit, but fails for good at the first refusal after `default.api.timeout.ms`.

**Fix.** For a group with no owner, Java gets COORDINATOR_NOT_AVAILABLE from FindCoordinator, as from Kafka. Not so while a node may be frozen: it might ask that node next, and wait 30 s. Other clients, and transactional ids, are answered as before.

**Test.** `TestJavaIsToldOfNoCoordinatorWhileItsGroupHasNoOwner`.

**Cost.** None was seen.
