# H27: an outage makes Java throw from poll

**How it showed.** A stock Java consumer under KIP-848 had just been given its partitions when the store went away. After 60 s, `poll()` threw.

**Cause.** A node that knows of no owner named itself as the coordinator, and then refused. That was for franz-go, which gives up its session otherwise. Java's OffsetFetch waits for a coordinator without a limit, but fails for good at the first refusal after `default.api.timeout.ms`.

**Fix.** For a group with no owner, in which this node has refused an OffsetFetch under KIP-848, Java gets COORDINATOR_NOT_AVAILABLE from FindCoordinator, as from Kafka. Not so while a node may be frozen: it might ask that node next, and wait 30 s. Other clients, and transactional ids, are answered as before.

**Test.** `TestJavaIsToldOfNoCoordinatorWhileItsGroupHasNoOwner`.

**A first version** said so to every Java consumer, and `TestConsumersReadOnWhileNoLaneCanHaveAnOwner` failed in a full run of CI. After its other nodes were killed, a classic consumer found no coordinator and read nothing for four minutes.
We infer that its `poll()` never got as far as validating its positions at their new leader, which comes after the search for a coordinator.

**Cost.** None was seen.

**What is left** is open, as `java-throws-in-outage`. A node that has not refused the group's OffsetFetch still names itself, and so does any node beside a frozen one. After 60 s of outage its first refusal makes `poll()` throw.
`TestJavaIsToldOfNoCoordinatorByANodeThatItFirstMeetsLateInAnOutage` shows that.

- Once it has a coordinator, nothing but the commits will do. In 4.4.0 every retriable error, timeout and broken connection ends in the same check of its deadline.
- So it must be given none. But a classic member must be given one, as the first version showed. The two send the same ApiVersions and FindCoordinator, and a node that is without the store need not know the group's protocol.

**Left to try:** nodes could tell each other of such groups. That needs a new message between peers, since no shard has an owner then. It would not help a node that is cut off from its peers too, or beside a frozen one, and it has not been tried.
