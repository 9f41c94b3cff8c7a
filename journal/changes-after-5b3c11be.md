# The fixes up to 5d572859

[The changelog](../CHANGELOG.md) sums these up. Here each has its conditions and its cost, as the changelog of 5d572859 had them. Unless a heading says otherwise, they were made after 5b3c11be.

## Fixes that concerned data

| what could happen | when | what to do |
|---|---|---|
| `topic trim`, `produce` or `group seek` changed the wrong partition. | A number in a flag had a leading zero, and was read as octal. | Check scripts that pad numbers. Flags are now decimal, and `0x10` is refused. |
| A commit was replaced by an earlier one. | Its client had given the earlier one up, and the network delivered it when a cut healed. | Nothing. That is now refused [if the node sees the connection's end](../docs/known-issues.md#delayed-commit). Wait for the answer to a last commit. |
| A KIP-848 member committed for a partition that it had given up, so input was processed twice. | It was asked to give up more while it was letting go, and then committed with its group metadata from before. | Check the output of exactly-once applications whose members joined in quick succession. |
| A node on a copy of a live bucket joined the live cluster. That stopped every node, and acknowledged events could go to the copy. | The copy had heartbeats under 25 s old, and its node could reach the live ones. | Look for such events in the copy. Nodes now [show that they use one bucket](one-bucket.md#what-it-costs), which adds two store round trips to a start. |
| A node deleted others' objects, such as a whole cluster. So did `doctor --mended`. | They lay below its `members/` or `unsafe/`, or among the segments or checkpoints of a cluster without a mark. | Restore them. |
| Acknowledged events were never stored. | A proxy answered puts with an empty file, or with a bare ETag. | Compare the topics with what producers were told. Such puts are now read back. |
| Events expired, and transactions timed out, up to a minute early. | The store's `Date` jumped by under a minute, or was that far off when a node started. | Keep machines' clocks within 3 s of the store's. Otherwise things expire late by the difference. |
| KafkaJS reported success for sends and commits, and stored nothing. | Its sends overlapped while a node was restarted. | Look for sends that resolved with an empty list. They now fail: make a new producer then. |
| Topics vanished, a deleted user logged in, and a new topic served a lost one's events. | The store lost an object under `catalog/`, and nodes restarted. | Check the topics, users and ACLs. Each such object now has a copy under `catalog-copies/`, which costs a change one more round trip, and each look at the catalog a second get. |
| Two producers got one id, so that a batch could be taken for a retry. | The store lost the newest object under `ids/`. | Nothing. Each now has a copy under `id-copies/`, which costs a node a round trip every five minutes. |
| `topic trim --offset -N` deleted events that were to stay. `group seek` and `consume` went back too little. | The topic had transactions, or had been compacted. | They now read the events to count them, which takes the right to read the topic. |
| `driftlog user` or `driftlog acl` changed another cluster than the one in `--brokers`. | `DRIFTLOG_STORE` was set. | Check the users and ACLs of both. A flag now outranks any variable that answers the same question. |
| `acl remove` removed all of a user's ACLs, or `group seek` moved every topic. | `DRIFTLOG_TOPIC` or `DRIFTLOG_TOPICS` was set and empty. | That is now an error, as is an empty `--store` or `--brokers`. |
| A lane's offsets were given out again, and `verify` passed. | That lane's last objects were missing, or all of them, as after a partial restore. | Put them back. A lane that moves now puts an object under `milestones/` each second, by which that is noticed. It counts against the node's budget of puts. |
| A backup's good segment was overwritten by a seal. | The store had lost that segment, and a node tried to take the lane. | Use a copy from before the loss. A takeover can now take one more round trip. |
| A restored cluster served half of a transaction, and `verify` passed. | The bucket was copied while nodes ran. | Copy only a stopped cluster. [Nearly all](../docs/known-issues.md#live-copy) such copies are now refused. A cluster with transactions takes about four more round trips to start from nothing. |
| A producer got the id of another, and failed. | The cluster was restored from a copy, and the other had started since that was made. | Nothing. Producer ids now follow the clock, and have 14 digits. |
| A command with `--store` wrote over a change to the catalog. | The store had lost the last object under `catalog/`. | Check the topics, users and ACLs. Such commands now read the lanes first, and refuse. |
| `driftlog produce` called a stored line not stored, so that resuming stored it twice. | An ack was lost, and the user lost the right to write before the retry. | Such a line is now listed as in doubt. |
| Idempotent Java and librdkafka producers stored events twice, and out of order. | One event reached its delivery timeout, and the client sent others again in a new epoch. | Look for duplicates around such timeouts. The copies now fail with UNKNOWN_SERVER_ERROR, so such a producer reports 8 to 20% more failures. One that repeats events, timestamps and all, can have new batches refused for a few epochs after any failure. Treat that error as a timeout: the event [may be stored](../docs/guarantees.md#after-a-producer-gives-up). |
| An idle producer's retry was stored again. | The store had lost an object under `producers/`, and the original had been deleted. | Nothing. Such a producer now gets timeouts until it is restarted. |
| librdkafka was told that a partition was empty, so Quix Streams skipped its recovery and lost its state. | A node refused the first of the two requests of `get_watermark_offsets`, in a restart or a fault. | Check the state of applications that started then. The call now fails. |
| A seek by time gave too early an offset, and compaction kept deleted values. | A node with more `--memory` had taken a very large compressed batch. | Nothing. Such a batch is now read, [or the seek fails](../docs/known-issues.md#batch-of-a-larger-node). |
| franz-go 1.19 or 1.20 reported commits, and none of their events were committed. | Its `MaxVersions` was below Kafka 4.0. | Check the output of such producers. From 1.19.2 on, a cap of 3.8 or lower now uses the older protocol. |
| Two clusters were one. | Their `--store` differed only after a `#` or `?`. | Their data is under the part before it. |
| An abort succeeded for a transaction that had committed, so an application could send its events twice. | Without KIP-890, a commit's answer was lost and the coordinator changed. | Check for duplicates where an application aborted after a failed commit. **Each AddPartitionsToTxn and AddOffsetsToTxn now takes one write to the store.** With librdkafka, [call `flush` before you abort](../docs/known-issues.md#abort-after-a-lost-add). |
| A librdkafka consumer's group skipped events. | It was closed while it was behind on a transactional topic. | Check such groups' output. A consumer with a group now gets a partition's last marker [only after it has committed](bugs/close-skips.md#the-cost). **If it waits for PARTITION_EOF or `position()`, [have it commit first](../docs/known-issues.md#end-behind-a-commit).** [Some cases](../docs/known-issues.md#close-skips) are left. |
| A group that had read all of a transactional partition was reset, and skipped newer events. | Its commit stood at the last marker, and that was deleted. | Check such groups' output. Retention and DeleteRecords now read a little of a transactional partition before they trim it. |
| kafka-go delivered markers as events, and aborted events under `ReadCommitted`. | It read a transactional topic. | Check its output. Its group's lag now stays at 1 behind a last marker. |
| A transaction committed without one of its batches. | The batch was refused for good, as for its size, and aiokafka, franz-go or KafkaJS committed all the same. | Look for failed sends in such applications' logs. **That commit now fails, so abort after a failed send.** The refusal takes one write to the store, and during the upgrade it waits until the coordinator is a new node. |
| kafka-python committed a transaction without its events for one topic. | Their batches expired undelivered. | Look for failed sends in its logs. That commit now fails with INVALID_TXN_STATE. [Other cases](../docs/known-issues.md#kafka-python-commits-without) are left. |
| kafka-python reported a commit, and none of the transaction's events were committed. | The transaction had timed out, or had a gap in its sequences, and sent another event. | Look for "Bumping producer epoch" in transactional producers' logs. Such a producer now gets a fatal error: make a new one. |
| A group skipped events, since kafka-python committed the offsets of an aborted transaction. | The group had refused them, as in a rebalance. | Check the output of such applications. [One case](../docs/known-issues.md#kafka-python-keeps-offsets) is left. |
| aiokafka committed the events of a transaction that it had aborted. | An ACL had denied that transaction its group. | Check the output of producers that logged that denial. Their next commit now fails with INVALID_TXN_STATE. |
| KafkaJS delivered aborted events under `read_committed`. | One of them had a key of four zero bytes, such as the integer 0. | Check what such consumers have processed. |
| A Sarama group skipped the new events of a transactional topic. | All that it had read had expired or been deleted. | Set `Offsets.Initial` to `OffsetOldest`, for [what is left](../docs/known-issues.md#commit-at-a-deleted-marker). Sarama may now be told of an earliest offset that is a few markers before the start. |
| A producer committed the unfinished transaction of its replacement. | It was left running through a restore. | Nothing. A transactional producer that starts after a change of coordinator now gets a new producer id. |
| Events or offsets were committed with the next transaction. | Without KIP-890, a client gave up on a request and committed all the same. | A transaction must now add what it writes to, as on Kafka. [One case](../docs/known-issues.md#late-after-a-commit) is left. |
| Idempotent KafkaJS stored events with no key twice. | A node failed, or the store was slow, before their ack. | Give events a key or a partition, since [some cases remain](../docs/known-issues.md#kafkajs-unkeyed-duplicates). Such a send now takes more retries, and may fail. |
| franz-go before 1.20.7 could store events twice after a slow store. | It had a `client.id` of its own, and its node died within a second of meeting it and came back. | Use a newer release, since [some cases remain](../docs/known-issues.md#unrecognised-franz-go). Its first connection to each node now waits for a put, 1.5 s at most. |
| KafkaJS stored overlapping sends out of order. | They were in the transaction after an abort. | Nothing. Its one leader now coordinates its transactions, which costs a hop. |

## Fixes that concerned data, before 5b3c11be

| in 7108f58, and in 0.1 if it had the feature | when |
|---|---|
| Two acknowledged events got one offset, and one was lost. | The store's put-if-absent was not atomic, as in SeaweedFS 4.09. |
| The store deleted the log. | A lifecycle rule covered it. `driftlog doctor` now fails on such a rule. |
| An idempotent retry was stored twice, and could bring a deleted key back. | Reads under `producers/` failed, after compaction or retention had removed the original. |
| An exactly-once application processed input twice. | A node failed just after a commit, and the client did not use `require_stable`, as with aiokafka. |
| A reader got deleted events, or one producer's transactions out of order. | A node was new, had served no readers lately or woke from a pause, a partition moved, or transactions followed closely. The stored data was right. |
| `produce` dropped lines before the one that it blamed. | It failed on a line. Check the topic for those lines. |
| `topic trim` emptied a topic, or `group seek` skipped all its events. | The time given was in the future. |
| `acl remove` removed all of a user's ACLs. | It was given an empty `--topic`. |
| A byte order mark became part of a key, a value or a password. | A command's input began with one. Set such a password again. |

| only in 0.1 | when |
|---|---|
| An acknowledged event was never stored. | franz-go or KafkaJS gave up on an event and went on; a producer began its sequences again in one epoch; a leader changed during a `send` of KafkaJS; or a proxy answered 200 in the store's place. |
| Acknowledged events could not be read. | A backlog made a segment of over 1 GiB. Those of up to 2 GiB can now be read. |
| Later events, a later commit or a recreated topic were deleted. | A deletion or a short `retention.ms` took effect late, as after a pause. |
| Events and commits expired early. | The store's `Date` was wrong. |
| Offsets were given out again, and old events deleted. | The store had lost a lane's checkpoints or last segments. |
| An acknowledged commit was lost, or went back. | Its topic had just been recreated, or librdkafka rebalanced on a slow store. |
| Events were stored twice, or out of order. | An idle producer retried, or nodes stopped or joined under KafkaJS or a producer without idempotence. |
| Someone got in who should not have. | A password had been replaced, two certificates had like subjects, or one node lacked the security flags. |

## Fixes of access

- `/metrics` showed the names and lag of topics and groups that an ACL denies its reader.
- `driftlog security set` also replaced the super users if `DRIFTLOG_SUPER_USERS` was set, as in a node's environment. Beside another flag, it now refuses that, and any other variable that would let someone in.
- A deleted user could log in at a node that had lost the store and its peers. Such a node now takes no logins, so give clients more than one bootstrap address. Nor does one whose peers die or restart during an outage, and aiokafka and KafkaJS exit if they start then.
- A connection stayed open after its CA was taken out of `--tls-client-ca`, or its intermediate expired. It is now closed.
- A stranger could tell users whom Kafka's tools had made from unknown ones, by their salts.
- A denial held nobody if the parts that `+` joins were in another order than the certificate's. Such denials now hold.
- A denial was taken, and held nobody, if its subject began with `subject=`, had quotes, or had a keyword such as `jurisdictionC`. The first two are now refused, and the last holds. **Check your denials with `driftlog acl list`.**
  A user whose name has `=` must now exist before it is denied anything.
- `driftlog user set` could replace a password and not print it, most often one's own. It now prints the password whenever that may have been set.
- A certificate file that was cut short or garbled after its first certificate was used. It is now ignored at a renewal, and refused at a start. **Remove any broken block from such files before you upgrade.**
- Every user of the machine could read a `file://` bucket, and the directories of `store --dir` and `dev`. Only their owner now can, so run nodes, commands and backups as that user or as root.
- Wrong passwords that came together, by PLAIN or HTTP, were all checked. The limit on guesses now counts those under way.

## Wrong answers that left stored data whole

- DescribeLogDirs left out partitions that were between owners. It now waits for up to 3.5 s, and then gives an error. A node also gives that error for 6 s after it has started, or a partition has left it.
  After a pause it could list a partition twice. A node now waits a second after a stall, and gives that error to a request from before a pause.
- A Java consumer could skip the first events of a topic that was deleted and made again. Such a topic's leader epochs now begin at a multiple of 10,000.
- Deleting a topic stalled a Java group for five minutes. A classic member's commit for such a topic now gets REBALANCE_IN_PROGRESS.
- Java's `listTransactions` fails for up to 10 s after a killed node is restarted, so that it shows no id twice.
- A commit that one node had held could replace a later one. It now gets COORDINATOR_LOAD_IN_PROGRESS.
- A librdkafka member that lost partitions while it was known to be asking for offsets could move a commit back. That now gets OFFSET_OUT_OF_RANGE, even after a seek.
- franz-go's `GroupTransactSession.End` returned "connection reset by peer" after 25 s of faults.
- Under KIP-890, no commit was answered while the store took over 3 s for each request.
- An orderly stop of a node failed KafkaJS's commit, and left its producer of no use.
- KafkaJS with a `clientId` of its own failed its first commit after any change of coordinator. Now that takes a change [during the transaction](../docs/known-issues.md#kafkajs-commit-fails).
- Sarama 1.38 failed the transaction after an abort. With a `Version` of 2.4 or later, a Sarama before 1.41 is now told of one node for everything, which mends that and limits it to what one node can give.
- An idempotent librdkafka producer could report success with no offset, if it was older than 1.4 or hid its name. Nodes now know it by its traits, and its producer epochs begin at 16384.
- An object that a proxy cut short and gave a new length was taken for damaged. Every get now asks for a range, so a store's access log shows 206 where it showed 200.
- Under LogAppendTime, an old retry was refused as out of order if later batches had older timestamps. A producer that begins its sequences again now waits about a second longer there.
- `group describe` and `status` counted deleted events as lag, and partitions with no commit. They now agree with the metric. Such a partition's lag is a dash, or -1 in JSON.
- Under `read_committed`, ListOffsets for the greatest timestamp found no event while a transaction was open. It may now take a few more gets.
- An answered commit could be described as PrepareCommit after a takeover. DescribeTransactions and ListTransactions now get COORDINATOR_LOAD_IN_PROGRESS until its markers are known.
- A late copy of an AddPartitionsToTxn let a new coordinator report a committed transaction as aborted. The first such request after a move now gets CONCURRENT_TRANSACTIONS, which clients retry.
- Events outlived `retention.ms` after their packs were merged or cleaned, and after downtime, a pause or an outage. They now keep their own age, unless an earlier build has joined them with younger ones: use `driftlog topic trim` for those.
  A quiet lane with over 130 active partitions keeps up to eight times as many packs.
- After the store's clock had jumped ahead and back, nothing expired or was compacted for the length of the jump. What was packed meanwhile is now copied once, with a new time. Compaction still waits behind such packs of an earlier build.
- A topic with `compact,delete` served replaced values for minutes after `max.compaction.lag.ms`.
- A seek by time stopped at a transaction's marker, ahead of events that were too old. Markers now have no timestamp. Those that are already stored still stop a seek, until they expire.
- A batch without the transactional flag was taken inside its producer's open transaction, and outlived the abort. It now gets INVALID_TXN_STATE.
- Under LogAppendTime, the retry of a batch that compaction had removed got another event's time. It now gets none.
- ListGroups, ListTransactions, `group list` and `status` left out groups whose coordinator was down, with no error, and `group describe` denied them. **Listings now fail while any group has no coordinator.** Sarama, and clients that give no name, then lose their connection, since some ignore the error.
  Groups that moved during a listing could be left out too. Java, franz-go from 1.21.7 and librdkafka's ListConsumerGroups from 2.14.2 now get them, and the last also gets the groups of a node that it has not heard of.
  Other clients are refused for 250 ms after a move, and Java's `listTransactions` for 3 s. An older franz-go, which would have a name twice, gets UNKNOWN_SERVER_ERROR then, and for 10 s after a killed node is restarted.
- Under KIP-848, a partition could go to a second member while the first, which had dropped its topic, was still taking it. It now waits for that member, for up to 8 s. [A slower application](../docs/known-issues.md#taken-while-subscribing) is not covered.
- A node that was new, or had served no readers lately, could serve events that DeleteRecords had removed. Its first reader now waits for a look at the store.
  So could nodes that were cut off. **Reads now stop 3 to 10 s into an outage of the store,** where they went on for up to 17 s.
- On a quick store, a replica could call a sound compacted topic damaged. A fetch that meets real damage there now takes one more round trip.
- DriftlogDamagedObject missed damage that only readers met, or that a node's first takeover found.
- A batch of an aborted or fenced transaction was refused, and `read_uncommitted` served it all the same. A partition now asks the coordinator first. That takes a round trip between nodes, and up to half a second during the upgrade.
- At a mistyped prefix, `security show`, `user list` and `acl list` described a cluster that they had just begun. They now say that there is none, and write nothing.
- `driftlog verify` called the empty markers of folders damaged.
- Commands wrote to a store that nodes had found unsafe. They now refuse, as nodes do.

## Stalls and refusals

- A static librdkafka member could be fenced for good after its session had timed out, though no other had its instance id. It now joins again.
- An InitProducerId that arrived after its client had repeated it fenced that producer. One that comes on an older connection is now put off once, with COORDINATOR_LOAD_IN_PROGRESS.
- In an outage, a compacted topic held up the rest of its fetch for 3.5 s. While reads took over 7 s, any one change to the catalog made nodes refuse clients.
- Nodes of 256 MiB with 100,000 partitions passed `--memory` when all started at once. Busy partitions take less too. In a lane of over 1,024 partitions, reads of old events take a little more CPU.
- A node started with topics, users and ACLs that filled its whole `--memory`. It now [refuses to start](../docs/troubleshooting.md#too-little-memory).
- `driftlog acl` and `driftlog user` with `--store` could add more than nodes had room for. They now get POLICY_VIOLATION where the largest running node would.
- Each restart let more group members into a cluster whose room for groups was full, until nodes passed `--memory`. That now ends at about twice the room.
- An event could take 2.4 s to be readable if a lane's successor froze just after its owner. In a cluster of up to eight nodes, all now read a lane that has had no owner for 0.5 s.
- A lane's damaged checkpoint stopped its readers and its takeovers, though the one before was sound. A new owner now reads its predecessor's last checkpoint once more before it deletes an older one.
- Compaction could double the size of a zstd event of over 8 MiB. It may now take up to 32 MiB more for such an event.
- Readers were sent for 3.5 s or more to a node that only clients could not reach, and librdkafka's commits waited out such a cut. On Linux it is now `deserted` within 1.5 s, [unless it has one client or is behind a proxy](../docs/known-issues.md#named-while-cut). For that it sends up to 36 TCP keep-alives a second.
- After `EnsureProduceConnectionIsOpen`, franz-go lost its workarounds, and waited 20 s or more at a frozen node.
- A franz-go consumer that could not reach its zone's node was sent there again on each new connection. One of several partitions can still stall again (`steered-again`).
- An event with a short retention could expire before its retry was acknowledged. After a node fails, a `retention.ms` of under 65 s now [counts as up to 30 s longer](../docs/retention.md). Quiet lanes with such a topic put a pack as often as every 5 s, and list their segments to date one that is 10 s late.
- While only the store's listings hung, a quiet node could refuse appends for part of each second.
- A damaged checkpoint left its lane unavailable after the next takeover. The new owner now starts from the one before.
- An idempotent append that was late when its owner failed was refused before the next owner came. Its 3 s now count from the failure, within the request's own timeout.
- After a slow store, a lane worked off its backlog in small segments. After a takeover, dead packs stayed for minutes in a lane with thousands: its new owner now makes 16 more listings.
- A request that altered or deleted one topic thousands of times ran for up to 30 s. A request that names a resource twice to alter its settings now gets INVALID_REQUEST for it: put all its changes in one entry.
- `consume`, `group seek` and `topic trim` could fail with `@TIME` if a node needed over 3.5 s to seek in all of a topic's partitions.
- A starting Kafka Connect worker exited if one node was cut from the store. Java's `describeConfigs` now asks again, until its own timeout.
- Readers of old events could get nothing at a small node: in a replay of thousands of partitions, or beside consumers that repeated one fetch or had just caught up. Segments that were set aside were read slowly, and past `--memory`.
- Cleaning events of tens of megabytes could take a node past `--memory`. A pass also splits batches that commit 7108f58 had made larger than `max.message.bytes`.
- A pack that was nearly all trimmed stayed in the bucket. With a `min.compaction.lag.ms` of a day or more, passes never paused.
- A move beside thousands of topics with `retention.ms=-1` held up acks for seconds. Past 32 on a lane, small ones now share packs, which are rewritten when one is deleted.
- DeleteRecords was refused with an empty `cleanup.policy`. Behind a proxy that adds `Age`, a machine with a wrong clock could not reach the store.
- A node that filled its container's CPU quota, or its pod's request, could give up its work as `slow`. It now counts as full.
- After root had run `doctor` or another command on a restored `file://` bucket, its nodes could not start.
- When all nodes were short of CPU, one could give up its work as `slow`, and stay out until the shortage ended. A shortage that they share no longer counts, so meanwhile a slow link must be worse to be noticed.
- ListOffsets was refused while lanes merged or changed hands, which could end Quix Streams. It now waits up to 2 s for the move.
- librdkafka could fail `send_offsets_to_transaction` with `_DESTROY_BROKER`, if two nodes lost touch for a moment. A producer now keeps a silent node for 13 s, so it may leave later if most nodes freeze at once.
- A user with thousands of ACLs and a subscription by pattern held up other users' groups. A subscription that repeated a name took memory that was not counted.
- Under KIP-848, a Java consumer with a `SubscriptionPattern` read no new topic once one of its topics had been deleted. A heartbeat that its client had given up on could fence a live member.
- A consumer that fetched by name, or a KIP-848 member that committed by name, could carry its position from a deleted topic into a new one of that name.
- A static classic member that restarted with other topics never read them. Its group now rebalances, and also if a partition was added meanwhile.
- A Java consumer that closed while its coordinator was stopping could stay in its group for 45 s.
- A commit whose metadata was not UTF-8 failed Python clients. They now get U+FFFD for such bytes, as from Kafka, and so do kafka-go and KafkaJS.
- A group whose name was not UTF-8 crashed or failed other clients' listings. They now have `?` for such bytes.
- Java's transactional producers could stay for good at a node that had lost the store and its peers. They now leave after 17 s.
- A KIP-848 group with many patterns held up other groups whenever a topic was made, a member left or its coordinator changed.
- In an outage of the store, answers about groups were kept after their clients had given up, and could take a node past `--memory`.
- A static member that had stopped polling kept its partitions for as long as it asked for its commits.
- Nodes stopped until they were restarted if the `cluster` object was lost, or was put back after a node had started without it.
- `verify` refused a bucket that had been copied to a folder, and a folder's listing failed if a file was deleted meanwhile.
- With a long `--flush-interval`, nodes that were cut from each other fought over lanes. While nodes are out of touch, a lane now makes ten puts a second whatever the interval.
- After all nodes are lost while checkpoints fail, only one node reads each lane back. Consumers also resume sooner after a slow takeover: a held heartbeat or commit may get COORDINATOR_NOT_AVAILABLE after 0.5 s, which clients retry.
- A node that clients cannot reach leaves the maps sooner, and a lane waits up to 10 s before it is handed to a node whose store is slow.
- A small node could pass `--memory` after an outage. Appends now get two thirds of their room until a new owner has packed what it inherited.
- Replays on a throttled store could leave a partition unread for half a minute, and a backlog of expired packs was deleted many times too slowly.
- KafkaJS's commit failed if a partition had no owner for 15 s. It now waits until its `requestTimeout`.
- KafkaJS's `sendOffsets` threw after an abort, or a change of coordinator.
- librdkafka's abort was fatal if its transaction's first request had met a paused node, or named a missing topic.
- A ListOffsets with very many seeks by time went on past its deadline, and held up other users' seeks.
- A long APPEND to a topic's setting held up a node's other changes for minutes, and many changes to long settings took a new node past `--memory`.
- A consumer that uses `assign()` could not commit offsets in a transaction if it had `group.instance.id`, or was librdkafka under KIP-848. Nor could a KIP-848 member once two others had joined since its poll.
  Plain and transactional commits now follow Kafka's rule: any epoch since the member was given the partition is taken, and no earlier one.
- Under KIP-848, partitions could have no reader until the rebalance timeout, if a consumer joined during another's revocation, or a member that seldom polls lost partitions before it had taken them.
- A member id that was offered and never used blocked resets of offsets, the group's deletion and KIP-848 joins, for a session.
- While nodes were cut off from each other, a franz-go consumer could fetch in a tight loop from a node that refused it, and read nothing for seconds. It is now made to ask for Metadata.
