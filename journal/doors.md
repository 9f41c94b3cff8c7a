# Doors: what clients are told

[door-relay.md](door-relay.md) is about the door's own process, and [doors-measured.md](doors-measured.md) has the runs with six client libraries.

## The problem

A failed node's lane had a new owner in about a second, and its clients took up to 30 s to find out. A frozen node closes no connection, and no other node can close it. With four failures in 70 s,
ack p99 was 19 s. Sixty workarounds had not changed that.

A prototype put HAProxy between clients and nodes, and named only fixed virtual brokers in Metadata. It took p99 from 15.6 s to 0.84 s. But when quiet it added about 95 ms to p99, and half to the nodes' processor time.

## How many brokers, and where they lead

| option | |
|---|---|
| One leader for a writer, and a broker for each lane for a reader, as in the prototype. | Five appends in six are forwarded, which is the processor time. A light producer has all five requests in flight for 3% of its events, which is the 95 ms. Writers and readers must be told apart before they have done anything. |
| A second bootstrap port for readers. | Not built. Every consumer would need other settings than every producer. |
| **A broker for each lane, for every client.** | Chosen. A connection ends up where it would without a door, so nothing more is forwarded, and nobody has to be told apart. |

The price is a connection for each lane, as direct clients have. At 16 lanes and 40,000 producers that is 640,000 connections, where four brokers for each writer would take 160,000 and forward a little more.
[doors-at-full-size.md](doors-at-full-size.md) has what became of that.

**The list of brokers only grows.** librdkafka drops the requests that it has at a broker which a reply leaves out, and sends them again. So every lane has a listed broker, busy or not, and there are four at least.
While fewer than four lanes are busy they borrow the idle ones' brokers, so that a client keeps its 20 requests in flight. A wide map goes round the list again, for up to 64 leaders.

**KafkaJS has one broker,** the last. We had forgotten its rule of one leader behind doors, and an independent check found that at once. It also found that the consumer stops for 5 s after any error if a listed broker has none of its partitions.
That broker has a port of its own, so that later connections are known by what they dialled. KafkaJS does not greet on those.

Listings that clients add up are shared among the first four brokers by shard. Sharing them among all would lose groups for a client whose list was older than the node's.

## One remedy: end the connection

A refusal is of no use behind a door. The client would ask for Metadata, get the same answer, and come back on the same connection, and franz-go would wait up to 5 s first.
But every stock client dials again when a connection ends, and asks for Metadata as it does. So that is the only remedy, and it needs no client's name:

| what is wrong | who knows | what happens |
|---|---|---|
| The node is dead, frozen or cut from the door. | the door | It resets the connection. |
| The node is unfit, or cannot reach an owner. | the node | It resets the connection, in place of a refusal. Not in an outage of the store, and not a connection on which nothing has gone well yet, since librdkafka doubles its wait to connect. |
| The node cannot serve a reader of a lane that is not its own. | the node | The connection ends behind the refusal. |
| The node stops. | the node | Readers' connections end at once. Producers' appends are passed on until the lanes have moved, and each connection ends when it is quiet. |
| The client's map is from before a split. | the node | After 5 to 10 s the connection ends when it is quiet. |
| The connection is at the wrong node, or at one with too many. | the door | It names the connection in a ping, and the node ends it when it is quiet. |

Our first rule for "unfit" was that a node refuses appends while half of the others are ready. In an outage of the store that is true of every node for seven seconds, so all shed their clients again and again,
and librdkafka's acks came up to 9.6 s after the store's return. Now the neighbours must have shown that the store serves them.

We first meant the node to decide the last one alone. It cannot: a door at a remote site may reach no better node, and its clients would be sent away every few seconds for ever.
Nor can the door alone, which does not know whether a client has idempotence. The last two rows are only for Java, librdkafka and franz-go with idempotence, and never for a group member's connection.

For a stop we weighed sending producers away first and handing over afterwards. An event that met the end of its connection would then meet the hand-over too, about 0.8 s by arithmetic. Handing over first, the longest ack was 0.48 s.

## Order without idempotence

An owner tells a change of map by a client's batches coming through another node, and holds them for stragglers. Behind a door, producers with one address and `client.id` are at different nodes all the time.

| option | |
|---|---|
| Keep order within each connection only, as the prototype did. | After a split, Java and librdkafka move a partition to its new broker while batches are in flight at the old one. They would be reordered with no fault. |
| Have the door choose a node by the client's address. | A site with one address would use one node of each crew. |
| **Take the virtual broker for the route.** | Chosen. Namesakes have the same broker for a partition, and it changes just when their map does. It is one flag between nodes. |

No node sees all of a name's producers any more, so each is taken to share its name: it is held for stragglers, and refused only a batch that is overtaken and a second late.

That hid one case. A door resets a node that has only stalled, its client goes on through another, and the first node then passes on what it had. Both came by one broker, so the owner saw one route.
An outside rig on a starved machine had 124 of Java's timed-out events stored behind later ones. The owner now also notes the node of each route's last batch, and refuses one from another node that arrived a second before.

## What a door adds when quiet

2,000 producers and twelve groups on four nodes, three runs each way in turn, on one build. The door's runs met a busier host, whose processors they waited 54 to 113 s for.

| | ack p50 / p99, ms | the nodes' core-seconds in 20 s |
|---|---|---|
| direct | 102 / 186, 94 / 170, 94 / 168 | 52.8, 45.8, 46.1 |
| through doors | 99 / 178, 102 / 181, 98 / 175 | 54.9, 56.2, 53.9 |

By the medians that is 8 ms and 19%, where the aims are 5 ms and 15%. A door gives a crew's one member three fifths of the clients, where direct maps give it half. So now the owner has a member's share, if the crew is so small that every direct map has the owner too.
Three runs each way in turn, on a separate 32-core machine that was calm:

| | ack p50 / p99, ms | the nodes' core-seconds in 20 s |
|---|---|---|
| direct | 103 / 183, 94 / 170, 94 / 168 | 53.3, 46.8, 46.2 |
| through doors | 94 / 168, 94 / 165, 94 / 165 | 49.0, 46.6, 48.0 |

That is nothing on p99, and 3% by the medians. The calm host may be more of that gain than the shares, which were not measured apart. The four doors themselves took 3.1 to 3.3 cores.

## Two things that a door hides

- **A connection's age.** Before KIP-890 a late request of an aborted transaction is known by its connection being older than the abort. A door that holds a client, or was frozen, makes an old connection look new. So its header states an age.
- **Whether direct clients can come.** A node that misses its clients leaves the maps. Requests through doors do not count for that, and doors do not heed it.

## A wrong guess about leader epochs

Metadata gives -1 for every leader epoch, so we expected clients to state none. librdkafka states 0 when it knows none. A former owner took that for an old epoch and refused the reader for ever, which an outside rig found in its first run.
Epochs that a door's clients state were then ignored. Since then, [Metadata gives one epoch for a topic's life](bugs/door-remade-topic.md).

## A node whose store is a second slower

Its clients waited 2.5 to 6.8 s. It called itself storeless after 0.96 s, ready again at the first late answer, and slow only 3.7 s later. Its hand-over then went through the slow store.
Now a witnessed silence that ends in late answers, in three ticks, begins the slow spell at once, and the lanes are abandoned. The longest acks became 1.8 to 2.35 s, in one run of each of two victims.
After a cut the waiting puts are answered together and the next in time, so that does not count.

## An outside rig's workloads, through doors

Each ran once on 108bfaa9, with four runs side by side on 32 cores. None broke a promise of safety.

| workload | ack p99, direct | through doors | |
|---|--:|--:|---|
| a failure every few seconds | 14.2 s | 1.75 s | |
| a node frozen for 95 s | 18.4 s | 0.39 s | |
| one fault at a time | 11.6 s | 0.44 s | Direct, 48 events were not readable within 2 s, as before. |
| nodes cut from clients | not run | 0.35 s | |
| no retries, while nodes come and go | 1.73 s | 1.85 s | |
| three owners fail within 2 s, every 10 s | 5.3 s | **9.5 s** | All its producers are librdkafka. The worst acks, up to 19.6 s, grow from round to round, as its wait to reconnect does. [Since mended](#librdkafkas-wait-to-dial). |
| groups return to a throttled store | 0.27 s | 0.27 s | **Through doors it failed:** two franz-go groups had read nothing of the last of 128 partitions when the load ended. They had all of it 34 s later, where direct ones took 14. [Since mended](replays-under-a-throttle.md). |
| an outage; a bad store | | | Both pass. |

Three earlier runs through doors were on a machine at a load of 150, and all failed. One showed the late batch above. In another a node of 256 MiB reached 266, which has [since been explained](memory-after-an-outage.md).

## librdkafka's wait to dial

With three owners failing in a row every 10 s, librdkafka did worse through a door than without one. `rd_kafka_broker_update_reconnect_backoff` doubles a broker's wait at every dial, whether or not that succeeds.
It starts afresh only 10 s after the last wait would have ended. A virtual broker that is dialled three times in every 10 s so reaches the limit of 10 s in the third round, and stays there. Direct clients never do, since each successor is another broker.

| option | |
|---|---|
| Have the door dial again by itself, and keep the client's connection. | It cannot: the TLS session and the login end with the node. |
| Lead a client that was just reset to any node but the successor. | That fits one schedule of failures, and two in five would still be hit twice. |
| Let a door that has reset a lane's clients often ask for other brokers. | Two doors behind one name would disagree. |
| Change a broker's port, and keep its id. | That ends sound connections, with their requests. |
| **Give a lane other brokers at every third epoch, in three rounds.** | Chosen. All nodes know the epoch, and librdkafka asks for Metadata whenever a connection ends. |

We first listed a round only from the epoch before its use, to spare librdkafka a thread for each broker. But a node that starts during a takeover does not know that lane's epoch, and its list would have been shorter.
So librdkafka is always told of three times the lanes, up to 64 brokers. Past 21 lanes some have only two rounds, and past 32 only one. A wide map has no rounds to spare.

Nodes also fed that wait themselves. One that had held an append for 3 s reset its connection, though no other node had an owner either. That went with the next section. The two were measured only together, once each way on eight cores:

| | ack p99 | the longest | within 1 s |
|---|--:|--:|--:|
| before | 8.6 s | 21.5 s | 90.4% |
| after | 2.3 s | 3.4 s | 96.3% |

A run of a later build, on twenty cores while the simulator had the other twelve, had a p99 of **6.4 s**.

### Why runs differ

It was no regression: the same code then gave 2.3 s on eight idle cores, and 4.2 s on crowded ones. Each of the 30 producers has one partition, so a single wait of 10 s makes 0.3% of all acks late.
librdkafka's debug log of the crowded run has waits of 5 to 9 s in four producers. Three things take a broker past the four dials that we had planned for:

- **A client was led back to the node that had just been killed.** Linux closes a dead process's sockets one by one, and its listener takes calls meanwhile. librdkafka dials again within a millisecond, and was reset again 2 to 26 ms later.
- **A node can fail and add no epoch,** as a member does, or a successor that dies before it has the lane.
- **A broker that leads nothing is still dialled.** Its connection stays open, and fails with the lane's nodes. A Metadata request that was on it is tried again there. So its wait never starts afresh, and is long when the lane comes round to it.

We mended the first. Once a node has broken a connection, the door leads nobody there until the node has answered a later ping, which goes at once. That costs a living node's next client one round trip.

| one run each, with the debug log | connections that ended before ApiVersions was answered | producers that once had 5 s or more to wait | ack p99 |
|---|--:|--:|--:|
| before, on twelve crowded cores | 15 of 534 | 4 | 4.2 s |
| after, on eight idle ones | 1 of 605 | 1 | 2.4 s |

The cores differ, so this shows no gain in the p99, and an unlucky run can still have 6 s. That is the known issue `redials-behind-a-door`.

| not built | |
|---|---|
| Send a client's first bytes again, to another node. | They may be an append that the first node has read. |
| Avoid a node that has broken a connection, instead of asking it. | A client that kept getting itself reset would turn all others away from that node. |
| Change brokers by the clock, or at every epoch with more rounds. | Old brokers would still be dialled. The clock also moves partitions when nothing has failed, and each round costs a thread for each lane. |
| Give each round broker ids that are never used again. | That would cure it. But ids must then leave the list, and librdkafka drops the requests that it has there. |

## Waiting for an owner

When all nodes are replaced, the new ones serve for 3.5 s before they take the lanes. They held an append for 3 s. The refusal cost franz-go its 5 s between requests for Metadata, and Sarama one of its three tries.
A direct client may find a better node after a refusal. A door's client comes back to the same one.

So a door's append now waits for up to 8 s, if it is idempotent, in no transaction, and its request states a longer timeout. Every stock client states 10 s or more. A node whose store is silent still answers after 3.5 s.
The append leaves the gate's window at that time in any case, so a lane with no owner holds up no other. At first every such append waited so long, and an independent review found that a deleted topic then held up its connection. Now only one that has met a lane with no owner does.
Holding the connection before its first byte would have been simpler, but readers are served while a lane has no owner.
[doors-measured.md](doors-measured.md#all-nodes-are-replaced-with-5000-partitions) has the figures.
