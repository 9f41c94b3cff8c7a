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

## Shards that move during a listing

One node answered while all was well, a shard then moved to it, and the shard's former coordinator got its request only after that. Neither listed it.

**The fix.** A node remembers when each shard left it (cluster/departures.go). One that has just joined counts all shards as having left, since a stopped node may have had them at its address.

- Java and franz-go remove repeated groups, so they also get the shards that left in the last minute, which is as long as they go on with a listing.
- For transactions that time is 3 s, because Java [keeps repeated ids](listed-twice.md) and is refused instead.
- Other clients ask all nodes side by side. They are refused if a shard left since 250 ms before their request came.

**The tests** each gave a short list before: `TestAListingHasTheGroupsThatMoveBetweenTwoNodesAnswers`, `TestAListingIsWholeThoughItsCoordinatorIsStoppedAndStartedInTheMiddle` and `TestAListingThatAsksAllNodesSideBySideIsWholeOrFailsWhileLanesMove`.

**The cost.** Those refusals. For a minute after a move, the broker that lists a group to Java or franz-go need not be its coordinator.

## That fix gave an older franz-go each group twice

An independent test of groups restarted a node. For over a minute, a plain ListGroups by franz-go 1.18.1 then had 60 or more entries for 30 groups. We had assumed that every release removes repeats. 1.21.7 does, and 1.20.7 does not.

A release before 1.21.7 now gets only the shards that left in the last 250 ms. In that time it can still have a name twice, which kadm removes. Leaving them out, or refusing, could give it a short list, which is worse.
One that tells no release is taken for a new one. `TestAnOldFranzGoIsToldOfNoGroupTwiceAfterARestart` failed before.

## What is left

`moved-while-listed` is left for a client that keeps repeated names, and asks only the brokers of an old Metadata or asks one of them late.

No answer is right for such a client. ListGroups does not say which brokers are being asked. Take nodes A and B, and a new node C that coordinates a group. One client asks A and B, and another all three.
The first needs A or B to list the group. The second needs C not to, or it has the group twice. So the lists could not follow the coordinators. Two ways out were weighed, and not built:

- A and B refuse for as long as Metadata may be old. That is ten minutes for Sarama, after every new node, for sound requests too.
- The oldest node lists everything. Then a client whose Metadata is from a moment when that node was out of the brokers gets an empty list, which is worse. Tools would also show that node as every group's coordinator.
