# Bugs

Each says how the bug showed, its cause, its fix, its test and what the fix cost. The letters are from an independent review: L is lost data or a wrong answer,
T transactions, H a hang, S security, M memory, P a promise of time, and C a test that failed by chance.

| | |
|---|---|
| [l1-false-acks](l1-false-acks.md) | L1: franz-go gave a stored batch's sequence to another |
| [l2-used-sequences](l2-used-sequences.md) | L2: a new batch with a used sequence was called a duplicate |
| [l3-acks-without-offsets](l3-acks-without-offsets.md) | L3: a member denied a stored batch, and librdkafka reported offset -1 |
| [l4-retry-after-recompression](l4-retry-after-recompression.md) | L4: a stored batch's retry was refused after `compression.type` changed |
| [l5-answers-in-place-of-the-store](l5-answers-in-place-of-the-store.md) | L5: any HTTP 200 counted as the store's word |
| [l6-frozen-deletion](l6-frozen-deletion.md) | L6: a deletion that waited in a frozen node removed later events |
| [l7-late-changes](l7-late-changes.md) | L7: a deletion or a setting took effect late, with no pause |
| [l8-order-on-a-connection](l8-order-on-a-connection.md) | L8: one connection's requests took effect out of order |
| [l9-kafkajs-one-leader](l9-kafkajs-one-leader.md) | KafkaJS reported success for events that were not stored |
| [l10-past-a-refusal](l10-past-a-refusal.md) | A batch was stored past a refused one of its connection |
| [l11-late-batches](l11-late-batches.md) | A late batch is stored behind a later one |
| [l12-commit-under-a-deleted-topic](l12-commit-under-a-deleted-topic.md) | L12: an acknowledged commit was filed under a deleted topic |
| [l13-revoked-while-asking](l13-revoked-while-asking.md) | L13: librdkafka fetched a partition that it had given up |
| [l14-member-behind](l14-member-behind.md) | L14: a member denied an event over 600 ms after another node had served it |
| [l14-woken-owner](l14-woken-owner.md) | L14: a former owner that woke said that there was nothing more |
| [l14-woken-owners-echo](l14-woken-owners-echo.md) | L14: a former owner that woke vouched for its members' replicas |
| [l15-store-clock](l15-store-clock.md) | L15: a wrong `Date` expired events and commits |
| [l16-lost-checkpoints](l16-lost-checkpoints.md) | L16: a lane that had lost its checkpoints started again at offset 0 |
| [l17-lost-segments](l17-lost-segments.md) | L17: the offsets of lost segments went to other events |
| [l18-emptied-bucket](l18-emptied-bucket.md) | L18: a new cluster took over what the old one's node wrote last |
| [l19-new-epochs](l19-new-epochs.md) | L19: a batch that is sent again in a new epoch is stored twice |
| [node-on-a-copy](node-on-a-copy.md) | A node on a copy of the bucket joined the live cluster |
| [others-keys-deleted](others-keys-deleted.md) | A node deleted a cluster that lay below its prefix |
| [empty-file-for-a-put](empty-file-for-a-put.md) | An empty file that a proxy served for a put counted as stored |
| [small-date-jump](small-date-jump.md) | A `Date` that was under a minute ahead ended things early |
| [lost-cluster-record](lost-cluster-record.md) | Losing the cluster's record, or putting it back, stopped the nodes |
| [folders](folders.md) | Anyone could read a bucket in a folder, a copied one looked unmounted, and listings failed |
| [t3-undated-deadline](t3-undated-deadline.md) | T3: a deadline that was set without the store's time restarted at every takeover |
| [t6-ping-renews-a-connection](t6-ping-renews-a-connection.md) | T6: an ApiVersions request made an abandoned connection look new |
| [h1-large-batch](h1-large-batch.md) | H1: a partition stopped for good at a large batch |
| [h2-missed-assignment](h2-missed-assignment.md) | H2: an assignment that was sent once |
| [h3-librdkafka-offset-fetch](h3-librdkafka-offset-fetch.md) | H3: librdkafka holds partitions and never reads them |
| [h4-room-for-groups](h4-room-for-groups.md) | H4: throw-away groups keep an existing one from resuming |
| [h5-frozen-coordinator](h5-frozen-coordinator.md) | H5: one frozen coordinator idled a librdkafka group |
| [h6-joins-never-meet](h6-joins-never-meet.md) | H6: a classic rebalance never ends while coordinators freeze in turn |
| [h7-older-joins](h7-older-joins.md) | H7: a client with an old JoinGroup gets no generation |
| [h8-steered-for-ever](h8-steered-for-ever.md) | H8: a consumer was steered for ever to a node that no client can reach |
| [h9-throttled-flushes](h9-throttled-flushes.md) | H9: under a throttle appends collapsed, and returning groups fell further behind |
| [h10-many-seeks](h10-many-seeks.md) | H10: a seek by time in thousands of partitions was never answered whole |
| [h10-slow-reader](h10-slow-reader.md) | H10: a large event never reached a slow reader |
| [h11-unreadable-batches](h11-unreadable-batches.md) | H11: batches that only Go could decompress were acknowledged |
| [h12-true-gaps](h12-true-gaps.md) | H12: a true gap in sequences was retriable for ever |
| [h13-endless-searches](h13-endless-searches.md) | H13, H25: a search of the log never ended, and its batches held up all appends |
| [h14-frequent-deletions](h14-frequent-deletions.md) | H14: frequent DeleteRecords stopped a lane |
| [h15-no-packs](h15-no-packs.md) | H15: appends got no answer while no pack could be put |
| [h16-unreadable-objects](h16-unreadable-objects.md) | H16: one unreadable spill turned its producers away |
| [h17-one-node](h17-one-node.md) | H17: librdkafka that met a cluster of one node never learnt of the others |
| [h18-marooned](h18-marooned.md) | H18: a node that had lost the store and its peers kept its clients |
| [h19-half-working](h19-half-working.md) | H19: nodes that half work and say "ready" |
| [h19-owner-without-packs](h19-owner-without-packs.md) | H19: a node that alone was refused packs kept its readers |
| [h20-replaced-nodes](h20-replaced-nodes.md) | H20: some clients never resumed after all nodes were replaced |
| [h21-proxy-clock](h21-proxy-clock.md) | H21: behind a proxy with a fast clock, nodes never found each other |
| [h23-one-client-holds-all-memory](h23-one-client-holds-all-memory.md) | H23: one client held all the memory for requests |
| [h23-slow-clients-give-way](h23-slow-clients-give-way.md) | H23: requests waited for as long as slow clients took |
| [h24-lane-waits-for-group](h24-lane-waits-for-group.md) | H24: a busy group stops its lane's appends |
| [h25-old-readers](h25-old-readers.md) | H25: readers that never advanced stopped all other readers of old events |
| [h26-unseen-revocation](h26-unseen-revocation.md) | H26: a revocation of a partition that the member never heard of |
| [h27-java-outage](h27-java-outage.md) | H27: an outage makes Java throw from poll |
| [h28-static-restart](h28-static-restart.md) | H28: a static member that crashes between cooperative rounds |
| [h29-growth-in-rebalance](h29-growth-in-rebalance.md) | H29: librdkafka never rebalances again after its topic grew during a slow commit (narrowed) |
| [s1-replaced-password](s1-replaced-password.md) | S1: a replaced password still opened the console |
| [s2-stale-policy](s2-stale-policy.md) | S2: a node that was cut off served a deleted user |
| [s3-subjects-and-hosts](s3-subjects-and-hosts.md) | S3: one subject passed for another, and denials were ignored |
| [s4-offline-upgrade](s4-offline-upgrade.md) | S4: an upgrade with no node running left a secured cluster open |
| [s5-strangers](s5-strangers.md) | S5: silent connections to the peer ports broke the cluster up |
| [s6-guessing](s6-guessing.md) | S6: guesses had no brake, and a deleted administrator came back |
| [m1-seeks-and-listings](m1-seeks-and-listings.md) | M1: seeks by time, and listings of many topics, passed `--memory` |
| [m2-groups-memory](m2-groups-memory.md) | M2: groups take a node past its memory, and its successor too |
| [m3-index-roots](m3-index-roots.md) | M3: index roots are not bounded by `--memory` |
| [m4-fetch-sessions](m4-fetch-sessions.md) | M4: fetch sessions that shrank kept their memory |
| [m5-waking-memory](m5-waking-memory.md) | A node that wakes passed `--memory` |
| [p1-late-delivery](p1-late-delivery.md) | P1: live groups get events late after an outage of the store |
| [p2-needless-takeover](p2-needless-takeover.md) | P2: lanes changed hands after the store had been slow for all |
| [p3-three-seeds](p3-three-seeds.md) | P3: three seeds of the simulator |
| [c1-audit-starves-its-reader](c1-audit-starves-its-reader.md) | C1: an audit starved its reader |
| [c2-unvisited-after-a-hang-up](c2-unvisited-after-a-hang-up.md) | C2: a node took its own hang-up for a cut from clients |
| [c3-silent-seed](c3-silent-seed.md) | librdkafka's session, and a silent seed |
| [n3-queued-dials](n3-queued-dials.md) | N3: franz-go with short timeouts waited out a whole cut from clients (open) |
| [n4-transactions-first](n4-transactions-first.md) | N4: a new cluster refused transactions until its first topic was made |
| [n5-stopped-coordinator](n5-stopped-coordinator.md) | N5: a franz-go member gave up its session after one orderly stop |
| [n6-freed-sequence](n6-freed-sequence.md) | N6: franz-go freed a stored batch's sequence, and lost its next transaction |
| [abort-strands-a-batch](abort-strands-a-batch.md) | librdkafka's abort blocks |
| [aiokafka-sequence-gap](aiokafka-sequence-gap.md) | An aiokafka producer never recovered from an outage |
| [c-a-race-in-a-test-of-deputies](c-a-race-in-a-test-of-deputies.md) | A test of held requests raced with the router |
| [c-aiokafka-never-stops](c-aiokafka-never-stops.md) | aiokafka never stops if its coordinator has just died |
| [c-copies-of-producer-tables](c-copies-of-producer-tables.md) | Copies of producer tables took a small node past `--memory` |
| [c-failing-by-chance-counts](c-failing-by-chance-counts.md) | Failing by chance: the counts |
| [c-franz-go-refused-twice](c-franz-go-refused-twice.md) | A franz-go member gave up after one death |
| [c-hand-over-listed-as-lost](c-hand-over-listed-as-lost.md) | A hand-over to a node that had just woken was listed as "owner lost" |
| [c-kafka-go-without-a-leader](c-kafka-go-without-a-leader.md) | kafka-go failed events when a takeover took over 0.7 s |
| [c-kafkajs-commit-at-a-former-owner](c-kafkajs-commit-at-a-former-owner.md) | KafkaJS lost its commit to an owner that had just woken |
| [c-killed-while-asked](c-killed-while-asked.md) | A franz-go member gave up when its coordinator was killed during its OffsetFetch |
| [c-librdkafka-aborts](c-librdkafka-aborts.md) | librdkafka's producer aborts |
| [c-long-join](c-long-join.md) | franz-go gave up a join that had waited for over a session |
| [c-race-detector-crashes](c-race-detector-crashes.md) | The race detector crashed in a test that runs in virtual time |
| [c-rewritten-spill](c-rewritten-spill.md) | Retries timed out because their spill had just been rewritten |
| [c-sarama-not-connected](c-sarama-not-connected.md) | Old Sarama reordered its first events by itself |
| [c-sarama-out-of-retries](c-sarama-out-of-retries.md) | One death used up old Sarama's retries |
| [catalog-on-a-smaller-node](catalog-on-a-smaller-node.md) | A smaller node holds a catalog that it has no room for |
| [cut-coordinator](cut-coordinator.md) | librdkafka stays with a coordinator that only clients cannot reach |
| [dead-member-and-waits](dead-member-and-waits.md) | A dead member's partitions waited for a survivor that was settling |
| [fenced-in-doubt](fenced-in-doubt.md) | The fence left batches unanswered |
| [forgotten-member](forgotten-member.md) | A consumer waits for its own old session |
| [gap-after-an-abort](gap-after-an-abort.md) | librdkafka's sequences after an abort |
| [greedy-group](greedy-group.md) | One group's members keep new groups out |
| [hung-mount](hung-mount.md) | A mount that hangs could use up a node's threads |
| [idle-at-a-stop](idle-at-a-stop.md) | An idle producer sends into a node that is stopping |
| [kafkajs-unkeyed-duplicates](kafkajs-unkeyed-duplicates.md) | KafkaJS stores events with no key twice |
| [late-exit](late-exit.md) | A node took over 2 s to exit while the store was slow |
| [lingering-in-a-stall](lingering-in-a-stall.md) | Lingering repeats and reorders events if the store turns slow just as a node stops |
| [merged-pack-after-trim](merged-pack-after-trim.md) | A merged pack outlived its events |
| [old-clients-and-dead-coordinators](old-clients-and-dead-coordinators.md) | Old clients that give up when their coordinator dies |
| [p-promises-of-time](p-promises-of-time.md) | P1 to P3 and H22: promises of time that are still broken |
| [parts-after-the-raise](parts-after-the-raise.md) | A node of 0.1 that woke after the raise deleted parts of checkpoints |
| [reader-at-frozen](reader-at-frozen.md) | A librdkafka consumer waits for a node that froze in an outage |
| [slow-to-resume](slow-to-resume.md) | Clients that took over 45 s to resume after an outage |
| [stale-watermarks](stale-watermarks.md) | A librdkafka scan never ends |
| [start-on-a-slow-store](start-on-a-slow-store.md) | On a very slow store, a consumer cannot learn where to start |
| [steered-again](steered-again.md) | A consumer is steered again to a node that it cannot reach |
| [stray-keys](stray-keys.md) | A stray key stopped every takeover |
| [suspected](suspected.md) | What was suspected, and not shown |
| [t-transactions-and-compaction](t-transactions-and-compaction.md) | T1 to T8: holes in the designs of transactions and compaction |
| [verify-neighbour](verify-neighbour.md) | `verify` failed a sound cluster beside another |
| [wide-produce](wide-produce.md) | A Produce request of over 32,768 topics and partitions was never answered |
| [unsafe-stores](unsafe-stores.md) | Nodes accepted stores whose put-if-absent is not atomic |
| [lifecycle-rules](lifecycle-rules.md) | Nothing objected to a rule that would expire the log |
| [early-end-txn](early-end-txn.md) | EndTxn was answered before its markers were stored |
| [woken-reads](woken-reads.md) | A node that woke served a deleted key |
| [cleaned-batch-size](cleaned-batch-size.md) | Cleaning made batches that consumers could not read |
| [unknown-releases](unknown-releases.md) | Protections ended at untried releases; clients that hide their names fail on Kafka too |
| [produce-account](produce-account.md) | `produce` dropped lines, and blamed the wrong one |
| [positions-out-of-range](positions-out-of-range.md) | Commands took offsets and times that a partition does not have |
| [status-by-metadata](status-by-metadata.md) | `status` hid lanes that had no owner |
| [lag-of-live-groups](lag-of-live-groups.md) | Abandoned groups hid a live group's lag |
| [zstd-window](zstd-window.md) | zstd was limited by its stated window |
| [group-refusals](group-refusals.md) | LeaveGroup for KIP-848 groups, and a commit's metadata in characters |
| [refused-release-spins](refused-release-spins.md) | A release that the lane refused was repeated without pause |
| [behind-a-heartbeat](behind-a-heartbeat.md) | franz-go reads late while its heartbeats are held |
| [held-for-an-owner](held-for-an-owner.md) | Fetches wait behind lookups that are held for an owner |
| [slow-start-without-deletes](slow-start-without-deletes.md) | A member took 14 s to join again after all nodes were replaced |
| [late-after-a-kill](late-after-a-kill.md) | librdkafka read 4 ms late after a kill |
| [who-may-commit](who-may-commit.md) | Transactions had a rule of their own for who may commit |
| [forgotten-acknowledgement](forgotten-acknowledgement.md) | A KIP-848 group did not settle until its rebalance timeout |
| [guessing-at-once](guessing-at-once.md) | Wrong passwords that came together were all checked |
| [lost-catalog-slot](lost-catalog-slot.md) | A lost slot was taken for the catalog's end |
| [lost-id-block](lost-id-block.md) | A producer id was given out again after the newest claim was lost |
| [flags-and-variables](flags-and-variables.md) | Commands acted on something other than what was named |
| [last-events](last-events.md) | A position of -N counted markers and gaps as events |
| [long-settings](long-settings.md) | Long settings held up the catalog, and took a new node past its memory |
| [reversed-commit](reversed-commit.md) | An abort of a committed transaction succeeded |
| [late-after-commit](late-after-commit.md) | A request that was given up before a commit joined the next transaction |
| [refused-and-stored](refused-and-stored.md) | A transaction's batch was refused for certain, and stored |
| [kafkajs-offsets-after-abort](kafkajs-offsets-after-abort.md) | KafkaJS's `sendOffsets` threw after an abort |
| [deleted-events-at-a-replica](deleted-events-at-a-replica.md) | A replica served events that DeleteRecords had removed |
| [many-cold-readers](many-cold-readers.md) | Every node read a cold lane at once |
| [slow-to-leave-the-maps](slow-to-leave-the-maps.md) | A node that clients could not reach stayed in the maps for over 10 s |
| [storeless-alias](storeless-alias.md) | franz-go stayed at an alias that had lost the store |
| [lane-for-a-slow-newcomer](lane-for-a-slow-newcomer.md) | A lane was handed to a new node whose store was slow |
| [stopped-while-taking](stopped-while-taking.md) | A node that was stopped as it took an empty lane did not hand it on |
| [memory-after-an-outage](memory-after-an-outage.md) | A node of 256 MiB reached 266 after an outage |
| [starved-replays](starved-replays.md) | Replays under a throttle left a partition unread for half a minute |
| [expiry-backlog](expiry-backlog.md) | A backlog of expired packs was deleted many times too slowly |
| [slow-rewrites](slow-rewrites.md) | A backlog of sparse packs outlasted a simulated minute |
| [late-replica-damage](late-replica-damage.md) | A late replica called a sound bucket damaged |
| [damage-alert](damage-alert.md) | DriftlogDamagedObject missed damage |
| [long-flush-fight](long-flush-fight.md) | With a long --flush-interval, nodes that were cut apart fought over lanes |
| [hasty-order](hasty-order.md) | An acknowledged event of librdkafka lay behind a later one |
| [retention-after-merging](retention-after-merging.md) | Merged events outlive a lowered retention |
| [retention-after-cleaning](retention-after-cleaning.md) | Cleaned events outlive a new retention |
| [retention-after-downtime](retention-after-downtime.md) | Downtime starts the retention of unpacked events again |
| [windowed-pass](windowed-pass.md) | Passes are slow on a topic that is compacted and expires too |
| [trimmed-sections](trimmed-sections.md) | A pack that is nearly all trimmed is not rewritten |
| [wide-replay](wide-replay.md) | A replay of thousands of partitions makes no progress |
| [stuck-readers](stuck-readers.md) | Consumers that repeat one old fetch starve the others |
| [caught-up-pins](caught-up-pins.md) | Consumers that have caught up keep their last old batch pinned |
| [set-aside-reads](set-aside-reads.md) | Segments that were set aside are read slowly, and uncharged |
| [topics-kept-for-ever](topics-kept-for-ever.md) | A move is slow beside many topics that are kept for ever |
| [close-skips](close-skips.md) | librdkafka's close() commits past unread events of a transactional topic |
| [kafka-go-reads-aborted](kafka-go-reads-aborted.md) | kafka-go read aborted events under ReadCommitted |
| [commit-at-a-deleted-marker](commit-at-a-deleted-marker.md) | A commit at a deleted marker was out of range (open) |
| [acls-past-the-share](acls-past-the-share.md) | A command with `--store` ignored the catalog's share |
| [equal-nodes-shut-out](equal-nodes-shut-out.md) | Equal nodes admitted more groups than they could hold, and then all stopped |
| [prepare-after-commit](prepare-after-commit.md) | An answered commit was described as PrepareCommit |
| [commits-that-clients-give-up](commits-that-clients-give-up.md) | Commits that clients give up, at a frozen or a dead node (open) |
| [kafkajs-commit-fails](kafkajs-commit-fails.md) | KafkaJS's commit failed if a marker took 15 s |
| [kafkajs-ends-next-transaction](kafkajs-ends-next-transaction.md) | Could a node's repeat of KafkaJS's EndTxn end its next transaction? (no bug) |
| [transactions-on-a-slow-store](transactions-on-a-slow-store.md) | No commit is answered while the store takes over 3 s (narrowed) |
| [slow-owner-in-a-crew](slow-owner-in-a-crew.md) | A node with a slow link kept its lane while it sat in a strained crew |
| [kafkajs-empty-send](kafkajs-empty-send.md) | KafkaJS was told that sends and commits succeeded, and nothing was stored |
| [partial-listings](partial-listings.md) | A part of the groups was listed as all of them |
| [idle-denials](idle-denials.md) | A denial was stored that no certificate could match |
| [own-password](own-password.md) | Setting one's own password could lock one out |
| [half-a-chain](half-a-chain.md) | A certificate file that was cut short was taken up |
| [many-grants](many-grants.md) | ACLs and subscriptions cost more than their size warranted |
| [kept-alive-by-questions](kept-alive-by-questions.md) | A member that had stopped polling was kept alive by its questions |
| [starved-alike](starved-alike.md) | A node stayed out as slow among nodes that were starved alike |
| [lookup-refused-in-a-move](lookup-refused-in-a-move.md) | A living node refused ListOffsets while a partition moved |
| [four-tests-by-chance](four-tests-by-chance.md) | Tests of franz-go, Quix Streams, kcat and an upgrade failed by chance |
| [console-forwards-by-chance](console-forwards-by-chance.md) | A test of the console expected forwarding that nothing ensured |
| [clients-by-chance](clients-by-chance.md) | Tests of clients and applications that could fail by chance |
| [crowd-of-first-commits](crowd-of-first-commits.md) | A test of memory met a refusal that the audit log needs |
| [expired-early](expired-early.md) | The checker did not count a suspension in an event's age |
| [dropped-coordinator](dropped-coordinator.md) | Metadata took a living coordinator away from a librdkafka producer |
| [denied-retry](denied-retry.md) | `driftlog produce` called a stored line not stored |
| [lost-lane](lost-lane.md) | A lane that had lost every object began again at offset 0 |
| [open-by-default](open-by-default.md) | A node without logins listened anywhere, and only warned |
| [endless-seek](endless-seek.md) | Seeks by time went on past their deadline |
| [remade-topic](remade-topic.md) | A Java consumer skips the first events of a topic that is made again |
| [member-at-a-frozen-deputy](member-at-a-frozen-deputy.md) | A Connect worker that waited on a frozen deputy lost its place, and ran no task for five minutes |
| [coordinator-at-a-dead-alias](coordinator-at-a-dead-alias.md) | franz-go dialled its transactions' coordinator at an alias that had died, for minutes |
| [seek-stops-at-a-marker](seek-stops-at-a-marker.md) | A seek by time stopped at a transaction's marker |
| [plain-batch-in-a-transaction](plain-batch-in-a-transaction.md) | A plain batch was taken inside its producer's open transaction |
| [retry-time-after-cleaning](retry-time-after-cleaning.md) | The retry of a cleaned batch got another event's append time |
| [timed-out-and-fenced](timed-out-and-fenced.md) | A producer that aborts after a timeout is fenced for good (open) |
| [old-retry-append-time](old-retry-append-time.md) | An old retry is refused under LogAppendTime (open in part) |
| [empty-watermarks](empty-watermarks.md) | librdkafka was told that a partition was empty |
| [settings-not-asked-again](settings-not-asked-again.md) | One node's short fault ended a starting Kafka Connect worker |
| [reframed-get](reframed-get.md) | Part of an object was taken for the whole (open in part) |
| [short-log-dirs](short-log-dirs.md) | DescribeLogDirs left partitions out |
| [offsets-out-of-retries](offsets-out-of-retries.md) | franz-go ran out of retries for a transaction's offsets |
| [lost-spill](lost-spill.md) | A retry was stored again after its producer's spill was lost |
| [late-retries-and-foreign-ids](late-retries-and-foreign-ids.md) | Retries of deleted batches, and appends under another's producer id (open in part) |
| [kafkajs-overlapping-sends](kafkajs-overlapping-sends.md) | The refusal after an abort reorders KafkaJS's sends, and fails old Sarama's (open) |
| [aiokafka-commits-the-rest](aiokafka-commits-the-rest.md) | aiokafka committed half a transaction |
| [refused-commit-lands](refused-commit-lands.md) | A commit that had made way landed after the next one |
| [java-splits-slowly](java-splits-slowly.md) | A Java producer that splits its batches times out |
| [denied-lag](denied-lag.md) | `/metrics` showed the lag of a topic that its reader was denied |
| [live-copy](live-copy.md) | `verify` passed a copy of a running cluster whose transactions were torn |
| [restored-ids](restored-ids.md) | A restored cluster gave out producer ids and epochs again |
| [lane-lost-for-good](lane-lost-for-good.md) | One damaged object leaves a lane unavailable (open) |
| [full-judged-slow](full-judged-slow.md) | A full node in a container was judged slow |
| [wide-cold-start](wide-cold-start.md) | Small nodes with 99,000 partitions passed `--memory` after a cold start |
| [overload](overload.md) | An overloaded cluster that does not recover, or passes its memory (open) |
| [sudo-folder](sudo-folder.md) | After root had run a command on a restored folder, its nodes never started |
| [cut-never-grows](cut-never-grows.md) | A simulated lane stayed at one batch a segment after an outage |
| [sealed-loss](sealed-loss.md) | A seal was written under the key of a lost segment |
| [habits-of-puts](habits-of-puts.md) | A proxy's bare 200 with an ETag counted as a stored put |
| [recorded-about-buckets](recorded-about-buckets.md) | Four recorded leads about buckets that need no change |
| [newest-committed](newest-committed.md) | The greatest timestamp was not found behind an open transaction |
| [reversed-by-a-late-add](reversed-by-a-late-add.md) | A late Add at a new coordinator let an abort reverse a commit |
| [costly-patterns](costly-patterns.md) | Many patterns held up a shard's other groups |
| [answers-kept-in-an-outage](answers-kept-in-an-outage.md) | Answers that nobody waited for were kept through an outage |
| [ended-ca](ended-ca.md) | An open connection outlived its CA |
| [names-not-text](names-not-text.md) | A name that was not UTF-8 crashed other clients' listings |
| [marooned-coordinator](marooned-coordinator.md) | A node without the store and its peers kept Java's transactional producers |
| [late-init](late-init.md) | A late InitProducerId fenced its own producer |
| [kafka-python-commits-timed-out](kafka-python-commits-timed-out.md) | kafka-python reported the commit of a transaction that had timed out |
| [kafka-python-keeps-offsets](kafka-python-keeps-offsets.md) | kafka-python committed the offsets of an aborted transaction (narrowed) |
| [aiokafka-abort-is-committed](aiokafka-abort-is-committed.md) | aiokafka committed an aborted transaction's events with its next one (narrowed) |
| [kafkajs-key-zero](kafkajs-key-zero.md) | KafkaJS delivered aborted events, from one whose key was zero |
| [held-from-arrival](held-from-arrival.md) | An append that was already late was refused before the new owner came |
| [simulated-backlogs](simulated-backlogs.md) | Two backlogs outlasted the simulator's bounds |
| [needs-taken-for-waived](needs-taken-for-waived.md) | A crash looked like an operator's waiver |
| [refusals-that-feed-each-other](refusals-that-feed-each-other.md) | Refusals of resent events fed each other for hours |
| [decoy-salts](decoy-salts.md) | A stranger could tell which users exist |
| [late-commit-at-deputy](late-commit-at-deputy.md) | A commit that a deputy had held replaced a later one |
| [kafka-python-stops](kafka-python-stops.md) | kafka-python sends nothing after a delivery timeout |
| [old-sarama-idempotent](old-sarama-idempotent.md) | Idempotent Sarama 1.38 fails events when it retries |
| [kafkajs-no-coordinator](kafkajs-no-coordinator.md) | KafkaJS stops if it cannot ask for its coordinator |
| [librdkafka-own-epoch](librdkafka-own-epoch.md) | librdkafka can still deadlock with a leader epoch of its own |
| [future-stamp](future-stamp.md) | A pack that was stamped in the future stopped retention and compaction |
| [date-behind-at-start](date-behind-at-start.md) | A node that started while the store's clock was a little behind stamped packs early |
| [cleaning-large-events](cleaning-large-events.md) | Cleaning large events took a node past its memory |
| [leads-in-retention](leads-in-retention.md) | Endless passes, a dropped error, a refused DeleteRecords, a proxy's `Age`, and oversized batches |
| [survivor-outgrows](survivor-outgrows.md) | A survivor that was compressed very hard outgrows its batch (open) |
| [deleted-topic-stall](deleted-topic-stall.md) | Deleting one topic stalled a Java group for five minutes |
| [leave-refused](leave-refused.md) | A stopping node refuses a member's leave |
| [listed-twice](listed-twice.md) | Java listed each transaction twice after a restart |
| [kafka-python-commits-without](kafka-python-commits-without.md) | kafka-python commits a transaction whose batch has expired (narrowed) |
| [compacted-needs-store](compacted-needs-store.md) | Three waits for a store that is slow or away (open in part) |
| [dating-stall](dating-stall.md) | A late pack waited for a listing while appends waited for it |
| [repeated-resources](repeated-resources.md) | A request that named one topic many times filled the catalog's queue |
| [settings-dropped-by-an-old-node](settings-dropped-by-an-old-node.md) | A node of 7108f58 can drop a topic's newer settings (narrowed) |
| [named-while-cut](named-while-cut.md) | Readers were sent to a node that only clients could not reach |
| [forgotten-after-a-ping](forgotten-after-a-ping.md) | franz-go lost its workarounds by opening a connection early |
| [expired-before-its-ack](expired-before-its-ack.md) | An event expired before its ack was sent |
| [healthy-bootstrap-off](healthy-bootstrap-off.md) | Java leaves a frozen node only with a flag (open) |
| [franz-go-eof-behind-proxy](franz-go-eof-behind-proxy.md) | franz-go fails appends behind a proxy that hides resets (open) |
| [pattern-and-deleted-topic](pattern-and-deleted-topic.md) | Java with a pattern read no new topic after one was deleted |
| [commits-not-text](commits-not-text.md) | A commit's metadata that was not UTF-8 failed Python clients |
| [abandoned-heartbeat](abandoned-heartbeat.md) | An abandoned heartbeat fenced a live KIP-848 member |
| [static-new-topic](static-new-topic.md) | A static member that restarted with one more topic never read it |
| [taken-while-subscribing](taken-while-subscribing.md) | Two members hold a partition after one has changed its subscription (narrowed) |
| [librdkafka-lost-sessions](librdkafka-lost-sessions.md) | librdkafka loses its session at a frozen coordinator (open) |
| [rolling-restart-librdkafka](rolling-restart-librdkafka.md) | A slow hand-over ends a connection with requests in flight (open) |
| [late-reads-on-idle-cores](late-reads-on-idle-cores.md) | An event was late when two owners froze in turn |
| [delayed-commit](delayed-commit.md) | A commit that a cut had held replaced a later one (narrowed) |
| [bench-skip-when-starved](bench-skip-when-starved.md) | A starved run of the bench reported a skip, which its retention of 10 s explains |
| [two-rules-of-lag](two-rules-of-lag.md) | The commands and the metric disagreed about lag |
| [stays-at-old-addresses](stays-at-old-addresses.md) | Consumers in no group stay at the old addresses (open) |
| [remade-topic-skipped](remade-topic-skipped.md) | Most clients skip the first events of a topic that is made again (open) |
| [octal-flags](octal-flags.md) | `topic trim -p 010` deleted the events of partition 8 |
| [repeated-seeks](repeated-seeks.md) | `consume -o @TIME` failed on a healthy node |
| [delivery-excuses-after-failures](delivery-excuses-after-failures.md) | The fault runs excuse too much of a late delivery |
| [slow-or-full](slow-or-full.md) | A slow node keeps its work among full neighbours (open) |
| [stale-documents](stale-documents.md) | Documents said what was no longer true |
| [batch-of-a-larger-node](batch-of-a-larger-node.md) | A small node sought wrongly in a batch that a larger one had taken (narrowed) |
| [sent-back-to-an-alias](sent-back-to-an-alias.md) | A reader was sent round and round to the node that refused it |
| [retention-after-a-grace](retention-after-a-grace.md) | Retention missed its minute after a failure |
| [librdkafka-backs-off](librdkafka-backs-off.md) | librdkafka does not dial a node that is well again (open) |
| [dropped-in-a-short-cut](dropped-in-a-short-cut.md) | A short cut fails librdkafka's queries for watermarks (open) |
| [java-poll-overtaken](java-poll-overtaken.md) | Java's poll throws and skips events as it hears of a new leader (open) |
| [librdkafka-offsets-hang](librdkafka-offsets-hang.md) | librdkafka hung in `send_offsets_to_transaction` |
| [named-while-apart](named-while-apart.md) | A member that has lost its owner stays in the maps (open) |
| [planned-refusals-in-a-row](planned-refusals-in-a-row.md) | The simulator took the refusals behind a justified one for needless |
| [next-batch-committed](next-batch-committed.md) | A commit that was given up took in the next transaction's first batch (narrowed) |
| [capped-franz-go](capped-franz-go.md) | A capped franz-go 1.20.7 committed nothing, and reported success |
| [static-member-fenced](static-member-fenced.md) | A static librdkafka member was fenced though nobody had its instance id |
| [all-racers-get-409](all-racers-get-409.md) | A store that answers 409 to every put of an overlap |
| [audit-of-bulk-requests](audit-of-bulk-requests.md) | A request with 50,000 names held up every change for seconds |
| [chunk-with-the-right-offsets](chunk-with-the-right-offsets.md) | A reader was served a chunk because it had the right offsets |
| [door-remade-topic](door-remade-topic.md) | Behind a door, a consumer skipped the first events of a topic that was made again |
| [import-as-typed](import-as-typed.md) | An import dropped entries of its lists in silence, and stopped for small causes |
| [import-misses-deletions](import-misses-deletions.md) | An import kept what its source had deleted |
| [import-of-a-namesake](import-of-a-namesake.md) | An import appended a new topic's events to the old one's copy |
| [late-batch-behind-doors](late-batch-behind-doors.md) | Behind a door, a split let a late batch be stored behind a later one |
| [oauth-providers-habits](oauth-providers-habits.md) | Keys and tokens that real providers write were refused |
| [open-through-a-door](open-through-a-door.md) | A door exposed an open node that kept to loopback |
| [other-clouds-after-the-join](other-clouds-after-the-join.md) | What Azure and Google lacked after the join |
| [outlives-a-recovery](outlives-a-recovery.md) | A consumer that outlived a recovery skipped new events |
| [quotas-as-typed](quotas-as-typed.md) | Quotas were misread, or refused for a key that asked for nothing |
| [recover-after-the-join](recover-after-the-join.md) | `recover` did not know what the log had learnt |
| [recovered-without-a-pack](recovered-without-a-pack.md) | A recovery reported offsets as kept whose pack was missing |
| [trash-keeps-a-small-node-out](trash-keeps-a-small-node-out.md) | Deleting topics no longer brought a small node back |
| [two-doors-close-skips](two-doors-close-skips.md) | Behind doors, librdkafka's close() skipped events again |
| [undelete-skips-commit](undelete-skips-commit.md) | A consumer that started while its topic was in the trash skipped events |
| [variables-beside-newer-flags](variables-beside-newer-flags.md) | A variable outranked a flag, where the flag was new |
| [end-behind-a-commit](end-behind-a-commit.md) | librdkafka is not told that it has reached the end (open) |
| [foreign-producer-id](foreign-producer-id.md) | One user could end another's producer (a setting prevents it) |
| [follower-after-the-cutover](follower-after-the-cutover.md) | A follower deleted commits and events after the cutover |
| [heartbeat-from-before-a-recovery](heartbeat-from-before-a-recovery.md) | A recovered cluster believed the old one's heartbeats |
| [old-sarama-duplicates](old-sarama-duplicates.md) | Idempotent Sarama 1.38 stores an event twice (open) |
| [idle-after-a-flood](idle-after-a-flood.md) | A node left the maps after a flood had ended |
| [java-rejoins-behind-a-door](java-rejoins-behind-a-door.md) | A Java group rebalanced when its doors were killed |
| [mark-in-the-first-slot](mark-in-the-first-slot.md) | A new cluster could be left with a catalog that no node reads |
| [refused-after-a-reset](refused-after-a-reset.md) | Behind a door, a cut between nodes cost franz-go 8 to 16 s |
| [fallen-into-the-packs](fallen-into-the-packs.md) | Live readers at an overloaded member were over 2 s late |
| [ready-between-silences](ready-between-silences.md) | A node whose large puts failed was ready between silences |
| [aborted-after-the-trim](aborted-after-the-trim.md) | A group was out of range though it had missed only a transaction that was then aborted |
| [acks-into-emptied-bucket](acks-into-emptied-bucket.md) | For a few seconds after its bucket is emptied, a node acknowledges appends that no node can read from the bucket (open) |
| [acl-filters-stall-appends](acl-filters-stall-appends.md) | A request that deletes thousands of ACLs, of tens of thousands, stalls a small node's appends and fetches for many seconds (open) |
| [aiokafka-sees-no-commits](aiokafka-sees-no-commits.md) | aiokafka's admin client is told that a group has no commits, with no error, if it asks while the group's coordinator is being replaced (open) |
| [audit-ignores-from-time](audit-ignores-from-time.md) | `driftlog audit --from @TIME` printed the whole log |
| [audit-log-flood](audit-log-flood.md) | A user who may only read in a group can grow the audit log without bound, by committing an offset to and fro (open) |
| [audit-outage-stalls-appends](audit-outage-stalls-appends.md) | While the store fails requests under `audit/`, large `group seek` commands hold up other clients' appends for seconds (open) |
| [avro-schemas-refused](avro-schemas-refused.md) | Sound Avro values do not decode if their schema has a harmless flaw that registries accept, such as a default of the wrong type (open) |
| [catalog-tail-lost](catalog-tail-lost.md) | If the catalog's last slot and its copy are both lost while no node runs, that change is undone and nothing says so, even if it was a revocation (open) |
| [certificate-passes-max-connections](certificate-passes-max-connections.md) | A user who logs in by certificate can keep more connections than its `max_connections`, if they ask only for ApiVersions (open) |
| [checkpoint-never-loads](checkpoint-never-loads.md) | A node whose link to the store needs over 15 s for a lane's checkpoint never loads it, and the lane has no owner (open) |
| [cleaned-retry-wrong-time](cleaned-retry-wrong-time.md) | In a compacted topic with LogAppendTime, the retry of a batch that has been cleaned away can be acknowledged with a later batch's time (open) |
| [connect-source-never-commits](connect-source-never-commits.md) | An exactly-once Connect source with stock settings commits none of a backlog of large events, and fails as fenced (open) |
| [connect-under-required-idempotence](connect-under-required-idempotence.md) | With the cluster's `require.idempotence=true`, a Connect source stores no offsets, and repeats its events after each restart (open) |
| [console-search-ends-early](console-search-ends-early.md) | The console's search with an "until" can miss an event in its span and say "Found 0", if other events have timestamps far ahead (open) |
| [consume-nanosecond-stamps](consume-nanosecond-stamps.md) | `consume` changed a timestamp that was sent in nanoseconds |
| [delayed-deletion](delayed-deletion.md) | A deletion that the network had held took later events (open) |
| [deleted-served-unheard](deleted-served-unheard.md) | An owner that has lost the store serves deleted events, if a node that it has never heard of takes its lane and deletes them (open) |
| [door-denies-its-own-brokers](door-denies-its-own-brokers.md) | Behind a door, DescribeConfigs fails with "no such broker" for some of the brokers that librdkafka is told of (open) |
| [door-joins-running-cluster](door-joins-running-cluster.md) | A door led its clients to another cluster |
| [door-lists-some-groups](door-lists-some-groups.md) | Behind a door, Sarama lists only some of the groups, with no error, from a node's stop until its next Metadata (open) |
| [door-log-dirs-after-restart](door-log-dirs-after-restart.md) | Behind a door, DescribeLogDirs leaves partitions out or has them twice for a few seconds after a restart of the cluster (open) |
| [exact-subjects-ignored](exact-subjects-ignored.md) | `driftlog upgrade --exact-subjects` changes nothing and exits with 0 if the write version is already the newest |
| [export-never-asks-again](export-never-asks-again.md) | Once a registry has said that it lacks a schema, `export --follow` and `consume` never ask again, and give that schema's later events null fields (open) |
| [export-outgrows-its-memory](export-outgrows-its-memory.md) | `export --columns auto` takes about three times its stated memory on large JSON events (open) |
| [export-outlives-its-credentials](export-outlives-its-credentials.md) | `export --follow` writes no more files if `--every` is longer than its credentials last and a renewal takes over 2 s (open) |
| [export-repeats-moved-files](export-repeats-moved-files.md) | An export wrote a file again that had been moved away (open) |
| [export-rounds-decimals](export-rounds-decimals.md) | An export rounded amounts in silence |
| [export-stuck-at-a-stray-value](export-stuck-at-a-stray-value.md) | One value whose schema id is negative stops its partition's export for good (open) |
| [export-unreadable-by-pyarrow](export-unreadable-by-pyarrow.md) | One string field of over 8 MB makes `export --columns` write a file that PyArrow cannot read (open) |
| [group-names-reach-the-terminal](group-names-reach-the-terminal.md) | `status`, `group list` and `group describe` print the line breaks and terminal escapes in clients' group ids and client ids |
| [held-back-goes-unnamed](held-back-goes-unnamed.md) | The alert for a producer that its `batch.size` holds back misses one whose events have over 8 KB (open) |
| [held-request-meets-new-topic](held-request-meets-new-topic.md) | A setting, a DeleteTopics or a grant that the network has held can take effect on a topic that was made later, or after that grant was deleted (open) |
| [host-acl-through-a-door](host-acl-through-a-door.md) | A denied host got in through a door |
| [idle-java-skips-remade-topic](idle-java-skips-remade-topic.md) | A running Java consumer skips the first events of a topic that is deleted and made again, if it has read no event of that partition since it started (open) |
| [import-agrees-without-proof](import-agrees-without-proof.md) | `import` said that both sides agree when they did not |
| [import-dies-of-added-partitions](import-dies-of-added-partitions.md) | One of two imports died when a topic grew |
| [import-lock-lifts-protection](import-lock-lifts-protection.md) | `import.lock` lifted a topic's protection |
| [import-moves-a-commit-back](import-moves-a-commit-back.md) | A paused import moved commits back |
| [java-cannot-go-on-after-timeout](java-cannot-go-on-after-timeout.md) | A Java producer that commits a transaction which has timed out is told that it is fenced, and can neither abort nor go on (open) |
| [kafkajs-door-move-fails-transaction](kafkajs-door-move-fails-transaction.md) | Behind a door, a node that joins can make KafkaJS's `sendOffsets` fail with a closed connection (open) |
| [lag-seconds-starts-again](lag-seconds-starts-again.md) | A stalled group's lag in seconds falls to 0 and starts again when a transaction ends in its partition (open) |
| [lag-seconds-too-high-after-import](lag-seconds-too-high-after-import.md) | After an import of a transactional topic, a group that has read every event is shown as ever more seconds behind (open) |
| [larger-fetches-time-out](larger-fetches-time-out.md) | A librdkafka consumer that is behind on a thin link is sent more than it asked for, times out, and reads a seventh of what the link carries (open) |
| [late-heartbeats](late-heartbeats.md) | Heartbeats that landed late kept a dead owner in Metadata |
| [links-that-never-came-back](links-that-never-came-back.md) | Links between nodes never came back |
| [list-offsets-minus-1001](list-offsets-minus-1001.md) | librdkafka's admin `list_offsets` gives -1001 as a partition's end, with no error, if a node is killed or frozen while it asks (open) |
| [lost-batch-commits](lost-batch-commits.md) | A transaction committed without a batch whose topic had been deleted |
| [markers-without-epochs](markers-without-epochs.md) | Behind a door, librdkafka skipped the first events of a transactional topic that was made again |
| [merge-encoders-memory](merge-encoders-memory.md) | On a host with many cores, a node passes `--memory` while it merges batches at `compression.zstd.level` 6 or more (open) |
| [merged-search-memory](merged-search-memory.md) | In a topic that merges events which compress very well, a node passes `--memory` when it looks for a producer's earlier batches (open) |
| [metrics-show-denied-topic](metrics-show-denied-topic.md) | `/metrics` gives a user the name and the traffic of a topic on which an ACL denies that user everything |
| [mirror-out-loses-settings](mirror-out-loses-settings.md) | MirrorMaker's copies in Kafka lost their settings |
| [moved-to-a-slow-node](moved-to-a-slow-node.md) | Partitions moved to a node whose store was slow |
| [packs-never-leave](packs-never-leave.md) | After one backlog on a thin link to the store, a node gives up its packs and sends them again for ever, and its acks take seconds (open) |
| [protobuf-map-entries](protobuf-map-entries.md) | A Protobuf map made a refund a charge |
| [quota-lifted-client-sleeps](quota-lifted-client-sleeps.md) | A Java producer that was throttled by a very low quota sends nothing for the whole of that debt, even after the quota is removed (open) |
| [race-out-of-order](race-out-of-order.md) | An unsafe store that took requests out of order passed the race at a node's start |
| [recover-after-lifecycle](recover-after-lifecycle.md) | A lifecycle rule made `recover` keep nothing of a partition |
| [recover-and-its-rivals](recover-and-its-rivals.md) | Two recoveries could both succeed, and a node could acknowledge beside one |
| [recover-forgets](recover-forgets.md) | A recovery forgot producers, exact subjects, partitions' makers and the audit log |
| [recover-resets-a-group-at-a-gap](recover-resets-a-group-at-a-gap.md) | After `recover`, a group that has missed only markers and aborted events can be out of range, and skip events that were kept (open) |
| [recover-takes-another-history](recover-takes-another-history.md) | `recover` took the deleted objects of another history for its own |
| [recover-takes-the-restarted-cluster](recover-takes-the-restarted-cluster.md) | If a node has started on a versioned bucket that was emptied by mistake, `recover` takes that node's new cluster for the one to rebuild (open) |
| [recovered-namesake-epochs](recovered-namesake-epochs.md) | In a recovered cluster, a topic that was made again could get its namesake's leader epochs |
| [resent-after-downtime](resent-after-downtime.md) | After a quiet spell or an outage, a copy was stored and a new event refused |
| [retried-commit-lands-last](retried-commit-lands-last.md) | After a change of coordinator, librdkafka's own retry of an asynchronous commit can replace its later, acknowledged one, so that the group reads events again, or skips them after a seek back (open) |
| [same-password-denies](same-password-denies.md) | Setting a user's password to what it already is makes nodes deny that user's open connections, which ends Java's transactional producers and Kafka Streams (open) |
| [sarama-commit-rewinds-group](sarama-commit-rewinds-group.md) | A group that Sarama's `AddMessageToTxn` has committed for goes back when franz-go resumes it after a change of owner, since Sarama commits leader epoch 0 (open) |
| [sarama-txn-out-of-retries](sarama-txn-out-of-retries.md) | When a node joins, Sarama's transactional producers can run out of their three retries, and must abort (open) |
| [search-shows-events-before-its-span](search-shows-events-before-its-span.md) | A search from a time gives events from before it too, once one event has had a timestamp far ahead (open) |
| [settings-take-all-the-room](settings-take-all-the-room.md) | One user can fill the catalog with its topics' settings, after which nobody can create a topic, add a user or make a denial (open) |
| [sigterm-with-nothing-to-spare](sigterm-with-nothing-to-spare.md) | A stopping node had nothing to spare of its two seconds |
| [site-never-drains](site-never-drains.md) | Producers on a thin link to a small node never drain the backlog of a stop of 45 s, since the node drops their uploads before they end (open) |
| [sound-copies-refused](sound-copies-refused.md) | `recover` and `verify` refused sound buckets, and `verify` miscounted |
| [status-asks-too-much](status-asks-too-much.md) | With thousands of lagging partitions on a small node, `driftlog status` waits for half a minute and prints "-" under BEHIND BY, with no reason (open) |
| [streams-backlog-never-commits](streams-backlog-never-commits.md) | Exactly-once Kafka Streams with the stock `batch.size` commits none of a backlog, since each transaction times out (open) |
| [survivor-inherits-producers](survivor-inherits-producers.md) | A node that takes over many lanes at once loads all their producers before it spills any, and passes `--memory` (open) |
| [throttled-restart-starves](throttled-restart-starves.md) | On a store that allows few requests, a restarted node reads its lane's slots again and again, and the lane has no owner for minutes (open) |
| [token-user-cannot-be-denied](token-user-cannot-be-denied.md) | A user who logs in by token, and whose name has "=", cannot be named in a denial |
| [token-with-empty-audience](token-with-empty-audience.md) | A token with an empty list of audiences and the right `client_id` is refused |
| [trim-in-a-cleaned-gap](trim-in-a-cleaned-gap.md) | A group that stood at a marker which had been cleaned away was reset by a trim |
| [two-holders-at-close](two-holders-at-close.md) | Under KIP-848, a librdkafka member that closes while an assignment waits for its poll holds partitions together with another, and its last commit fails (open) |
| [undelete-by-id](undelete-by-id.md) | An undelete hid a commit, or left franz-go idle |
| [under-min-isr](under-min-isr.md) | `kafka-topics --under-min-isr-partitions` lists every partition of a healthy topic that has `min.insync.replicas=2` (open) |
| [import-then-go-back](import-then-go-back.md) | An import before the raise made an earlier build report damage |
| [lost-batch-commits-across-a-cut](lost-batch-commits-across-a-cut.md) | A transaction can commit without a batch that was refused because its topic had been made again, if the refusing node cannot reach the transaction's coordinator (open) |
| [rebuild-after-a-fork-lacks-a-slot](rebuild-after-a-fork-lacks-a-slot.md) | Once a versioned bucket has been put back to a backup, `recover` leaves out a topic if both copies of the older catalog slot that made it are deleted later (open) |
| [two-seeks-on-a-kept-admin](two-seeks-on-a-kept-admin.md) | Of several seeks that one admin client has in flight, all but the last fail (open) |
