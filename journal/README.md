# The journal

One file for each decision: the problem, the options with their figures, what failed, and why one won.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the result.

## Appending

| | what was decided |
|---|---|
| [baseline](baseline.md) | Later work is measured against the first commit that did the whole job, tagged `baseline`. |
| [layout](layout.md) | Partitions share lanes, and puts overlap. A chain for each partition was twice as slow for twelve times the money. |
| [flushing](flushing.md) | A quiet lane saves flushes up, and all of a node's puts keep to one budget. |
| [bounds](bounds.md) | A full draft is cut and waits for the window. Every object has a bound, and a node decodes each head before it puts it. |
| [cpu](cpu.md) | Where the CPU goes, what was tried, and the targets that are still missed. |
| [against-01](against-01.md) | p99 and processor against release 0.1, measured side by side: what was found, and what is left. |
| [twins](twins.md) | A late put is sent a second time, since one slow put holds up every ack behind it. |
| [pairs](pairs.md) | While the store has stragglers, a busy lane puts each segment twice at once, and flushes half as often. |
| [wide-maps](wide-maps.md) | A librdkafka producer that its window holds back knows each node under several broker ids. Other such producers are named in the log. |
| [commits](commits.md) | While a member waits on one commit after another, its lane puts each flush three times, and commits leave at once. |
| [ack-spacing](ack-spacing.md) | Acks to a client whose window is full are spread out, which lowers p99 and raises the median. |
| [tuning](tuning.md) | What each tuning mechanism buys, on three stores. Waits are so many round trips of the store as measured. |
| [producers](producers.md) | A gap in sequences gets a retriable error wherever a fault could have caused it. An entry is a row of a dense slice. |
| [answers-to-appends](answers-to-appends.md) | An error says whether the batch may be stored, a retry must have its original's events, and a gap is true once the client insists. |
| [order-across-routes](order-across-routes.md) | Without idempotence, a new route waits 100 ms for the old one's stragglers, and a fence refuses later ones. Clients that retry only wait, since the fence reordered them. An owner leaves its evidence to the next. |
| [remembering-producers](remembering-producers.md) | A partition forgets no producer. Idle ones are spilled to the store, old retries are found in the log, and checkpoints hold only what has changed. |
| [connections](connections.md) | Connections are served from our own epoll, in a round every millisecond. |
| [memory-and-stalled-clients](memory-and-stalled-clients.md) | Stalled clients wait for memory behind each other, and not in front of those that work. |
| [heavy-requests](heavy-requests.md) | What a request causes is weighed first. Heavy ones wait for room, apart from appends and from each other by kind and size. |
| [paying-for-connections](paying-for-connections.md) | Each connection is charged for what it holds now. A full node resets its quietest, and asks for fewer clients in the maps. |
| [three-packages-at-the-front](three-packages-at-the-front.md) | Sockets, APIs and workarounds for clients are apart. A request that is too large for a node is read as a stream. |
| [parts](parts.md) | A transaction's first batch and its enlistment are written at once. Aborts are in packs' heads, and the last few in the state too. |
| [forwarding](forwarding.md) | Any node takes any append, and holds it while the lane changes hands. Direct connections were cheaper, until one hot partition met 40,000 of them. |
| [seats-and-maps](seats-and-maps.md) | Each node picks its own seat, and each client is told of about four nodes. A stale map cost more than a hop. |
| [store-client-cpu](store-client-cpu.md) | Bodies go to the store by `writev`, with no copy. |
| [tls](tls.md) | TLS connections are served by the poller, and many records go in one system call. What the cipher itself costs. |
| [credentials-and-checksums](credentials-and-checksums.md) | Credentials are renewed from half of their life on, by attempts that overlap. Each put has a CRC32C, and an overdue request is logged. |

## Owners

| | what was decided |
|---|---|
| [tail-discovery](tail-discovery.md) | A lane's end is found by listing one checkpoint key, and reading the slots after it side by side. |
| [membership](membership.md) | An owner is gone when no path of links leads to it and its chain has stopped. |
| [dividing-the-cluster](dividing-the-cluster.md) | Links, presence, sockets, heartbeats, the view and roles each have a package. The simulator's traces did not change. |
| [waking](waking.md) | A node that wakes from a pause acts on no request that may be from before, and reads the ACLs before it judges anyone. |
| [health](health.md) | A node that is up and useless judges itself against its neighbours, and gives up its lanes. Only a standby at a lane's end is warm. |
| [fitness](fitness.md) | A late node is ill only if a neighbour could do its work. Missing clients move no lane. It replaces most of the entries before and after it. |
| [slow nodes](slow-nodes.md) | A node whose work is late gives it up, and gets a seat and then a lane back on proof. One that misses its clients first only leaves the maps. |
| [three-hundred-nodes](three-hundred-nodes.md) | Only a few nodes dial or watch a lost one, so that a large cluster does not feed its own storm. |
| [readable](readable.md) | Any node serves a lane's readers from the store while it has no owner, and Metadata is encoded once for all who ask. |
| [stale-lanes](stale-lanes.md) | While a lane's checkpoints fail, a few nodes keep their mirrors of it up, and a new node borrows one. |
| [moves](moves.md) | A partition moves by a release in one chain and an adoption in another, and its data stays. |
| [lanes-by-load](lanes-by-load.md) | Lanes open early, by load alone, up to a ceiling. A split is one release, and they retire two minutes after the peak. |
| [catalog](catalog.md) | A node keeps nothing of a deleted topic, and starts from a checkpoint of the catalog. |
| [names-and-a-damaged-lane](names-and-a-damaged-lane.md) | Each deletion points at the one before it in its class, so the chain can say whether a name is free. |
| [groups](groups.md) | A group's state changes at once, and each reply waits for the chain. |
| [deputies](deputies.md) | Any node serves any group, by passing its requests to the owner. A request that is a second late takes no effect. |
| [sessions](sessions.md) | A silent member's deadline is in the chain, so a takeover does not start its session again. |
| [tenants](tenants.md) | A shard holds any state machine that has keys of its own. Groups are the first. |

## Reading, and old data

| | what was decided |
|---|---|
| [copies](copies.md) | A member folds what its owner pushes, and is current from when it sent a ping that came back. In another zone it reads large segments from the store. |
| [late-readers](late-readers.md) | Why live groups got events after 2 s. Seven causes were ours. Most of the rest is a consumer that asks a silent node for Metadata. |
| [one-replica](one-replica.md) | Copies and mirrors became one log a lane, which the feed or else the store advances. Fetch and ListOffsets both come from it. |
| [relays](relays.md) | Replaced by copies. It still has what each client does with a preferred replica. |
| [packs-and-index](packs-and-index.md) | Segments become packs, and index pages ride inside them, so the index costs no objects. |
| [compaction](compaction.md) | A compacted partition has a base before its log. A pass replaces it one pack at a time, oldest first, and it always ends with a record. |
| [hot-partitions](hot-partitions.md) | A stock consumer that is behind gets up to 8 MiB of a partition in a fetch, though it asks for one. |
| [cold-reads](cold-reads.md) | Replays go pack by pack, and neighbouring partitions share a get. |
| [retention-and-collection](retention-and-collection.md) | An object is deleted only when committed state calls it dead, and time is the store's. |
| [lost-segments](lost-segments.md) | A segment that cannot be read is set aside, and its pack points at it. Nothing is given up. |
| [lasting-store-errors](lasting-store-errors.md) | A chore gives up a request that keeps failing, and each chore runs by itself. |
| [store-priorities](store-priorities.md) | The lower classes of request slow down at a 503, and go in volleys. |
| [catching-up-on-a-full-network](catching-up-on-a-full-network.md) | Gets of old data keep to a window of bytes, which shrinks when flushes are late. |
| [pacing-packs](pacing-packs.md) | A pack leaves at twice the rate at which its lane fills. What else held up a busy lane on separate machines. |
| [a-kill-in-a-storm](a-kill-in-a-storm.md) | A new standby waits for a checkpoint, so that a takeover's reads do not starve flushes. |

## Running it

| | what was decided |
|---|---|
| [security](security.md) | Users and ACLs are catalog records, and a connection caches its verdicts. |
| [securing-a-cluster](securing-a-cluster.md) | What a cluster asks of its nodes is in the catalog, whose order fences an open node that was paused. |
| [console](console.md) | Any node asks the others over their peer ports, and only while someone looks. |
| [librdkafka-deadlock](librdkafka-deadlock.md) | librdkafka is given positions with no leader epoch, so it never sends the request that can deadlock it. |
| [other-peoples-clients](other-peoples-clients.md) | Every client runs the same tests behind one contract. Slow questions count as heartbeats. |
| [applications](applications.md) | Streams, Flink, Connect and loops count exactly through faults. librdkafka is woken when it waits for a coordinator that it has dropped. |
| [upgrades](upgrades.md) | A write version in the catalog, and in each lane's chain, lets two builds run together. What release 0.1 could decode, and would have got wrong. |

## Checking and measuring

| | what was decided |
|---|---|
| [model-checking](model-checking.md) | Lanes and moves are modelled in Spin, which changed the rule for deleting a topic. |
| [after-an-abort](after-an-abort.md) | No connection from before an abort can be trusted, so nodes close them before they bring a batch that would be refused. |
| [coordinating-transactions](coordinating-transactions.md) | A commit is one record in a shard, which tells the parts' owners in messages that may be lost. |
| [modelling-transactions](modelling-transactions.md) | The nine rules of transactions, and three holes that a Spin model found in them. |
| [simulating-transactions](simulating-transactions.md) | The simulator judges transactions only by what clients could see, and aims at the rules that chance does not reach. |
| [simulator](simulator.md) | The real cores run from a seed, and the judge watches the bucket. |
| [parting-the-lane](parting-the-lane.md) | The protocol is a package that can reach no clock, and the simulator runs the step, the lookups and the relays that a node does. |
| [verifying-a-running-cluster](verifying-a-running-cluster.md) | A missing object is damage only if a state that was read afterwards still leads to it. |
| [checking-histories](checking-histories.md) | Fault runs are judged by a fold over what clients saw, with a tap on the wire. |
| [long-fault-runs](long-fault-runs.md) | What hours of faults, and real partitions and power cuts, found and what was done about it. |
| [release-check](release-check.md) | The promises listed afresh, an hour of faults and a soak: what the checker missed, and what failed. |
| [crews-under-faults](crews-under-faults.md) | The fault run tells owners from members, strikes both, and opens and merges lanes with a tide. What it found. |
| [blind-spots](blind-spots.md) | The fault run has producers that follow their maps and that give up, and times what real groups get. Three promises are expected failures. |
| [recent-packs](recent-packs.md) | A pack of the last 5 s is read as live, within a bound. Segments on their way to the store take their room in the tail. |
| [what-clients-assume](what-clients-assume.md) | Topics on first use, LogAppendTime and recompression, and how each client is told that a cluster has no transactions yet. |
| [a-lifeline](a-lifeline.md) | Replaced by maps. While one node owned every partition, librdkafka read two through another, so that it can be told if the first freezes. |
| [leaving-a-frozen-node](leaving-a-frozen-node.md) | Living nodes give a silent broker an alias, under a leader epoch that is raised in the chain. Java is told to bootstrap again. |
| [planned-changes](planned-changes.md) | A stop made librdkafka store events twice, and a move left kafka-go without a leader. Metadata now keeps the broker, and names an interim leader. |
| [one-nudge](one-nudge.md) | One question of each connection replaces five nudges. Only clients whose maps led to a failed node hear of it, at once and each time. |
| [quicker-takeovers](quicker-takeovers.md) | An owner that is lost alone, and was on time, is replaced sooner. One that was behind gets as long as before. |
| [failing-by-chance](failing-by-chance.md) | How CI could fail on a good commit: librdkafka on a frozen coordinator and the nudges that free it, KafkaJS near its limit, and cold takeovers. |
| [ci](ci.md) | Each target has cores of its own, and mutants run side by side. A committed seed gates every promise, and a fresh one gates safety. |
| [fewer](fewer.md) | Waits that were one idea have one name. Seven mechanisms were tried without, and each bought something. |
| [words](words.md) | Each word names one thing, and four that nobody could guess are gone. |
| [store-as-witness](store-as-witness.md) | The fault run holds every ack to the store's record of what had landed, and no longer guesses who gave it. |
| [wrong-answers](wrong-answers.md) | A digest that was a CRC, changes for clients that had gone, memory through a deputy, and a login that crashed one. |
| [reviews](reviews.md) | What independent readers found, and whether each changed fault test is as strict as before. |
| [strict-again](strict-again.md) | Each weakened fault test is restored, or pinned on its client. An untested promise or a missed target fails the run. |
| [the-rig-apart](the-rig-apart.md) | The fault rig is `driftlog-chaos`, and no part of the binary that users run. |
| [suites-under-crews](suites-under-crews.md) | Each fault test with real processes runs on one crew and on a lane a node, and strikes owners and members in turn. |
| [local-store](local-store.md) | The imitation of S3 keeps bytes outside the heap, so that it is never what a benchmark measures. |
| [against-kafka](against-kafka.md) | Kafka gets the same clients and TLS as we do, and the best of a sweep of its settings. |
| [keeping-the-bench-out-of-its-figures](keeping-the-bench-out-of-its-figures.md) | The load generator times itself, and says when it was late. |
| [finding-failed-appends](finding-failed-appends.md) | A run from many machines finds its old failed appends with an invertible Bloom lookup table, so their blocks are checked too. |
| [a-run-from-many-machines](a-run-from-many-machines.md) | Acks and reads on different machines are compared by sums over blocks of offsets. What each large run found. |
| [kestrel-runs](kestrel-runs.md) | Kestrel with stock clients, at a quarter and in full. A short crew borrows a member at once, and bodies are still fed after the commit. |
| [reserves](reserves.md) | An heir has no clients, and a slower member gets fewer. Two cures of ours fed the trouble: reading from the store when late, and large probes. |
| [kestrel-model](kestrel-model.md) | Kestrel at a hundredth gives each node a network namespace. It collapsed, and an eased model does not. Where it is still not faithful. |
| [what-a-failure-costs](what-a-failure-costs.md) | Late acks under constant failure, by cause. Stock producers pause for no longer than the queue takes. |
| [crews-measured](crews-measured.md) | Each bench client has its own map. That showed that producers never heard of a new one, so they are nudged. |
| [whom-to-refuse](whom-to-refuse.md) | Only clients that are known to retry safely are ever refused a good batch. |
| [old-clients](old-clients.md) | Each main client is also tested in the oldest release that people still run. What those showed. |
| [linear-scaling](linear-scaling.md) | Capacity at 4 to 64 nodes is measured with small nodes, and every size fills the machine alike. |
| [reconnect-storms](reconnect-storms.md) | A stale hang-up made a reader spin, and load machines ran out of ports. |
| [overload](overload.md) | One window of bytes, at each node's sockets and in each lane, shrinks while appends are late. Packs come first, late segments are cut smaller, and handshakes take turns. |
| [judging-transactions](judging-transactions.md) | The fault rig judges transactions and compaction by scans, apart from its other load. What it found, and how long a commit takes. |

## Bugs

Each says how the bug showed, its cause, its fix, its test and what the fix cost. The letters are from an independent review: L is lost data or a wrong answer,
T transactions, H a hang, S security, M memory, P a promise of time, and C a test that failed by chance.

| | |
|---|---|
| [bug-l1-false-acks](bugs/l1-false-acks.md) | L1: franz-go gave a stored batch's sequence to another |
| [bug-l2-used-sequences](bugs/l2-used-sequences.md) | L2: a new batch with a used sequence was called a duplicate |
| [bug-l3-acks-without-offsets](bugs/l3-acks-without-offsets.md) | L3: a member denied a stored batch, and librdkafka reported offset -1 |
| [bug-l4-retry-after-recompression](bugs/l4-retry-after-recompression.md) | L4: a stored batch's retry was refused after `compression.type` changed |
| [bug-l5-answers-in-place-of-the-store](bugs/l5-answers-in-place-of-the-store.md) | L5: any HTTP 200 counted as the store's word |
| [bug-l6-frozen-deletion](bugs/l6-frozen-deletion.md) | L6: a deletion that waited in a frozen node removed later events |
| [bug-l7-late-changes](bugs/l7-late-changes.md) | L7: a deletion or a setting took effect late, with no pause |
| [bug-l8-order-on-a-connection](bugs/l8-order-on-a-connection.md) | L8: one connection's requests took effect out of order |
| [bug-l9-kafkajs-one-leader](bugs/l9-kafkajs-one-leader.md) | KafkaJS reported success for events that were not stored |
| [bug-l10-past-a-refusal](bugs/l10-past-a-refusal.md) | A batch was stored past a refused one of its connection |
| [bug-l11-late-batches](bugs/l11-late-batches.md) | A late batch is stored behind a later one |
| [bug-l12-commit-under-a-deleted-topic](bugs/l12-commit-under-a-deleted-topic.md) | L12: an acknowledged commit was filed under a deleted topic |
| [bug-l13-revoked-while-asking](bugs/l13-revoked-while-asking.md) | L13: librdkafka fetched a partition that it had given up |
| [bug-l14-member-behind](bugs/l14-member-behind.md) | L14: a member denied an event over 600 ms after another node had served it |
| [bug-l14-woken-owner](bugs/l14-woken-owner.md) | L14: a former owner that woke said that there was nothing more |
| [bug-l14-woken-owners-echo](bugs/l14-woken-owners-echo.md) | L14: a former owner that woke vouched for its members' replicas |
| [bug-l15-store-clock](bugs/l15-store-clock.md) | L15: a wrong `Date` expired events and commits |
| [bug-l16-lost-checkpoints](bugs/l16-lost-checkpoints.md) | L16: a lane that had lost its checkpoints started again at offset 0 |
| [bug-l17-lost-segments](bugs/l17-lost-segments.md) | L17: the offsets of lost segments went to other events |
| [bug-l18-emptied-bucket](bugs/l18-emptied-bucket.md) | L18: a new cluster took over what the old one's node wrote last |
| [bug-l19-new-epochs](bugs/l19-new-epochs.md) | L19: a batch that is sent again in a new epoch is stored twice |
| [bug-t3-undated-deadline](bugs/t3-undated-deadline.md) | T3: a deadline that was set without the store's time restarted at every takeover |
| [bug-t6-ping-renews-a-connection](bugs/t6-ping-renews-a-connection.md) | T6: an ApiVersions request made an abandoned connection look new |
| [bug-h1-large-batch](bugs/h1-large-batch.md) | H1: a partition stopped for good at a large batch |
| [bug-h2-missed-assignment](bugs/h2-missed-assignment.md) | H2: an assignment that was sent once |
| [bug-h3-librdkafka-offset-fetch](bugs/h3-librdkafka-offset-fetch.md) | H3: librdkafka holds partitions and never reads them |
| [bug-h4-room-for-groups](bugs/h4-room-for-groups.md) | H4: throw-away groups keep an existing one from resuming |
| [bug-h5-frozen-coordinator](bugs/h5-frozen-coordinator.md) | H5: one frozen coordinator idled a librdkafka group |
| [bug-h6-joins-never-meet](bugs/h6-joins-never-meet.md) | H6: a classic rebalance never ends while coordinators freeze in turn |
| [bug-h7-older-joins](bugs/h7-older-joins.md) | H7: a client with an old JoinGroup gets no generation |
| [bug-h8-steered-for-ever](bugs/h8-steered-for-ever.md) | H8: a consumer was steered for ever to a node that no client can reach |
| [bug-h9-throttled-flushes](bugs/h9-throttled-flushes.md) | H9: under a throttle appends collapsed, and returning groups fell further behind |
| [bug-h10-many-seeks](bugs/h10-many-seeks.md) | H10: a seek by time in thousands of partitions was never answered whole |
| [bug-h10-slow-reader](bugs/h10-slow-reader.md) | H10: a large event never reached a slow reader |
| [bug-h11-unreadable-batches](bugs/h11-unreadable-batches.md) | H11: batches that only Go could decompress were acknowledged |
| [bug-h12-true-gaps](bugs/h12-true-gaps.md) | H12: a true gap in sequences was retriable for ever |
| [bug-h13-endless-searches](bugs/h13-endless-searches.md) | H13, H25: a search of the log never ended, and its batches held up all appends |
| [bug-h14-frequent-deletions](bugs/h14-frequent-deletions.md) | H14: frequent DeleteRecords stopped a lane |
| [bug-h15-no-packs](bugs/h15-no-packs.md) | H15: appends got no answer while no pack could be put |
| [bug-h16-unreadable-objects](bugs/h16-unreadable-objects.md) | H16: one unreadable spill turned its producers away |
| [bug-h17-one-node](bugs/h17-one-node.md) | H17: librdkafka that met a cluster of one node never learnt of the others |
| [bug-h18-marooned](bugs/h18-marooned.md) | H18: a node that had lost the store and its peers kept its clients |
| [bug-h19-half-working](bugs/h19-half-working.md) | H19: nodes that half work and say "ready" |
| [bug-h19-owner-without-packs](bugs/h19-owner-without-packs.md) | H19: a node that alone was refused packs kept its readers |
| [bug-h20-replaced-nodes](bugs/h20-replaced-nodes.md) | H20: some clients never resumed after all nodes were replaced |
| [bug-h21-proxy-clock](bugs/h21-proxy-clock.md) | H21: behind a proxy with a fast clock, nodes never found each other |
| [bug-h23-one-client-holds-all-memory](bugs/h23-one-client-holds-all-memory.md) | H23: one client held all the memory for requests |
| [bug-h23-slow-clients-give-way](bugs/h23-slow-clients-give-way.md) | H23: requests waited for as long as slow clients took |
| [bug-h24-lane-waits-for-group](bugs/h24-lane-waits-for-group.md) | H24: a busy group stops its lane's appends |
| [bug-h25-old-readers](bugs/h25-old-readers.md) | H25: readers that never advanced stopped all other readers of old events |
| [bug-h26-unseen-revocation](bugs/h26-unseen-revocation.md) | H26: a revocation of a partition that the member never heard of |
| [bug-h27-java-outage](bugs/h27-java-outage.md) | H27: an outage makes Java throw from poll |
| [bug-h28-static-restart](bugs/h28-static-restart.md) | H28: a static member that crashes between cooperative rounds |
| [bug-h29-growth-in-rebalance](bugs/h29-growth-in-rebalance.md) | H29: librdkafka never rebalances again after its topic grew during a slow commit (narrowed) |
| [bug-s1-replaced-password](bugs/s1-replaced-password.md) | S1: a replaced password still opened the console |
| [bug-s2-stale-policy](bugs/s2-stale-policy.md) | S2: a node that was cut off served a deleted user |
| [bug-s3-subjects-and-hosts](bugs/s3-subjects-and-hosts.md) | S3: one subject passed for another, and denials were ignored |
| [bug-s4-offline-upgrade](bugs/s4-offline-upgrade.md) | S4: an upgrade with no node running left a secured cluster open |
| [bug-s5-strangers](bugs/s5-strangers.md) | S5: silent connections to the peer ports broke the cluster up |
| [bug-s6-guessing](bugs/s6-guessing.md) | S6: guesses had no brake, and a deleted administrator came back |
| [bug-m1-seeks-and-listings](bugs/m1-seeks-and-listings.md) | M1: seeks by time, and listings of many topics, passed `--memory` |
| [bug-m2-groups-memory](bugs/m2-groups-memory.md) | M2: groups take a node past its memory, and its successor too |
| [bug-m3-index-roots](bugs/m3-index-roots.md) | M3: index roots are not bounded by `--memory` |
| [bug-m4-fetch-sessions](bugs/m4-fetch-sessions.md) | M4: fetch sessions that shrank kept their memory |
| [bug-m5-waking-memory](bugs/m5-waking-memory.md) | A node that wakes passed `--memory` |
| [bug-p1-late-delivery](bugs/p1-late-delivery.md) | P1: live groups get events late after an outage of the store |
| [bug-p2-needless-takeover](bugs/p2-needless-takeover.md) | P2: lanes changed hands after the store had been slow for all |
| [bug-p3-three-seeds](bugs/p3-three-seeds.md) | P3: three seeds of the simulator |
| [bug-c1-audit-starves-its-reader](bugs/c1-audit-starves-its-reader.md) | C1: an audit starved its reader |
| [bug-c2-unvisited-after-a-hang-up](bugs/c2-unvisited-after-a-hang-up.md) | C2: a node took its own hang-up for a cut from clients |
| [bug-c3-silent-seed](bugs/c3-silent-seed.md) | librdkafka's session, and a silent seed |
| [bug-n3-queued-dials](bugs/n3-queued-dials.md) | N3: franz-go with short timeouts waited out a whole cut from clients (open) |
| [bug-n4-transactions-first](bugs/n4-transactions-first.md) | N4: a new cluster refused transactions until its first topic was made |
| [bug-n5-stopped-coordinator](bugs/n5-stopped-coordinator.md) | N5: a franz-go member gave up its session after one orderly stop |
| [bug-n6-freed-sequence](bugs/n6-freed-sequence.md) | N6: franz-go freed a stored batch's sequence, and lost its next transaction |
| [bug-abort-strands-a-batch](bugs/abort-strands-a-batch.md) | librdkafka's abort blocks |
| [bug-aiokafka-sequence-gap](bugs/aiokafka-sequence-gap.md) | An aiokafka producer never recovered from an outage |
| [bug-c-a-race-in-a-test-of-deputies](bugs/c-a-race-in-a-test-of-deputies.md) | A test of held requests raced with the router |
| [bug-c-aiokafka-never-stops](bugs/c-aiokafka-never-stops.md) | aiokafka never stops if its coordinator has just died |
| [bug-c-copies-of-producer-tables](bugs/c-copies-of-producer-tables.md) | Copies of producer tables took a small node past `--memory` |
| [bug-c-failing-by-chance-counts](bugs/c-failing-by-chance-counts.md) | Failing by chance: the counts |
| [bug-c-franz-go-refused-twice](bugs/c-franz-go-refused-twice.md) | A franz-go member gave up after one death |
| [bug-c-hand-over-listed-as-lost](bugs/c-hand-over-listed-as-lost.md) | A hand-over to a node that had just woken was listed as "owner lost" |
| [bug-c-kafka-go-without-a-leader](bugs/c-kafka-go-without-a-leader.md) | kafka-go failed events when a takeover took over 0.7 s |
| [bug-c-kafkajs-commit-at-a-former-owner](bugs/c-kafkajs-commit-at-a-former-owner.md) | KafkaJS lost its commit to an owner that had just woken |
| [bug-c-killed-while-asked](bugs/c-killed-while-asked.md) | A franz-go member gave up when its coordinator was killed during its OffsetFetch |
| [bug-c-librdkafka-aborts](bugs/c-librdkafka-aborts.md) | librdkafka's producer aborts |
| [bug-c-long-join](bugs/c-long-join.md) | franz-go gave up a join that had waited for over a session |
| [bug-c-race-detector-crashes](bugs/c-race-detector-crashes.md) | The race detector crashed in a test that runs in virtual time |
| [bug-c-rewritten-spill](bugs/c-rewritten-spill.md) | Retries timed out because their spill had just been rewritten |
| [bug-c-sarama-out-of-retries](bugs/c-sarama-out-of-retries.md) | One death used up old Sarama's retries |
| [bug-catalog-on-a-smaller-node](bugs/catalog-on-a-smaller-node.md) | A smaller node holds a catalog that it has no room for |
| [bug-cut-coordinator](bugs/cut-coordinator.md) | librdkafka stays with a coordinator that only clients cannot reach |
| [bug-dead-member-and-waits](bugs/dead-member-and-waits.md) | A dead member's partitions waited for a survivor that was settling |
| [bug-fenced-in-doubt](bugs/fenced-in-doubt.md) | The fence left batches unanswered |
| [bug-forgotten-member](bugs/forgotten-member.md) | A consumer waits for its own old session |
| [bug-gap-after-an-abort](bugs/gap-after-an-abort.md) | librdkafka's sequences after an abort |
| [bug-greedy-group](bugs/greedy-group.md) | One group's members keep new groups out |
| [bug-hung-mount](bugs/hung-mount.md) | A mount that hangs could use up a node's threads |
| [bug-idle-at-a-stop](bugs/idle-at-a-stop.md) | An idle producer sends into a node that is stopping |
| [bug-kafkajs-unkeyed-duplicates](bugs/kafkajs-unkeyed-duplicates.md) | KafkaJS stores events with no key twice |
| [bug-late-exit](bugs/late-exit.md) | A node took over 2 s to exit while the store was slow |
| [bug-lingering-in-a-stall](bugs/lingering-in-a-stall.md) | Lingering repeats and reorders events if the store turns slow just as a node stops |
| [bug-merged-pack-after-trim](bugs/merged-pack-after-trim.md) | A merged pack outlived its events |
| [bug-old-clients-and-dead-coordinators](bugs/old-clients-and-dead-coordinators.md) | Old clients that give up when their coordinator dies |
| [bug-p-promises-of-time](bugs/p-promises-of-time.md) | P1 to P3 and H22: promises of time that are still broken |
| [bug-parts-after-the-raise](bugs/parts-after-the-raise.md) | A node of 0.1 that woke after the raise deleted parts of checkpoints |
| [bug-reader-at-frozen](bugs/reader-at-frozen.md) | A librdkafka consumer waits for a node that froze in an outage |
| [bug-slow-to-resume](bugs/slow-to-resume.md) | Clients that took over 45 s to resume after an outage |
| [bug-stale-watermarks](bugs/stale-watermarks.md) | A librdkafka scan never ends |
| [bug-start-on-a-slow-store](bugs/start-on-a-slow-store.md) | On a very slow store, a consumer cannot learn where to start |
| [bug-steered-again](bugs/steered-again.md) | A consumer is steered again to a node that it cannot reach |
| [bug-stray-keys](bugs/stray-keys.md) | A stray key stopped every takeover |
| [bug-suspected](bugs/suspected.md) | What was suspected, and not shown |
| [bug-t-transactions-and-compaction](bugs/t-transactions-and-compaction.md) | T1 to T8: holes in the designs of transactions and compaction |
| [bug-verify-neighbour](bugs/verify-neighbour.md) | `verify` failed a sound cluster beside another |
| [bug-wide-produce](bugs/wide-produce.md) | A Produce request of over 32,768 topics and partitions was never answered |

## Checks and reviews of those fixes

| | |
|---|---|
| [check-of-promises](check-of-promises.md) | Checking the promises |
| [review-franz-go](reviews/franz-go.md) | An independent review of the fixes for N5 and N6 |
| [review-of-aiokafka-and-transactions](reviews/aiokafka-and-transactions.md) | A review of two fixes for clients |
| [review-of-answers](reviews/answers.md) | An independent review of the answers to appends |
| [review-of-chance-failures](reviews/chance-failures.md) | An independent review of the fixes for failures by chance, and of five late fixes |
| [review-of-clocks-and-lost-segments](reviews/clocks-and-lost-segments.md) | An independent review of the fixes for lost segments, clocks, emptied buckets, hung mounts and the raise |
| [review-of-closing-idle-connections](reviews/closing-idle-connections.md) | An independent review of closing idle connections at a stop |
| [review-of-damage](reviews/damage.md) | An independent review of the fixes for a damaged store |
| [review-of-dates-and-members](reviews/dates-and-members.md) | An independent review of the fixes for late requests, late members and logins in doubt |
| [review-of-expected-failures](reviews/expected-failures.md) | An independent review of new expected failures, mutants and two late fixes |
| [review-of-franz-gos-epoch](reviews/franz-gos-epoch.md) | Review of the epoch by which old franz-go is known |
| [review-of-greeters](reviews/greeters.md) | An independent review of the greeters in the store |
| [review-of-groups](reviews/groups.md) | An independent review of the fixes to groups |
| [review-of-holding](reviews/holding.md) | An independent review of holding batches until the hand-over |
| [review-of-idle-checks](reviews/idle-checks.md) | An independent review of an idle lane's checks, and of KafkaJS's replies |
| [review-of-kafka-pythons-pause](reviews/kafka-pythons-pause.md) | An independent review of kafka-python's pause, and of the proofs about late batches |
| [review-of-killed-while-asked](reviews/killed-while-asked.md) | An independent review of killed-while-asked |
| [review-of-last-mends](reviews/last-mends.md) | An independent review of the last mends, and of the documents |
| [review-of-late-changes](reviews/late-changes.md) | An independent review of late changes |
| [review-of-late-questions-and-stops](reviews/late-questions-and-stops.md) | An independent review of two small fixes |
| [review-of-late-retries-and-stand-ins](reviews/late-retries-and-stand-ins.md) | A review of librdkafka's late retries, aborts and stand-ins |
| [review-of-leaving-nodes](reviews/leaving-nodes.md) | An independent review: refused packs, a marooned majority, idle nodes and slow spells |
| [review-of-librdkafka-waits](reviews/librdkafka-waits.md) | Review: the longer waits for librdkafka members |
| [review-of-lingering](reviews/lingering.md) | An independent review of lingering, ties and the end that comes apart |
| [review-of-lone-acks](reviews/lone-acks.md) | An independent review of librdkafka's lone acks |
| [review-of-long-outages](reviews/long-outages.md) | An independent review: resuming after an outage, and the quota for refused packs |
| [review-of-marked-slots](reviews/marked-slots.md) | An independent review of the keys that earlier builds pass over, and of aiokafka's stop |
| [review-of-marks](reviews/marks.md) | An independent review of marked keys |
| [review-of-merged-packs](reviews/merged-packs.md) | Review: a merged pack that is deleted at once |
| [review-of-new-epochs](reviews/new-epochs.md) | An independent review of the new epoch after librdkafka's abort |
| [review-of-old-franz-go-and-settling](reviews/old-franz-go-and-settling.md) | An independent review of old franz-go's traits, librdkafka's late retry, and the stored wait |
| [review-of-one-leader-before-the-raise](reviews/one-leader-before-the-raise.md) | A review of KafkaJS's one leader before the raise |
| [review-of-ordering](reviews/ordering.md) | An independent review of the fixes for L6 to L8 and L12 to L14 |
| [review-of-plain](reviews/plain.md) | An independent review of the fixes for producers without idempotence |
| [review-of-producer-table-copies](reviews/producer-table-copies.md) | An independent review of the fix for copies of producer tables |
| [review-of-race-flags](reviews/race-flags.md) | An independent review of `scripts/race-flags`, and of two suspicions |
| [review-of-refused-twice](reviews/refused-twice.md) | An independent review of `refused-twice`, and of the answer for a deleted topic |
| [review-of-reviewers-mends](reviews/reviewers-mends.md) | An independent review of changes that nobody had tried to break |
| [review-of-rewritten-spills](reviews/rewritten-spills.md) | An independent review of rewritten spills, and of three changes to tests |
| [review-of-roots-and-room](reviews/roots-and-room.md) | An independent review of the fixes for memory |
| [review-of-runs-and-wide-requests](reviews/runs-and-wide-requests.md) | An independent review of three fixes for producers |
| [review-of-security](reviews/security.md) | An independent review of the fixes for S1 to S6, H1, H8, H9, H10 and H25 |
| [review-of-shared-budgets](reviews/shared-budgets.md) | An independent review of the fixes to shared budgets |
| [review-of-small-nodes](reviews/small-nodes.md) | An independent review of nodes that yield for lack of room, and of merges that are left out |
| [review-of-stalls-and-laneless-nodes](reviews/stalls-and-laneless-nodes.md) | A review of an owner's doubt after a stall, and of larger nodes with no lane |
| [review-of-stand-ins](reviews/stand-ins.md) | A review of the three stand-ins |
| [review-of-stored-joins](reviews/stored-joins.md) | An independent review of stored joins and claims (H6, H26, H29, H3) |
| [review-of-stranded-clients](reviews/stranded-clients.md) | An independent review of the fixes for stranded clients |
| [review-of-the-replicas-clock](reviews/the-replicas-clock.md) | A review of the replicas' clock |
| [review-of-the-round-s-last-changes](reviews/the-round-s-last-changes.md) | An independent review of the round's last changes |
| [review-of-woken-feeds-and-small-nodes](reviews/woken-feeds-and-small-nodes.md) | Review of a woken owner's feed, and of nodes that are too small |
| [review-plain](reviews/plain-first.md) | An independent review of the fixes for producers without idempotence |
| [review-second-round](reviews/second-round.md) | An independent review of what the other reviews changed |
| [review-slow-clients](reviews/slow-clients.md) | An independent review of hanging up on slow clients |
