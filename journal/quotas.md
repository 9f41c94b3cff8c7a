# Quotas

## The problem

One user's flood raised another's ack p99, and one user could fill every room that has a bound. A remedy had to cost nothing while unused, and to work with clients that ignore a throttle time.

## Rates

The first four choices were made by reasoning.

| question | chosen | the other way, and why not |
|---|---|---|
| Where does a rate hold? | At each node that has the client's connection. | In the whole cluster, which is easier to budget for. Nodes would have to tell each other every user's demand, and a figure copied from Kafka would mean something else. At the lane's owner the bytes have been read and forwarded already. |
| Where does a client wait? | In itself, by the throttle time, and else in its socket, before the gate. | In the gate's queue, where its wait would count as overload and throttle everyone. Holding the reply keeps memory, and slows no client that pipelines. |
| How is a rate measured? | A token bucket with one second of savings. | Kafka's eleven windows let ten seconds of the quota in at once, which is the burst that the neighbour feels. |
| What is `request_percentage`? | Reckoned from requests and bytes. | Go has no processor time for a goroutine, and a request's work is spread over several, on two nodes. Wall time would charge a user for the node's load. So decompression and large listings are undercharged. |

An account counts what has been used and what time has paid for, and a connection remembers a mark in that. So a raised quota frees those who wait, with no list of them.

## A wrong guess: that paying afterwards is enough

The first version let each request in and charged for it, as Kafka does. In `noisy-neighbour` that made things worse. After their first short wait, all the flood's
connections came back together with requests of several MB, and none owed anything yet. Now such requests take turns at four times the rate.
The weight of a request's byte was a guess too, at 2 µs a kB. Three cores were full at 384 MB/s, which makes it 8.

The quiet user's p99 in ms, from one run each. Alone it was 180 or 181.

| flood | no quota | first version | then | the change |
|---|--:|--:|--:|---|
| bytes | 285, 249 | 309 | 183 | turns |
| requests | 388, 356 | 247 | 215 | the weight |

With turns the flood still wrote 28 MB/s in those 20 s, against 15 for three nodes, because each connection is a request ahead.
The flood of requests wrote 66 MB/s in place of 95. Kafka's cap of a second on that wait, which keeps members in their groups, forgives the rest.

## What it costs while unused

An empty table is nil, so a request pays for a few loads and for the two counters of traffic. `BenchmarkAllocations` shows the same counts as before.
In a profile of `BenchmarkServer`, which has no lanes or store, the new code had about 0.5% of the samples. The whole `checkout` workload was not timed against the build before.

## Room

A count for each user, with a default, would be simplest. But any default low enough to matter would break a cluster with one user, which is the usual kind.
So without a quota a user may have nearly all, and a little is kept for the others. For connections and partitions that comes out of the room, since their bounds are hard.
For groups and transactional ids it is on top, as each shard's own room already was, and needs no word between shards: each finds its largest maker when it is short of room.

Makers have to be stored. If they were kept in memory, a takeover would make the largest user a newcomer, and give it the others' part each time.
A maker is a last, optional field in a group's or an id's record, written only at version 3. Partitions count against whoever added them, or the right to alter one topic would be a way round.

There is no `max_groups`. It needs a count across 64 shards on as many nodes.

## Storage

Quotas are part of the policy, beside users and ACLs. That gave them the audit log, `--store`, the catalog's bound on memory, and the check of the caller's right against the very slot that is extended.

## What the neighbours see

A quiet user's ack p99, in ms, while another floods. The target is 1.2 times its usual.

| the flood | its quota | alone | with no quota | with it |
|---|---|--:|--:|--:|
| 400 MB/s from 16 producers | `producer_byte_rate=5MB` | 181 | 249 | 183 |
| 100,000 events/s from 3,000 producers | `request_percentage=15` | 181 | 356 | 215 |
| 300 groups that each read 15 MB/s | `consumer_byte_rate=50MB` | 180 | 283 | 182 |

That is the scenario `noisy-neighbour`: three nodes of one core each, a store of 30 to 150 ms, stock franz-go, and 20 s from the flood's onset. Each is one run. Through a door the last column was 184, 199 and 189.
Thousands of connections get a request a second each whatever their `request_percentage`, and their logins are free. So give such a user `producer_byte_rate` and `max_connections` too.

## The rules as built

| quota | limits | in |
|---|---|---|
| `producer_byte_rate` | Bytes a second of Produce requests, as sent. | each node |
| `consumer_byte_rate` | Bytes a second of the batches in fetches. | each node |
| `request_percentage` | Percent of one core. It is reckoned and not measured: 50 µs a request, 8 µs for each kB of it, and 1 µs for each kB of a reply. ApiVersions and logins are free. | each node |
| `producer_id_rate` | InitProducerId requests a second, of which each idempotent or transactional producer makes one as it starts. One that would wait over 1.75 s gets COORDINATOR_LOAD_IN_PROGRESS, which is retriable. | each node |
| `max_connections` | A user's open connections. One more is reset as it logs in. Lowering it closes none. | each node |
| `max_partitions` | The partitions that a user has created or added, while their topics exist. More get POLICY_VIOLATION, and a topic is not created on first use. An administrator's restoration is not refused, and its partitions count again. | the cluster |

A client that moves, after a failure or to balance the load, leaves its debt behind and shares the quota at its new node with those who are there.
Connecting again to the same node gains nothing: a new connection first waits for the debt, for 3.5 s at most unless over 35 s are owed.

An idle account saves up one second of its rate, where Kafka allows about ten. Beyond that, each reply has a throttle time (KIP-219), and the connection's next request of that kind is not read until it is over.
Connections that share a quota take turns. Fetches get smaller so that the turns stay short, and `request_percentage` delays no request by over a second.

In a secured cluster these hold with no quota set. A partition, group or transactional id counts against the user who made it. Those from before write version 3, or from before a recovery, count against nobody.

| room | what is kept for other users |
|---|---|
| connections | The last sixteenth of a node's, from a user who has over half. `max_connections` takes the place of this. |
| partitions, and the catalog | The last tenth, from a user who has made over half and is no super user. `max_partitions` takes the place of this. |
| groups and transactional ids | One user may fill the room. In each shard, all but the largest user still have 1/256 of the room between them, on top of that. With 2 GiB that is about 600 groups of 512 partitions in all. |
| idempotent producers | Nothing needs to be: none is refused for room. A flood of new ones moves the least recent to the store, which costs each of those one read. `producer_id_rate` slows such a flood. |

These stop one user, and not several together. Clients that have yet to log in belong to no user.

Each node counts its own clients, so sum over the nodes. A node names 512 topics and 128 users, and counts the rest as `(others)`.
Once a minute, names that have been idle make way for those, and so do the quietest if the others have moved more.
