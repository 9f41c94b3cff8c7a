# Every change between releases 0.1 and 0.2, and what it cost

The changelog had grown to 45 KB, with a line for each fix, and the steps that a user must take were lost among them.
For release 0.2.0 it was cut to those steps, what users notice, and the bugs that could have harmed data.
This is the long list as it stood, because it is the one place that has the price of each fix. [bugs/](bugs/README.md) has their causes and tests.

## Since commit 7108f58

**These could have harmed your data**

| what could happen | when | what to do |
|---|---|---|
| Two acknowledged events got one offset, and one was lost. | The store's put-if-absent was not atomic, as in SeaweedFS 4.09, or its gateways shared no lock. | Run `driftlog doctor` and `driftlog verify`. Nodes now refuse such a store. |
| The store deleted the log. | A lifecycle rule covered it, and neither `doctor` nor a node objected. | Run `driftlog doctor`, which now fails on such a rule. |
| An idempotent retry was stored twice, and could bring a deleted key back. | Gets under `producers/` failed or were cut short, after compaction or retention had removed the original. | Check compacted topics whose producers retried through such a fault. |
| An exactly-once application processed input twice. | A node failed just after a commit, and the client asked for its offsets without `require_stable`, as aiokafka does. | Upgrade every node. No transaction was torn or lost. |
| `driftlog produce` dropped lines before the one that it blamed. | It failed on a line. | Check the topic for those lines. It now lists exactly which are stored. |
| `driftlog topic trim` emptied a topic, or `group seek` skipped all its events. | The time was in the future, such as microseconds given for milliseconds. | Both now refuse that. |
| A byte order mark became part of a key, a value or a password. | A command's input began with one. | Set such a password again. |
| `driftlog acl remove` removed all of a user's ACLs. | It was given an empty `--topic`. | That is now an error. |

**Wrong answers that left stored data whole**

- A node that woke from a pause, or whose partition was moving, could serve deleted keys and events. A compacted topic now cannot be read once the store has been away for a minute.
- A reader could see a producer's later transaction before its earlier one. **A commit now takes one more write to the store,** and waits while one of its partitions has no owner.
- librdkafka from 2.17, or with no version, was not protected from acks with offset -1. Java or franz-go that gives no version is now treated as old, and gets no preferred replica.
- `driftlog consume -o N` printed a shorter partition from its start, and `consume` skipped in silence what was deleted before it got there. `driftlog status` hid lanes with no owner, and nodes that share `--advertise`.
- `driftlog doctor` called suspended versioning "off". `driftlog verify` called an object lost when the store only failed to serve it.
- Abandoned groups could push a live group's lag out of `/metrics`.

**Doors**
- **`driftlog door`** gets stock clients over a frozen or cut-off node in under 2 s. Give nodes `--door-listen`, and replace every node before you use it.
- `driftlog door --lanes-per-broker` gives the producers of a large cluster as few as a quarter of the connections.
- Many groups that catch up on a throttled store do so about twice as fast, and no partition is left behind.
- A busy owner whose store turns a second slower gives up its lanes in about 1.3 s, where it took five.

**Recovery**

- **`driftlog recover`** makes a new cluster of a lagging copy of the bucket, or of one with versioning in which objects were deleted. Earlier builds do not start on a recovered bucket.

**OAuth**

- Clients can log in with tokens from an OIDC provider, by SASL/OAUTHBEARER or over HTTP. That needs write version 3.

**Quotas**

- Kafka's client quotas, set by its tools or by `driftlog quota`, and limits on a user's connections, partitions and new producers. They need write version 3.
- One user can no longer keep the others from connecting, or from making topics, groups or transactional ids.
- Metrics give bytes by topic and by user.

**Undelete**

- A deleted topic can be brought back for a day, with `driftlog topic undelete`. `driftlog topic purge` ends it at once. The setting `deletion.protection` guards a topic against deletion and trimming.

**Other clouds**

- `--store` takes `azblob://` and `gs://`. Both have been run only on emulators.
- `--s3-kms-key` asks for SSE-KMS. `doctor` also checks encryption and soft delete.

**An audit log**

- Changes, failed logins and denied requests are recorded, and read with `driftlog audit`, the console or any Kafka consumer. Each such change takes two more writes to the store.

**A way in from Kafka**

- `driftlog import` copies topics from any Kafka cluster at the same offsets, with their settings and groups' commits. Replace every node before you use it.

**Stalls and refusals**

- Nodes with tens of thousands of partitions take less memory, and move them 4,096 at a time. After retention was shortened, packs of uneven partitions were deleted many times too slowly.
- Acks go on while DNS is down, and connections are spread over all the store's addresses.
- Any 503 from the store counts as throttling. A redirect or a 403 is reported in the store's own words.
- Garbage is collected behind long runs of delete markers, and a bulk delete resends only the keys that failed. One stray 400 no longer turns checksums off.
- Compaction made batches that were too large for some consumers. Those that are already stored are not split.
- Topics take all of Kafka 4.4's settings, and refuse the values that Kafka refuses. Nodes of 7108f58 do not enforce the new ones, and show them inside `message.format.version`.
- Every zstd level is accepted. A commit's metadata may have 4,096 characters. An operator can remove a member of a KIP-848 group.
- A node takes about a quarter of a second longer to join, and much longer while the store throttles.
- A transaction's coordinator no longer takes itself for unreachable when its producers append through other nodes.
- A node starts 2.5 s sooner while the store fails its deletes.
- When all nodes are lost while checkpoints fail, only one node reads each lane back, so appends resume about three times as soon.
- A franz-go consumer reads on while its group's lane has no owner. Its held heartbeat or commit may get COORDINATOR_NOT_AVAILABLE after 0.5 s, which it retries.
- `driftlog produce` exits with 1 if it is interrupted before the end of a pipe.
- `driftlog consume -g` fails if its group is refused. A node no longer spins on one core during a hand-over.

**Overload**

- A flood no longer starves consumers or collapses the cluster: appends wait in one queue, and all other work goes first. See overload.
- A producer is asked to pause only while that queue takes over half of its timeout, but then for up to 10 s. `driftlog_kafka_queue_seconds` and `driftlog_memory_bytes` are new.
- While appends queue, a node flushes less often and puts no copies, which leaves more of its processor for them.
- A full node in a container with a small CPU quota or request is no longer judged slow.

**Store requests**

- One rule sizes a cluster, by its load and its nodes' cores. **Under load, the bill can change from nine nodes up.** Up to eight shares now go to quick acks at any size, where twelve nodes paid up to twelve and 24 up to four. Beyond those, lanes follow the load and not the nodes.
- A failure in a cluster of over twelve nodes no longer has them all write and read heartbeats. Takeovers come first at a store that throttles, and a standby is in another zone than its owner if it can be.
- For the same bill, a cluster whose owners have cores to spare has half as many busy lanes, and puts several copies of each flush. Acks come sooner, and more bytes go to the store. `--twins late` sends one copy, and `--lane-load 0` keeps a lane a node.
- A store that throttles is sent only what it will take, and its refusals raise no alert.
- A member that commits after each poll is answered sooner, also through a node that is not its coordinator.

**Processor**

- A node of four cores answers about 1.6 times as many small appends, and small compressed batches cost less. Quiet groups no longer cost anything at other partitions' commits.
- A node with a `--memory` of 1 GiB or more asks Linux for huge pages, for a quarter of its heap.
- `driftlog bench` sends events that compress, with `--set compression=lz4` or another codec, and has the workload `slice`.

## From release 0.1 to commit 7108f58

**If you run 0.1, these could have lost your data**

Most were shown on a later build, and 0.1 lacks the same checks. The lists below say what each fix costs, and the journal has each bug's cause and test.

| what could be lost | when |
|---|---|
| An acknowledged event was never stored. | The store was slow, and a franz-go or KafkaJS producer gave up on an event and went on. |
| The same. | A producer began its sequences again in the same epoch, and was told that its new events were duplicates. |
| The same. | A proxy answered 200 in the store's place, as with a maintenance page. |
| The same. | A leader changed during a `send` of KafkaJS's, even in an orderly restart. |
| Acknowledged events could not be read. | A backlog on a node with much `--memory` made a segment of over 1 GiB. Those of up to 2 GiB can now be read. |
| Later events, a later commit or a topic that was made again were deleted. | A deletion, or a short `retention.ms`, took effect late: after a pause, after its client had given up, or after the next request on its connection. |
| Events and commits expired early. | The store's `Date` was wrong. |
| Offsets were given out again, and a lane's packs deleted. | The store had lost that lane's checkpoints or last segments. |
| An acknowledged commit was lost, or went back. | Its topic had been made again and its coordinator did not know, or librdkafka rebalanced on a slow store. |

Events could also be stored twice or out of order, and a replaced password or a like certificate could let someone in. `driftlog verify` finds objects that are missing or damaged.
It cannot find an event that was never stored or was wrongly deleted: only your producers' own records can.

**Formats and protocols**

- Format 2 has all that 0.1 cannot read. It is written once `driftlog upgrade` has run, and from the start in a new cluster. There is no way back.
- A new cluster ends its keys in a random mark, and no earlier build can join or read it. It also has an `s` before the slot in the keys of segments and checkpoints,
  and its catalog's checkpoints are under `marked-catalog-checkpoints/`. A script that reads keys may need a change. A bucket that 0.1 began keeps its keys.
- A node that stops leaves an empty segment behind each of its lanes' seals, which 0.1 passes over. `driftlog upgrade` leaves one small object in each lane.
- The store must give each put an ETag, and its answers a true `Date`. Without a `Date`, nothing expires.
- Clients meet other errors: REQUEST_TIMED_OUT for a batch that may be stored, and INVALID_RECORD for some compressed batches. A connection's changes run one at a time.
- Idempotent librdkafka from 1.4 gets each offset with the code DUPLICATE_SEQUENCE_NUMBER. Applications see success, but a packet trace, a proxy that counts errors and the client's debug log show that code for every ack.
- A heartbeat's record of its build has a new hint, which earlier builds skip.
- EndTxn answers a successful abort of librdkafka's, from 2.0, with UNKNOWN_PRODUCER_ID, so that it takes a new epoch. Applications see success.
- franz-go before 1.20.7 is given producer epochs from 16384. A node at which one has logged in keeps a small object, `greeters/ID`, which is never deleted and which earlier builds ignore.
- Between nodes there is one more kind of request to a shard, two more fields in a member's heartbeat, and a flag on a forwarded batch. Earlier builds refuse or ignore them. A group member's stored deadlines have one more form, which they load.

**New**

- **Crews.** Any node serves any partition, and each client is told its own leaders. When an owner fails, clients at other nodes see no error.
- **Transactions,** in both of Kafka's protocols, with offsets, `read_committed`, ACLs and the admin APIs. No takeover or move aborts one.
- **Compacted topics,** with tombstones, `compact,delete`, and Kafka's settings for lag and ratio.
- **Kafka Streams, Flink, Connect, Spring and Quix Streams** run unchanged, and there is an exactly-once ledger to start from.
- A pack that is mostly dead is rewritten even if partitions that have moved have events in it.
- In a large cluster a few nodes are reserves, which take lanes over and have no clients. A member on a slower machine than its mates gets fewer clients.
- Any node serves any group, by passing its requests to the owner.
- **Lanes follow the load,** so a quiet cluster's bill for requests no longer grows with its nodes.
- A node that is slow, by its network, its cores or its path to the store, gives up its work until it proves that it has recovered. One that is only overloaded keeps it.
- Stock producers leave a frozen node within 3 s, but for the cases in the known issues. Java needs the new `--healthy-bootstrap`. Producers whose maps did not lead there see nothing, and a frozen owner is replaced in about a second.
- A member that commits after each poll waits about half as long, for up to three times the puts on its coordinator's lane.
- A busy librdkafka producer, from 2.10, is given more connections, which takes its ack p99 on 512 partitions from 17 s to half a second (measured before commit 4149cb2). The log names other producers that their window holds back, with the setting that helps.
- Topics are created on first use, from the moment that a 0.1 cluster is raised, unless that is turned off. They have `message.timestamp.type` and `compression.type`. See compatibility.

**Fixed: lost data and wrong answers**

Some of these, and of the hangs, were only in builds after 0.1. Figures are from when each fix was made.

- **A proxy's 200 counted as a stored segment,** so a maintenance page lost acknowledged events. A put now counts only with an ETag and no body. A store that gives puts no ETag cannot be used.
- **A deletion could remove the event or the commit that was sent after it,** and of two settings the first could win. Changes to topics, settings, users and ACLs, deletions, InitProducerId and EndTxn now run alone on their connection, as in Kafka. So pipelined admin requests are slower.
- **A deletion or a setting could take effect after its client had given up.** It now ends with its connection or its timeout. One that has waited for over a second gets REQUEST_TIMED_OUT if the same thing was changed meanwhile.
- **KafkaJS reported success for events that were not stored** when a node was restarted. It is now told of one leader for all partitions, so one node serves each such client.
- franz-go before 1.22.2 with a deadline could store events twice after a slow store. It now keeps a doubtful batch past its deadline, finds a new leader later, and may wait out its own timeouts at a frozen node.
- Idempotent librdkafka could report success with offset -1. No client gets DUPLICATE_SEQUENCE_NUMBER in place of an offset any more, which clients report as success: Java's retry of a batch that has since been deleted now waits for `delivery.timeout.ms`.
- Without idempotence, a batch could be stored past a refused one, after its sender had hung up, or out of order when a node stopped. A refusal now closes a connection that pipelines, and a stop can take 250 ms longer.
  A new topic setting, `require.idempotence=true`, refuses such producers. Ledgers should set it.
- A commit could be filed under a deleted topic of the same name. A coordinator whose catalog is behind now makes it wait.
- librdkafka could fetch a revoked partition after a slow store, and move a commit back. While the store is slow, its rebalances can take up to 30 s longer. What is left is the known issue `revoked-while-asking`.
- A former owner that woke could say that there was nothing more to read.
- **A wrong `Date` from the store expired events and commits early,** also in 0.1. If it is missing, jumps by over a minute, or is over a day from the machine's clock at a node's start, nothing expires or is compacted there,
  and the alert DriftlogStoreClockDoubted fires. After a suspend nothing expires at that node for an hour. The local store's `clock-skew` no longer hastens retention.
- **A lane whose checkpoints or last segments the store had lost gave offsets out again,** also in 0.1. It now stays unavailable and keeps its packs, and `driftlog verify` reports it. A takeover sends one more listing,
  and takes up to 15 s longer if the store will not answer that. A stopping node makes one more put for each lane.
- A new cluster in an emptied bucket served what the old one had written last. A node now refuses to found it.
- A late EndTxn, commit of offsets or batch could join the next transaction if a ping came just before it.
- A new owner gave out again the offsets of a lost segment that only another node had seen. It now asks all nodes in reach, by one connection to each. While a peer is frozen, a takeover lasts at least 50 ms at a standby, and 200 ms elsewhere.
- A node that started while the store's clock was hours wrong let events and commits expire early. They now expire when that clock and the machine's agree, so late by the difference until a peer bears the store out.
- **A node of 0.1 that woke after `driftlog upgrade` could delete parts of checkpoints,** so that no node could take its lane over. The command now puts one small object in each lane, which stops that.
- An old cluster's node could still put objects into an emptied bucket, or delete those of a new cluster there. **A new cluster now ends its keys in a random mark, and no earlier build can join or read it.** Existing buckets keep their keys. Each start takes one more round trip, and so do a woken node's first writes.
- A deletion or a setting could outwait its timeout behind many brief requests. The timeout now runs from when it reached the node's machine, so one that is sent behind a full socket may have to be sent again.
- A member could say that there was nothing more, over 600 ms after another node had served an event. While puts take over half a second, Java, librdkafka and franz-go may now be told a high watermark of -1 for a quiet partition, and franz-go before 1.22.4 nothing of it. Other clients wait up to 750 ms, and may get an error that they retry.
- Under KIP-848 a partition could have two readers for a moment after a change of coordinator. The heartbeat that acknowledges new partitions is now a write.
- Idempotent librdkafka could still report offset -1, or abort, if a request failed just as its partition moved. A node now refuses a partition's first batch once after a move or a reconnection. That costs a round trip, a backoff and a request for Metadata, and up to 0.6 s in a failover. A transaction's batch is not refused so, since its abort would block.
  Its acks now also have a code from which it infers no other ack. Rarely, a delivery report then comes after the next batch's.
- Stopping a node could reorder librdkafka without idempotence, and left batches of a producer with `order=fenced` unanswered. Such a producer is now known by its user and `client.id` at any address, so give each an id of its own. Its fence does not hold while a build from after 0.1 is replaced by this one.
- Stopping a node reordered kafka-python without idempotence, and could make it store events twice. The node now pauses it first, as it does Java. Its events for that node wait about a second.
- Stopping a node could reorder the events of a Java or kafka-python producer without idempotence that was idle just then. Its first refusal, which pauses it, now comes at once, so that is rarer. That whole request is refused, so with `retries=0` a few more events may fail, unless the `client.id` has `order=fenced`.
- franz-go 1.20.7 to 1.21.7 is now protected from storing events twice after a slow store at a node that has restarted, and under another software name or an unknown version. A client that looks like these gets REQUEST_TIMED_OUT once before NOT_LEADER_OR_FOLLOWER, which costs it a retry. A nudge now takes two refusals for 1.20.7 to 1.22.1, where it could be spent in vain.
- A late retry of librdkafka's is found on a topic with LogAppendTime, whatever timestamps the application gave, and in transactions too. It could stop the producer with a fatal error.
- A group's new coordinator no longer revokes partitions at once from a librdkafka consumer that has just gained them. A takeover in those seconds adds 3 s to a rebalance, and the shard writes a small record each second meanwhile.
- franz-go before 1.20.7 is kept from storing events twice after a slow store in more cases: at a restarted node under any `client.id`, with Produce capped below v9, and with its version hidden. So are 1.22.0 and 1.22.1 if they hide their name or version. That costs one get at each start, and at most a put a second while a node meets new such clients.
  It also costs any franz-go that hides its release, or is built as `v0.0.0`. It changes nodes one retry later, or gets no hints and so may wait 5 s after a move and its own timeouts at a frozen node. `kgo.SoftwareNameAndVersion` with the true release avoids that.
- A librdkafka consumer keeps partitions that it has just gained while any node keeps it waiting for their first offsets, and not only its coordinator. A slow node sends 64 small requests a second to the groups' owners meanwhile.
- A Java or kafka-python producer without idempotence that was idle as its node stopped could still be reordered. The node now passes its events on for up to a second, and pauses it with their acks. It does so only once it has handed its lanes over, so those acks wait for that. Its later events for that node wait until the node has exited.
- A stopping node also closes the connection of such a Java producer that is idle, and pauses its next one before it sends. So a store that turns slow just then seldom reorders or repeats its events. Its first burst waits for the hand-over or the exit. A burst that crosses the close is sent again in reverse, or fails with `retries=0` unless the `client.id` has `order=fenced`.
- Java without idempotence was refused, and reordered, when it changed nodes between two batches of one millisecond. Its correlation ids now break the tie. An owner's hint to its successor can be twice as long.
- A producer without idempotence could be refused for the batches of another with the same address and `client.id`, soon after a node had started. It no longer is, once any node has seen both.
- kafka-python without idempotence stored events twice when a node ended its connection just behind an ack. The end now comes 250 ms later.
- If the store lost a segment that was written while a new owner's seal was slow, its offsets could be given out again although a live node had served it. The new owner now asks the others after its seal has landed. Beside a frozen node a takeover is up to 50 ms later, or 200 ms if it is not the standby's.
- A member could say that there was nothing more although events had been acknowledged, if a former owner woke from a pause or a stall, or the member's own machine had been suspended for over a second. A node that has stood still for over 200 ms now makes one more trip to the store for each feed, and a forward step of its clock by over a second can cost its readers a retry.
- So could a member whose machine had been suspended for under a second. A step ahead of the wall clock now ages its replicas by as much, until it next hears from the owner or the store.
- A member could say that there was nothing more up to a second too late, if its idle owner was replaced unawares. An idle lane with members now makes about 11 gets a second in place of one ($10 a month). On a store that takes over half a second, Sarama and kafka-python get a quiet lane's events some hundreds of milliseconds later. A quiet cluster of four nodes makes 19 requests a second in place of 11, so a store that allows it under about 30 gives very slow acks.

**Fixed: hangs and crashes**

- A partition stopped for good at a batch that was larger than a reply's room, while other partitions were busy.
- Under KIP-848 a member that missed an assignment or a revocation left partitions unread, and librdkafka stopped after an OffsetFetch had timed out. Its heartbeats are now 3.75 s apart, so a partition takes up to 7.5 s to pass between two such members.
- Throw-away groups could keep an existing group from resuming. New groups now stop at three quarters of the room.
- KIP-848 groups could take a node, and its successor, past `--memory`. They are now charged 80 bytes for each partition, so a node admits fewer.
- A static member's crash left partitions with no reader. kafka-go could not join while coordinators kept changing. An outage of over 60 s made Java throw from `poll()`. A large join stopped its lane's appends.
- Appends collapsed when the store took fewer requests than the lanes' flushes made. Flushes now become fewer and larger, and acks take about 30 ms longer meanwhile.
- A consumer could be steered for ever to a node that it could not reach. Readers that never advanced stopped other readers of old events. A seek by time in thousands of partitions was never answered whole.
- LZ4, gzip and snappy batches that Java or librdkafka could not read were acknowledged. They now get INVALID_RECORD, and so does gzip in several members, which Kafka takes.
- A search of the log for an old retry could go on for ever, and held up other appends. A Produce of over 32,768 entries was never answered.
- A node that woke to many waiting requests, or whose fetch sessions shrank, could pass `--memory`. A crowd of ListOffsets now takes turns.
- One slow upload, a Fetch behind a JoinGroup, or the requests of clients that had gone could stop all others. A Produce request is now decompressed for 10 s at most: the rest of it gets a retriable error, or with `acks=0` is lost.
- A large event never reached a slow reader. Frequent DeleteRecords stopped a lane. Appends had no answer while no pack could be put, and now get a retriable error.
- A node that had lost the store and its peers kept its clients for good, and now sends them away after 17 s. librdkafka that had met a cluster of one node never heard of the others.
- kafka-python, aiokafka and Java before 4.0 never resumed after all nodes were replaced. They do with the new `--bootstrap HOST:PORT`, which is to be given only once every node has this build.
- One spill or checkpoint that the store would not serve stopped producers or readers, and so did a stray key. Nodes did not find each other behind a proxy whose clock was wrong.
- A transactional producer was refused until a new cluster had its first topic. A dead producer's transaction could start its timeout again at each takeover. FindCoordinator could crash a node during `driftlog upgrade`.
- A classic franz-go consumer could give up its session after one node's death. KafkaJS's commit of a transaction failed if its coordinator changed just then.
- A node that had hung up on its only client took the silence for a cut, and left the maps. A real cut just then is now noticed after up to 13.5 s.
- A classic rebalance could stand still for as long as coordinators froze in turn. A join now outlasts its coordinator.
- A cooperative librdkafka consumer ignored later rebalances if its topic grew while it was giving partitions up. It is now made to give up one more, which mends it and costs a round.
- The history of 5,120 busy partitions took a node of 128 MiB to 287 at commit 4149cb2, and to 110 at 2821ecf. Once index roots fill their share, reads of old events take more round trips, and small packs are merged less.
- A node that took over the groups of several full nodes could pass `--memory`. **The room for groups and transactional ids is now the cluster's, so more nodes add none:** 145 MiB with 2 GiB. A cluster that is over it refuses new ones until some are deleted or `--memory` is raised. One group's large members no longer keep new groups out.
- A node with less `--memory` than the others loaded groups that it had no room for. If they take over twice its room, and half of the nodes at work can hold them, it now gives up its lanes and fails `/readyz`. It comes back when they fit, or when the larger nodes cannot work. So a rolling change to too little `--memory` stops at its first node. Nodes' statements have a new tagged field.
- A merge of small packs read up to 32 MiB on any node. It now keeps to about a tenth of `--memory`, so a small node leaves more small packs.
- A node that alone was refused `packs/` kept its consumers. It now gives up its work, once its peers have read the same pack. At most a quarter of the nodes do so.
- A node that was cut off from clients while idle stayed in the maps. It now leaves if others' clients are sent there and none comes. A sound node that no client needs may leave too, which costs later clients a hop.
- Nodes that lost the store and a minority of their peers kept their clients for good. They now list those peers again: after 45 s if both went together, and else after five minutes. If a node freezes just as such an outage begins, producers resume up to 35 s after the store is back.
- Lanes changed hands for no need just after the store had been slow for all. A node that really is stuck just then keeps its lanes 3 s longer.
- A small node never answered a Produce of very many partitions. One address's slow uploads held up other addresses' small requests. A `file://` mount that hung could use up a node's threads.
- While the store's clock was in doubt, each takeover started a transaction's timeout again. `driftlog upgrade` missed live nodes behind a proxy whose clock was wrong.
- Old Sarama could use up its three retries, and kafka-go fail events with "no leader", when one node died. After an outage of over 40 s, idempotent aiokafka could fail every further event. The last two are now always told of a leader, which holds their appends.
- A slow client kept a quick one's request waiting for memory. After half a second the node now hangs up on it, if it retries safely. Such a client sends its request again, and can take several times as long. Idempotent kcat needs `-E` to outlive that.
- An orderly stop could make a classic franz-go consumer give up its session, if another node had lately been frozen. A node that coordinates such consumers now takes about 0.9 s to stop.
- franz-go with its versions capped below KIP-890 could lose the transaction after an abort. From its release 1.20.7 that is mended. It then changes nodes one or two retries later, and its abort waits for batches in flight. Its appends to a deleted topic get INVALID_TOPIC_EXCEPTION, in place of UNKNOWN_TOPIC_OR_PARTITION.
- Retries of idle producers could get REQUEST_TIMED_OUT for some seconds, if the object that holds those producers was rewritten just then. The fix costs nothing.
- A librdkafka consumer could hold partitions that it never read, if its assignment changed while it was asking for its commits and its connection broke. Changes now wait while it shows signs of asking. A gain that closely follows another comes 3.75 s later, and such a member can put off a rebalance for up to 30 s after it gains partitions, but not once another member has been expelled. If it still seems to be asking then, a change takes all its partitions for one round.
- A cooperative librdkafka consumer whose topic grows while it gives up partitions is now mended even if its coordinator changes before it joins again, or between its join and its sync.
- librdkafka's `abort_transaction` could block after a partition's move or a new connection. It no longer does. If a connection fails just as its partition moves, a delivery report in a transaction can now come after the next batch's.
- librdkafka's `query_watermark_offsets` kept failing after an outage of the store. From release 2.1, a consumer is now told of up to three living nodes as the leaders of partitions that nobody serves. So in an outage fetches are refused, and `list_topics` shows a leader.
- A librdkafka consumer, from release 2.1, no longer waits 60 s for a node that froze during an outage of the store, if it has partitions at another node too.
- A classic franz-go consumer that was fetching could lose its session when several nodes were stopped at once. A node that stops within 0.9 s of another's going now takes about 1 s to stop, and kafka-python without idempotence stays paused until it has gone. An idle node takes up to 50 ms longer to stop.
- A node whose share of `--memory` the topics, users and ACLs fill twice over now leaves its work to larger nodes and fails `/readyz`, if half of the nodes at work can hold them. One of 128 MiB beside 40,000 topics took 130 MiB at commit 5a71fb2, and 79 with this fix.
- A node that had yielded for lack of memory loaded lanes when it was cut off. It now stays out while larger nodes that are in touch with each other live and commit, so it does not serve clients that can reach only its side of the cut. If the last of them fails together with a neighbour, it takes over about a second later.
- With a slow store a node could take up to 2.6 s to exit on SIGTERM, waiting for its last put. That wait now ends after 1.8 s, so that put, which is one more witness of a lane's end, may not land.
- Under KIP-848 a member's rebalance timeout starts again, once, when it first names a partition that it is to give up, so a slow application is not fenced for taking it late. One that then hangs holds the partition for up to two rebalance timeouts.
- If librdkafka aborted with appends in flight, a later transaction could fail with UNKNOWN_PRODUCER_ID. From librdkafka 2.0, each abort now gives the producer a new epoch, and it keeps its connections. An abort takes one more write to the store, and a packet trace shows UNKNOWN_PRODUCER_ID in EndTxn's answer. A producer that aborts after its transaction has timed out now goes on, where it was fenced.
- A flood of new producers could take a node of 128 MiB past `--memory`, by up to 7 MiB. A small node with very many producers now keeps a smaller tail, so its packs are smaller and its readers go to the store sooner.
- While the store was about 2 s slower than usual, a KafkaJS consumer at a member could get no event for tens of seconds, because a quiet partition's error made it drop the whole reply. That partition is now left out. Sarama that is set up for Kafka 2.0 to 2.3 may then report an incomplete response, which it retries.
- If events expired or were deleted just as their packs were merged, their bytes stayed in the bucket until a sweep, which could take an hour or more. The merged pack is now deleted at once, for one more read of its head.

**Fixed: security**

- A password that Kafka's tools had replaced or deleted still opened the console, and logged in with PLAIN. It must now fit the user's credential of every SCRAM mechanism in `--sasl`.
- `driftlog upgrade` with no node running left a secured cluster open. It now needs the security flags.
- A node that was cut off served deleted users. One that has not found the end of the catalog for 17 s now refuses events and changes, and fails `/readyz`. That holds without authentication too.
- A certificate could pass for another with a like subject, and some denials did nothing. **In a cluster that is already secured, rewrite grants and run `driftlog security set --exact-subjects`.** The catalog has a new tagged field for that.
- Silent connections to the peer ports kept nodes apart, and an administrator could undo its own deletion.
- Guessed passwords are braked and logged. Behind a proxy, a guesser can keep that user from new logins for as long as it guesses.

**Fixed**

- **An acknowledged event could be lost,** also in 0.1. A batch on its way to a slow store got an error that franz-go and KafkaJS take for "not stored". If the client gave up, its next event
  was acknowledged at that batch's offset. Such a batch now gets REQUEST_TIMED_OUT, and a retry must have its original's events.
- A node that had been without the store could delete a topic that was made again, or undo a setting, for a client that had given up on it.
- With tens of thousands of producers, each checkpoint held up its lane's acks for some hundreds of milliseconds.
- A producer without idempotence could be reordered when its map changed, or its partition moved. See what holds now.
- Topics, their settings, users and ACLs could take a node past `--memory`. They now have a share of it.
- A true gap in sequences was retriable for ever, which hung aiokafka. The retry of a stored batch could be refused after its topic's settings had changed.
- Tools now see a client's leader as the first replica, and `min.insync.replicas` on every topic. librdkafka reads a committed leader epoch back, unless a consumer would start from it.
- ListOffsets could count events that the same node's Fetch did not yet serve.
- Under overload, nodes admit less instead of queueing more than they can answer in time. Short client timeouts are no longer recommended.
- Thousands of TLS logins at once could cost a node its lanes. Handshakes now take turns, and sessions can be resumed.
- A node that took over several lanes with backlogs read too much of them back at once, and could pass `--memory`.
- Stopping a node could make librdkafka without idempotence store events twice. Moving partitions could show kafka-go one with no leader.
- franz-go consumers were up to 5 s late after an outage of the store, and Java consumers up to 9 s after a cut had healed.
- Adding a node could make KafkaJS store events twice. Only clients that are known to retry safely are now refused a good batch.
- librdkafka could go on fetching a partition that a classic group had taken from it.
- Seeks by time, lists of all topics and other requests with large answers could take a node past `--memory`. They now wait their turn.
- A node that woke from a pause carried out the requests that had waited in it, and could delete events or a topic that had come since. It also applied its old ACLs. See after a pause.
- A backlog could make a segment that no node could read. Every object now has a bound.
- An idle producer's retry could be stored twice and out of order, or acknowledged without an offset. A producer could be stuck in a topic
  that was made again, and a full node turned new ones away. `--producer-expiry` now only says how long one stays in memory.
- One node without the security flags opened a secured cluster. It now refuses to start; see `driftlog security`.
- A node whose segments never landed, or that only clients could not reach, kept its lanes.
- Renewing AWS credentials stalled acks. Puts now also carry a CRC32C.
- One lasting store error stopped unrelated background work, without a word.
- A rebalance never ended while its coordinator kept changing.
- Events could be unreadable for over 2 s while their lane had no owner. Any node now serves them from the store.
- `driftlog verify` called a running cluster damaged, and a damaged lane made unused topic names unavailable.
- A franz-go member of the consumer protocol that committed nothing could lose its session when its coordinator stopped.

**Changed**

- A leader epoch also rises when a node fails or leaves a crew. With several nodes, a gap in a producer's sequences gets an error that clients retry.
- Crews replace relays, and `--relay-above` is gone. A partition's owner is its first in-sync replica in Metadata, and need not be its leader.
- `driftlog chaos` is a program of its own, `driftlog-chaos` (`make build-chaos`).
- A node logs which of its workarounds it applies to a client.
