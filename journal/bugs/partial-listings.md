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

A release before 1.21.7 now gets only the shards that left in the last 250 ms. Leaving them out, or a refusal that it retries, could give it a short list.
One that tells no release is taken for a new one. `TestAnOldFranzGoIsToldOfNoGroupTwiceAfterARestart` failed before.

That still gave it a name twice in those 250 ms, and for 10 s after a killed node's restart. A node that would tell it of another's name now answers UNKNOWN_SERVER_ERROR, which it does not retry, so the call fails.
`TestAnOldFranzGoIsToldOfNoNameTwiceJustAfterAKilledNodeIsRestarted` had 32 entries for 16 names before. The cost falls on kadm, which removes repeats and had a right answer then. A node cannot tell who calls.

## A node that librdkafka has not heard of

Some clients ask the brokers of their last Metadata, which may be minutes old. By their sources:

| client | its brokers | repeated names |
|---|---|---|
| librdkafka's ListConsumerGroups | up to 5 minutes old | removed from 2.14.2 |
| its deprecated `list_groups` | the same | kept |
| KafkaJS, aiokafka | asked for first | kept, but for aiokafka |
| kafka-python | up to 5 minutes old | kept |
| kafka-go | a few seconds old | kept |
| Sarama | up to 10 minutes old | removed by `ClusterAdmin`, and kept by programs that ask each `Broker` |

**The fix,** for librdkafka from 2.14.2: a node also lists the shards of any node that has joined its brokers in the last 15 minutes, and those that have left it in the last minute. The deprecated call is told apart by its version 0.
`TestLibrdkafkasListingHasTheGroupsOfANodeThatItHasNotHeardOf` had a short list before. For those 15 minutes each node's answer may be as large as the whole list.

An independent test of the fix had all 30 groups from ListConsumerGroups after a node had joined, and 22 from the deprecated call. We had wrongly assumed that this asks for Metadata first.

## What is left

`moved-while-listed` is left for a client that keeps repeated names, and asks only the brokers of an old Metadata or asks one of them late.

No answer is right for such a client. ListGroups does not say which brokers are being asked. Take nodes A and B, and a new node C that coordinates a group. One client asks A and B, and another all three.
The first needs A or B to list the group. The second needs C not to, or it has the group twice. And whatever refuses the first refuses the second.

- **Tried, and failed:** A and B refuse such clients for ten minutes after a node has come. No list is then short. But every listing fails for that long after any start, restart or new node, on a quiet cluster and with fresh Metadata.
  `TestAClusterThatHasJustGrownListsEachGroupOnceToAClientThatKeepsRepeatedNames` failed.
- Nodes could record when each client last got Metadata, and ask each other before they refuse. They know a client only by its host and `client.id`, which a program's producers and consumers share with its admin client by default, so one of those would vouch for it.
  And librdkafka and Sarama also learn of nodes from FindCoordinator, and a record dies with its node. Each such gap refuses a sound listing on a quiet cluster. It needs a new request between nodes, and was not built.
- The oldest node could list everything. Then a client whose Metadata is from a moment when that node was out of the brokers gets an empty list, which is worse. Tools would also show that node as every group's coordinator.

An independent reading accepted that for clients which keep repeats, and named two for which it is a choice and no proof.
Sarama's `ClusterAdmin` removes repeats, but a program that asks each `Broker` sends the same request, and would get each group several times.
aiokafka removes them too, and meets only the limit of 250 ms. To give it the groups that have just left is **left to try**. It names no software, so nodes can only guess at it, and a wrong guess gives another client a name twice.

## Behind a door

A door's first four brokers each list a fixed quarter of the shards, whichever nodes have them, and fail if one cannot be asked. So no move of a group and no age of Metadata can make a listing short, or repeat a name.
`TestAListingBehindADoorHasEachNameOnceHoweverItsGroupsMoveMeanwhile` stops a node and adds two between the requests of one listing.

That test also found a fault of joining the two lines of work. The refusal of names that another node may list too struck a door's brokers, which list other nodes' shards on purpose. We had taken it out of ListGroups and missed ListTransactions, so old franz-go could list no transactions through a door.
