# S2: a node that was cut off served a deleted user

**How it showed.** A node lost the store and its peers, and a user was deleted. As the network came back, that user read new events, appended, deleted events and created a topic there.
With 40,000 users, a node without the store never heard of the deletion. An open node that could not read the catalog went on serving a cluster that had been secured.

**The cause.** Only a pause made a node distrust its copy of the catalog, so the frozen node of the same report was already fixed (`TestANodeThatWakesJudgesNobodyByTheUsersAndACLsThatItHad`).
A peer's help was its whole checkpoint, in one message of 16 MB and one second. And a request was judged only when it started.

**The fix.**

- A node keeps the moment at which it last knew that it had the whole catalog. After 17 s it is [in doubt](../../docs/security.md#a-node-in-doubt).
- From an age of 4 s it begins a new read each second, at the store and through a peer. The peer reads one slot from the store for it, so the catalog's size does not matter, and no node vouches from memory.
- A permit runs out when its client loses a right. The catalog checks it against the slot that it extends, so that needs no clock.

| option | why not |
|---|---|
| A life of three polls | A slow store then stops every node's appends. |
| A life in measured round trips | An outage stretches the measure just when it matters. |
| Refuse logins and Metadata too | In an outage clients could not find the nodes that come back first, and some report a failed login to the application. |

**The tests.** `TestOnlyACatalogThatCannotBeReadLeavesANodeInDoubt`, `TestANodeInDoubtRefusesEventsAndChangesSoThatClientsTryAgain`,
`TestANodeInDoubtStillLeadsClientsElsewhereAndTellsThemNothingMore`, `TestAChangeThatWaitsForTheStoreIsNotMadeByARightThatHasGoneMeanwhile` and `TestANodeWithoutTheStoreFindsTheEndThroughAnother`.

An independent review found that this refusal came before a woken node's, and so took away the hint that spares franz-go a wait for Metadata.
It now comes second (`TestFranzGoIsStillToldWhereToGoByANodeThatWakesInDoubt`).

**The cost.** A refusal in doubt has no hint, so franz-go may wait up to 5 s for Metadata after it. After 17 s in which no node can read the catalog, every node refuses clients, also in a cluster without authentication, and even if the rest of the store works.
They may go on refusing for a second and a round trip after the store is back. A node whose reads are late sends two more gets a second. There is a new service between peers, which older builds do not offer.

**What is left.** A node in doubt still takes old passwords and answers Metadata, for the reason in the table. `TestANodeInDoubtNamesNoTopicToAPasswordThatMayBeOld` is the expected failure, `old-password-in-doubt`.

**Tried, and undone.** A node in doubt reset each new connection at its first request, as if it were down. Java, librdkafka and franz-go waited that out. An [independent review](../reviews/dates-and-members.md) ran the other clients through an outage of 45 s, which puts all nodes in doubt.
Of ten producers and consumers that started in it, the eight of Sarama, kafka-python, aiokafka and KafkaJS exited with an error, and a KafkaJS consumer that had been running read nothing in the 25 s after it. On the earlier build all eleven went on.
A client whose only bootstrap address was a node in doubt also learned of no other. That is worse than the bug.

**Tried, and not kept.** A login that was made in doubt was told of the nodes, and of no topic that it had not named. Each one that it named got the same answer, whether or not it existed, until the doubt ended.
A producer and a consumer of each of seven clients started 20 s into an outage of 45 s. There was one run of each answer. With Metadata as it is, in two runs, none exited, and every consumer read within 7 s of the store's return.

| the answer for a named topic | what became worse |
|---|---|
| LEADER_NOT_AVAILABLE | The KafkaJS consumer exited. librdkafka's gave its application UNKNOWN_TOPIC_OR_PART. |
| no error, and no partitions | The producers of kafka-python and aiokafka exited. The consumers of those two and of Java had read nothing 20 s after the outage. |

With either, kafka-go's producer reported that its topic does not exist, since it asks only for all topics. Before Metadata v13 no error can stand for that list, so a node can tell it, deny it or hang up.
An answer for each client would not mend that, and whoever has an old password could pose as the client that is told most. To invent partitions would send keyed events to the wrong ones.

**Tried, and not kept: holding the login.** A node in doubt checked the password, and kept its answer back until the doubt ended. We hoped that clients would take it for a slow node.
A producer and a consumer of each of eight clients started 20 s into an outage, on three nodes with TLS and ACLs. There was one run of each.

| outage | as it is | with logins held |
|---|---|---|
| 45 s | all sixteen went on | all sixteen went on |
| 150 s | KafkaJS's producer exited, and its consumer had read nothing 38 s after it | the producers and consumers of kafka-python, aiokafka and KafkaJS exited |

So it only moves the first attempt's harm to longer outages. A limit on the wait would spare those clients, and let the deleted user in after that time. A held client also hears of no other node.
What the bug gives away is the nodes' addresses, and the names and partitions of topics that the user was allowed to see when the node last read the catalog. We judge that less than programs that exit whenever the store is away for minutes.

To a node that is cut off, a user who has been deleted since and one who has not are the same bytes, so it treats both alike. To name no topics would tell a consumer of a pattern that its topics are gone.

## A node that has lost its peers too

Such a node refuses logins, once it is in doubt and has listed the lost brokers for 10 s. A plain outage stays as it is, for the reasons above, and so does a majority until [it lists the others](h18-marooned.md).
In one run on two nodes, a login 20 s after the cut was refused, and all 27 clients of Java, librdkafka and franz-go were being served elsewhere 31 s after it.
`TestANodeThatHasLostTheStoreAndItsPeersLeadsItsClientsAwayAndThenTakesNoLogin` shows it.

**The cost.** A new client whose only bootstrap address is that node learns of no other. The last node alive in an outage of the store cannot tell that it is not cut off, and refuses logins too. An independent test restarted one node of two as an outage of 45 s began. Consumers of aiokafka and KafkaJS that started 30 s in exited, in 3 runs of 3, and did not on 96afc5a7. Those that were running went on.
The fix stays: unlike the first attempt it takes two faults, and what it costs is a clear error. A node that authenticates lists lost peers as soon as it gives up its work.
