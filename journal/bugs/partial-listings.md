# A part of the groups was listed as all of them

**Who found it.** Independent tests of the commands and of groups.

**How it showed.** In an outage of the store, `group list` printed nothing and exited 0, `group describe` said that there was no such group, and `status` could say that all was well.
After a kill or a restart, ListGroups and ListTransactions succeeded with 0 to 15 names of 16.

**The cause.** A client adds up the lists of all brokers. Each node listed the shards that were open there, so a shard that was open nowhere was in no list, and no node said so.

**The fix** is node/listing.go. A node answers COORDINATOR_LOAD_IN_PROGRESS unless each shard has an owner, and a coordinator that was a broker when the request came.
It also sends each owner one request, which is answered from memory, because its view can still show an owner that has just died.

**The first attempt** stopped there. It passed in virtual time, but real processes still gave 5 short lists in about 180. A client repeats a refused request only at the same brokers, and in the meantime a restarted node could take a lane.
So a request that follows a refusal on its connection, within 10 s, also gets the shards whose coordinator has changed since the first refusal.

**The second attempt** still gave 4 in about 100. An owner's answer takes a trip to the store, and it can be killed in that time, after the others have answered. The client then asks the node that starts at its address, which has nothing.
For its first 10 s, such a node now lists every shard. Both additions are only for Java and franz-go, which repeat a request at one broker.

**Two clients ignore the error.** An independent review found that kafka-go 0.4.51 and Sarama 1.38 drop its code, and so still got a short list. A node now closes the connection of Sarama, and of a client that gives no name, instead.

**Not built.** If every node listed every shard, no list would ever be short. But a client that joins the lists without comparing names would always show each group once for each node.

**The tests** are in test/virtual/listing_test.go. `TestAListingThatBeginsDuringAFaultIsWholeOrFails` had about 100 short lists before the fix.

**The cost.** Listings fail while any shard has no owner, or a node cannot reach one. Each takes a round trip to every owner. After a refusal or a restart, two nodes may tell Java or franz-go of the same name, so the broker that listed it need not be its coordinator.

**What is left** is `moved-while-listed`. One node answers while all is well, a shard then moves to it, and the shard's former coordinator gets its first request only after that. Kafka's request carries nothing that would tie the two answers together.
Neither node can tell it from two whole listings, so only repeating names would close the gap.
So it is with a client that asks only the brokers of an old Metadata, after shards have moved to a new one.
