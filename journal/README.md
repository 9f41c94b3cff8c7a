# The journal

One file for each decision: the problem, the options with their figures, what failed, and why one won.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the result. [Bugs](bugs/README.md) and [reviews](reviews/README.md) have folders of their own, and `patches/` has attempts that failed.
Older entries speak of a release 0.2 that was not made then. They mean commit 7c342519, [the work that was set aside](set-aside.md) for a time.
The work between 5d572859 and release 0.2.0 was joined into one commit, so the commits of that time that entries name are not in the history.

## Appending

| | what was decided |
|---|---|
| [baseline](baseline.md) | Later work is measured against the first commit that did the whole job, tagged `baseline`. |
| [layout](layout.md) | Partitions share lanes, and puts overlap. A chain for each partition was twice as slow for twelve times the money. |
| [flushing](flushing.md) | A quiet lane saves flushes up, and all of a node's puts keep to one budget. |
| [put-price](put-price.md) | The price of a put and the store's latency give the flush interval, so a fast store of one's own gives quick acks. |
| [bounds](bounds.md) | A full draft is cut and waits for the window. Every object has a bound, and a node decodes each head before it puts it. |
| [fewer-wakings](fewer-wakings.md) | One poller wakes more readers only for a large round. Copies of puts cost 1% of the processor, and halved lanes 10%. What the store allows commits and busy stock producers. |
| [rounds](rounds.md) | Busy rounds follow the store's latency and leave in one frame, and peers' sockets wake no monitor. Where a quiet ack's time goes, and why quiet readers are sometimes a get late. More copies of merged flushes filled links, and were taken back. |
| [hot-path](hot-path.md) | Acks are written on all cores, and a commit wakes only its own fetches. What is left of an event's time is system calls and cache misses. |
| [cpu](cpu.md) | Where the CPU goes, what was tried, and the targets that are still missed. |
| [against-01](against-01.md) | p99 and processor against release 0.1, measured side by side: what was found, and what is left. |
| [twins](twins.md) | A late put is sent a second time, since one slow put holds up every ack behind it. |
| [pairs](pairs.md) | While the store has stragglers, a busy lane puts each segment twice at once, and flushes half as often. |
| [copies-of-puts](copies-of-puts.md) | One measured rule says how many copies of a flush are put, and half as many lanes spend the same bill. |
| [throttling-store](throttling-store.md) | A store that throttles is sent only what it takes, the oldest slot first, and its refusals are no silence. |
| [a-store-that-queues](a-store-that-queues.md) | On a store that is slow for owner and member alike, bodies cross zones, and members stop looking for late puts. |
| [wide-maps](wide-maps.md) | A librdkafka producer that its window holds back knows each node under several broker ids. |
| [librdkafka-spins](librdkafka-spins.md) | A wide map has one broker id for each six partitions. With fewer at an id the client's thread spins, and 64 of those starved the application. |
| [held-back](held-back.md) | A producer whose window cannot carry its load is named by a metric, an alert and the console, with one advice. |
| [commits](commits.md) | While a member waits on one commit after another, its lane puts each flush three times, and commits leave at once. |
| [ack-spacing](ack-spacing.md) | Acks to a client whose window is full are spread out, which lowers p99 and raises the median. |
| [tuning](tuning.md) | What each tuning mechanism buys, on three stores. Waits are so many round trips of the store as measured. |
| [producers](producers.md) | A gap in sequences gets a retriable error wherever a fault could have caused it. An entry is a row of a dense slice. |
| [answers-to-appends](answers-to-appends.md) | An error says whether the batch may be stored, a retry must have its original's events, and a gap is true once the client insists. |
| [order-across-routes](order-across-routes.md) | Without idempotence, a new route waits 100 ms for the old one's stragglers, and a fence refuses later ones. Clients that retry only wait, since the fence reordered them. An owner leaves its evidence to the next. |
| [remembering-producers](remembering-producers.md) | A partition forgets no producer. Idle ones are spilled to the store, old retries are found in the log, and checkpoints hold only what has changed. |
| [merged-batches](merged-batches.md) | In a topic that names a codec, a flush's small batches become one compressed batch. Rows behind it keep their producers, so retries are judged as before. This is format 4. |
| [zones](zones.md) | Crews are spread over the zones, doors stay in their own, and appends that cross are compressed. Leading producers to the owner's zone overloaded the members there. |
| [connections](connections.md) | Connections are served from our own epoll, in a round every millisecond. |
| [memory-and-stalled-clients](memory-and-stalled-clients.md) | Stalled clients wait for memory behind each other, and not in front of those that work. |
| [heavy-requests](heavy-requests.md) | What a request causes is weighed first. Heavy ones wait for room, apart from appends and from each other by kind and size. |
| [paying-for-connections](paying-for-connections.md) | Each connection is charged for what it holds now. A full node resets its quietest, and asks for fewer clients in the maps. |
| [three-packages-at-the-front](three-packages-at-the-front.md) | Sockets, APIs and workarounds for clients are apart. A request that is too large for a node is read as a stream. |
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
| [milestones](milestones.md) | An owner records how far its lane has come, apart from the lane, so a lost end is not taken for the end. |
| [one-bucket](one-bucket.md) | Peers show that they use one bucket before they link, so a node on a copy stays apart. |
| [waking](waking.md) | A node that wakes from a pause acts on no request that may be from before, and reads the ACLs before it judges anyone. |
| [health](health.md) | A node that is up and useless judges itself against its neighbours, and gives up its lanes. Only a standby at a lane's end is warm. |
| [fitness](fitness.md) | A late node is ill only if a neighbour could do its work. Missing clients move no lane. It replaces most of the entries before and after it. |
| [slow nodes](slow-nodes.md) | A node whose work is late gives it up, and gets a seat and then a lane back on proof. One that misses its clients first only leaves the maps. |
| [lookouts](lookouts.md) | Three nodes look for a lost one, takeovers come first at a store that throttles, and a crowd starts with fewer floods. |
| [quicker-takeovers](quicker-takeovers.md) | An owner that is lost alone, and was on time, is replaced sooner. One that was behind gets as long as before. |
| [suspicion](suspicion.md) | A peer is overdue after twice its longest recent gap. Its standby then seals, checks and opens, in one trip each. |
| [reserves](reserves.md) | An heir has no clients, and a slower member gets fewer. Two cures of ours fed the trouble: reading from the store when late, and large probes. |
| [second-heirs](second-heirs.md) | A busy lane takes seconds to load, so a member follows it beside the standby, and goes on under the next owner. |
| [warm-takeovers](warm-takeovers.md) | On separate machines a seal took two trips, and one stalled neighbour could hold a takeover up. Why suspicion is no shorter. |
| [three-hundred-nodes](three-hundred-nodes.md) | Only a few nodes dial or watch a lost one, so that a large cluster does not feed its own storm. |
| [readable](readable.md) | Any node serves a lane's readers from the store while it has no owner, and Metadata is encoded once for all who ask. |
| [stale-lanes](stale-lanes.md) | While a lane's checkpoints fail, a few nodes keep their mirrors of it up, and a new node borrows one. |
| [one-cold-reader](one-cold-reader.md) | When no node has followed such a lane, its successor alone reads it back, and the replicas borrow from that. |
| [moves](moves.md) | A partition moves by a release in one chain and an adoption in another, and its data stays. |
| [one-sizing-rule](one-sizing-rule.md) | Lanes and the bill follow the load and the owners' cores, and no longer the number of nodes. |
| [steady-lanes](steady-lanes.md) | Why a steady load merged and split its lanes at full size, and how many lanes the bill allows. Why the slow member was found late. |
| [demand-alone](demand-alone.md) | Strain, a backlog and a stop move no partition. An owner that has got worse, or whose host steals its time, hands its lane over. |
| [lanes-by-load](lanes-by-load.md) | Lanes open early, by load alone, up to a ceiling. A split is one release, and they retire two minutes after the peak. |
| [catalog-copies](catalog-copies.md) | Each slot of the catalog is stored twice, since nothing else shows that the last one was lost. |
| [catalog](catalog.md) | A node keeps nothing of a deleted topic, and starts from a checkpoint of the catalog. |
| [names-and-a-damaged-lane](names-and-a-damaged-lane.md) | Each deletion points at the one before it in its class, so the chain can say whether a name is free. |
| [groups](groups.md) | A group's state changes at once, and each reply waits for the chain. |
| [deputies](deputies.md) | Any node serves any group, by passing its requests to the owner. A request that is a second late takes no effect. |
| [sessions](sessions.md) | A silent member's deadline is in the chain, so a takeover does not start its session again. |
| [tenants](tenants.md) | A shard holds any state machine that has keys of its own. Groups are the first. |

## Doors and clients

| | what was decided |
|---|---|
| [doors](doors.md) | A door's clients know a virtual broker for each lane, and whatever is wrong with their way is mended by ending a connection. |
| [door-relay](door-relay.md) | A door relays with epoll loops and splice, at the roofline. Silence counts against a node only while another answers. |
| [doors-measured](doors-measured.md) | Six stock libraries through a door, under each failure. What the misses were, and which known issues a door ends. |
| [doors-reviewed](doors-reviewed.md) | A door that wakes resets its clients, and a door, not a node, finds out that nodes are cut off together. What else an independent review found. |
| [doors-at-full-size](doors-at-full-size.md) | Kestrel's connections do not fit 48 nodes of 20,000 files, so up to four lanes can share a virtual broker at the producers' doors. |
| [quicker-doors](quicker-doors.md) | A quiet producer is sent away with a reset, which costs franz-go no back-off. A lost node's clients are reset after one missed ping. One thread relays in rounds. |
| [calmer-doors](calmer-doors.md) | Why doors ended connections at full size, and where acks waited: mostly behind other lanes that shared a broker. A move nudges clients, and busy or idle nodes are seldom pinged. |
| [leaving-a-frozen-node](leaving-a-frozen-node.md) | Living nodes give a silent broker an alias, under a leader epoch that is raised in the chain. Java is told to bootstrap again. |
| [one-nudge](one-nudge.md) | One question of each connection replaces five nudges. Only clients whose maps led to a failed node hear of it, at once and each time. |
| [a-lifeline](a-lifeline.md) | Replaced by maps. While one node owned every partition, librdkafka read two through another, so that it can be told if the first freezes. |
| [planned-changes](planned-changes.md) | A stop made librdkafka store events twice, and a move left kafka-go without a leader. Metadata now keeps the broker, and names an interim leader. |
| [crews-measured](crews-measured.md) | Each bench client has its own map. That showed that producers never heard of a new one, so they are nudged. |
| [whom-to-refuse](whom-to-refuse.md) | Only clients that are known to retry safely are ever refused a good batch. |
| [what-clients-assume](what-clients-assume.md) | Topics on first use, LogAppendTime and recompression, and how each client is told that a cluster has no transactions yet. |
| [old-clients](old-clients.md) | Each main client is also tested in the oldest release that people still run. What those showed. |

## Overload

| | what was decided |
|---|---|
| [overload](overload.md) | One window of bytes, at each node's sockets and in each lane, shrinks while appends are late. Packs come first, late segments are cut smaller, and handshakes take turns. |
| [one-queue](one-queue.md) | Appends wait in one queue, and get in only when a processor is spare. One rule sets the throttle time, and one ledger has the memory. |
| [throttle-by-backlog](throttle-by-backlog.md) | The work in the queue sets the throttle time and the pace of flushes. An overrun lane packs nothing ahead of a move. |
| [memory-after-an-outage](memory-after-an-outage.md) | Appends leave a third of the tail for packing what an earlier owner wrote. |
| [reconnect-storms](reconnect-storms.md) | A stale hang-up made a reader spin, and load machines ran out of ports. |

## Transactions

| | what was decided |
|---|---|
| [coordinating-transactions](coordinating-transactions.md) | A commit is one record in a shard, which tells the parts' owners in messages that may be lost. |
| [parts](parts.md) | A transaction's first batch and its enlistment are written at once. Aborts are in packs' heads, and the last few in the state too. |
| [after-an-abort](after-an-abort.md) | No connection from before an abort can be trusted, so nodes close them before they bring a batch that would be refused. |

## Reading, and old data

| | what was decided |
|---|---|
| [copies](copies.md) | A member folds what its owner pushes, and is current from when it sent a ping that came back. In another zone it reads large segments from the store. |
| [late-readers](late-readers.md) | Why live groups got events after 2 s. Seven causes were ours. Most of the rest is a consumer that asks a silent node for Metadata. |
| [one-replica](one-replica.md) | Copies and mirrors became one log a lane, which the feed or else the store advances. Fetch and ListOffsets both come from it. |
| [lenders](lenders.md) | An owner sends each body to one member, which passes it on, or reads it from the store while the owner's link has a queue. Also the small Kestrel. |
| [relays](relays.md) | Replaced by copies. It still has what each client does with a preferred replica. |
| [packs-and-index](packs-and-index.md) | Segments become packs, and index pages ride inside them, so the index costs no objects. |
| [ages](ages.md) | A pack's head keeps its events' ages, late packs are dated by their segments, and only a doubted stamp is ever lowered. |
| [compaction](compaction.md) | A compacted partition has a base before its log. A pass replaces it one pack at a time, oldest first, and it always ends with a record. |
| [hot-partitions](hot-partitions.md) | A stock consumer that is behind gets up to 8 MiB of a partition in a fetch, though it asks for one. |
| [cold-reads](cold-reads.md) | Replays go pack by pack, and neighbouring partitions share a get. |
| [recent-packs](recent-packs.md) | A pack of the last 5 s is read as live, within a bound. Segments on their way to the store take their room in the tail. |
| [replays-under-a-throttle](replays-under-a-throttle.md) | While gets queue, a replay saves its share up for one large get, and a starving partition waits for no fellow. |
| [wide-lanes](wide-lanes.md) | A wide lane's state is small and shared, and a node does without the replicas and standbys' states that it has no room for. |
| [retention-and-collection](retention-and-collection.md) | An object is deleted only when committed state calls it dead, and time is the store's. |
| [lost-segments](lost-segments.md) | A segment that cannot be read is set aside, and its pack points at it. Nothing is given up. |
| [lasting-store-errors](lasting-store-errors.md) | A chore gives up a request that keeps failing, and each chore runs by itself. |
| [store-priorities](store-priorities.md) | The lower classes of request slow down at a 503, and go in volleys. |
| [catching-up-on-a-full-network](catching-up-on-a-full-network.md) | Gets of old data keep to a window of bytes, which shrinks when flushes are late. |
| [pacing-packs](pacing-packs.md) | A pack leaves at twice the rate at which its lane fills. What else held up a busy lane on separate machines. |
| [a-kill-in-a-storm](a-kill-in-a-storm.md) | A new standby waits for a checkpoint, so that a takeover's reads do not starve flushes. |
| [failed-reads](failed-reads.md) | Every read of the store, what its failure proves, and when the log may stand in for a spill. |

## Running it

| | what was decided |
|---|---|
| [security](security.md) | Users and ACLs are catalog records, and a connection caches its verdicts. |
| [securing-a-cluster](securing-a-cluster.md) | What a cluster asks of its nodes is in the catalog, whose order fences an open node that was paused. |
| [audit](audit.md) | The audit log is a chain of its own, written ahead of each change. |
| [oauth](oauth.md) | Nodes check tokens themselves, refuse only what is surely wrong, and renew a session in place. |
| [quotas](quotas.md) | A client over its quota waits, in its own socket if need be. One user may fill a room, and the others still have some. |
| [import](import.md) | An imported batch states its offset, and a topic's setting locks producers out. Gaps need no new format. |
| [export](export.md) | An exporter claims a range of offsets before it writes its files, so any other can finish them. How a search by time ends. |
| [undelete](undelete.md) | A deleted topic stays on its lanes, closed, until the catalog purges it. |
| [console](console.md) | Any node asks the others over their peer ports, and only while someone looks. |
| [lag-in-seconds](lag-in-seconds.md) | A group's wait is read from the stamps that retention counts from, so it needs no event and outlasts any failure. |
| [who-is-connected](who-is-connected.md) | Clients are listed in pages from counters on their connections. A release is refused only events, and reads are audited in summary. |
| [librdkafka-deadlock](librdkafka-deadlock.md) | librdkafka is given positions with no leader epoch, so it never sends the request that can deadlock it. |
| [other-peoples-clients](other-peoples-clients.md) | Every client runs the same tests behind one contract. Slow questions count as heartbeats. |
| [applications](applications.md) | Streams, Flink, Connect and loops count exactly through faults. librdkafka is woken when it waits for a coordinator that it has dropped. |
| [upgrades](upgrades.md) | A write version in the catalog, and in each lane's chain, lets two builds run together. What release 0.1 could decode, and would have got wrong. |
| [clouds](clouds.md) | Azure and Google are spoken to without their storage libraries, a bare 404 proves nothing, and nodes live with one write a second for a key. |
| [habits-of-real-stores](habits-of-real-stores.md) | Dials outlast DNS, listings and deletes go on from what they have done, and every 503 is throttling. |
| [topic-settings](topic-settings.md) | Settings are read as Kafka reads them, and stored so that earlier builds keep them. |
| [leaving-format-1](leaving-format-1.md) | Nodes no longer run at write version 1. A bucket is raised with no node running. |
| [only-from-5d572859](only-from-5d572859.md) | Nodes no longer run beside builds from before 5d572859. What went with those, and why so much stays. |
| [changes-in-0.2](changes-in-0.2.md) | Every change between the two releases, with what each fix cost. |
| [changes-after-5b3c11be](changes-after-5b3c11be.md) | The bugs that were fixed up to 5d572859, with what each fix cost. |
| [changes-after-5d572859](changes-after-5d572859.md) | The same, from there to release 0.2.0. |
| [joining-the-trees](joining-the-trees.md) | The features were brought back by one revert, resolved by feature. What that broke, and what the result measured. |
| [figures-after-failures-and-bytes](figures-after-failures-and-bytes.md) | Every run of e962ba06 and e0d08466 beside 5d572859. Failures cost less, the quiet load is where it was, and most targets are missed. |
| [set-aside](set-aside.md) | Why doors and the other features left the tree for a time, and which of their fixes stayed. |
| [release](release.md) | The version, the archives, and what the fixture of format 3 holds. |
| [recover](recover.md) | A lagging copy becomes a new cluster that shares only packs with the old one. Each partition is cut by itself, and then again for transactions. |

## Structure

| | what was decided |
|---|---|
| [splitting-the-front](splitting-the-front.md) | The Kafka front is `api`, `wire`, `compat` and `steer`, and handlers name no client. |
| [node-only-wires](node-only-wires.md) | `node` went from 4,600 lines to 1,900, and serves no request itself. |
| [admission-apart](admission-apart.md) | The gate, the allowances and the throttle time are a pure package. |
| [one-mesh](one-mesh.md) | The peer protocols share their framing and their connections' lives, and keep their bytes. |
| [parting-the-lane](parting-the-lane.md) | The protocol is a package that can reach no clock, and the simulator runs the step, the lookups and the relays that a node does. |
| [fewer](fewer.md) | Waits that were one idea have one name. Seven mechanisms were tried without, and each bought something. |
| [words](words.md) | Each word names one thing, and four that nobody could guess are gone. |
| [the-rig-apart](the-rig-apart.md) | The fault rig is `driftlog-chaos`, and no part of the binary that users run. |
| [after-the-restructuring](after-the-restructuring.md) | Speed and the independent check, against 7108f58. |

## Checking and measuring

| | what was decided |
|---|---|
| [model-checking](model-checking.md) | Lanes and moves are modelled in Spin, which changed the rule for deleting a topic. |
| [modelling-transactions](modelling-transactions.md) | The nine rules of transactions, and three holes that a Spin model found in them. |
| [simulating-transactions](simulating-transactions.md) | The simulator judges transactions only by what clients could see, and aims at the rules that chance does not reach. |
| [simulator](simulator.md) | The real cores run from a seed, and the judge watches the bucket. |
| [verifying-a-running-cluster](verifying-a-running-cluster.md) | A missing object is damage only if a state that was read afterwards still leads to it. |
| [checking-histories](checking-histories.md) | Fault runs are judged by a fold over what clients saw, with a tap on the wire. |
| [long-fault-runs](long-fault-runs.md) | What hours of faults, and real partitions and power cuts, found and what was done about it. |
| [release-check](release-check.md) | The promises listed afresh, an hour of faults and a soak: what the checker missed, and what failed. The last section is the check of 0.2.0. |
| [check-of-promises](check-of-promises.md) | Every independent check of the promises, with its failed and void runs. |
| [crews-under-faults](crews-under-faults.md) | The fault run tells owners from members, strikes both, and opens and merges lanes with a tide. What it found. |
| [blind-spots](blind-spots.md) | The fault run has producers that follow their maps and that give up, and times what real groups get. Three promises are expected failures. |
| [failing-by-chance](failing-by-chance.md) | How CI could fail on a good commit: librdkafka on a frozen coordinator and the nudges that free it, KafkaJS near its limit, and cold takeovers. |
| [e2e-by-chance](e2e-by-chance.md) | How the tests of real processes could fail on a good commit, and the start in eight that zeroed 450 MB. |
| [units-by-chance](units-by-chance.md) | Unit tests and tests in virtual time that could fail on a good commit, and how often the others were run. |
| [fault-runs-by-chance](fault-runs-by-chance.md) | Why the four fault runs failed with no wrong answer, each promise's margin, and what was mended. |
| [ci](ci.md) | Each timed target has cores of its own, the others use what those leave, and mutants run side by side. A committed seed gates every promise. What does not fit in 8 cores runs apart, on 32. |
| [store-as-witness](store-as-witness.md) | The fault run holds every ack to the store's record of what had landed, and no longer guesses who gave it. |
| [wrong-answers](wrong-answers.md) | A digest that was a CRC, changes for clients that had gone, memory through a deputy, and a login that crashed one. |
| [reviews](reviews.md) | What independent readers found, and whether each changed fault test is as strict as before. |
| [strict-again](strict-again.md) | Each weakened fault test is restored, or pinned on its client. An untested promise or a missed target fails the run. |
| [suites-under-crews](suites-under-crews.md) | Each fault test with real processes runs on one crew and on a lane a node, and strikes owners and members in turn. |
| [local-store](local-store.md) | The imitation of S3 keeps bytes outside the heap, so that it is never what a benchmark measures. |
| [release-figures](release-figures.md) | Every run behind the figures of release 0.2, against two earlier builds and Kafka, and every target with its figure and the cause of each miss. |
| earlier-figures | What the manual had before release 0.2: [performance](earlier-figures/performance.md), [scenarios](earlier-figures/scenarios.md), [scaling](earlier-figures/scaling.md), [catching up](earlier-figures/history.md), [known misses](earlier-figures/guarantees.md) and [direct clients](earlier-figures/failover.md). |
| [against-kafka](against-kafka.md) | Kafka gets the same clients and TLS as we do, and the best of a sweep of its settings. |
| [keeping-the-bench-out-of-its-figures](keeping-the-bench-out-of-its-figures.md) | The load generator times itself, and says when it was late. |
| [finding-failed-appends](finding-failed-appends.md) | A run from many machines finds its old failed appends with an invertible Bloom lookup table, so their blocks are checked too. |
| [a-run-from-many-machines](a-run-from-many-machines.md) | Acks and reads on different machines are compared by sums over blocks of offsets. What each large run found. |
| [kestrel-runs](kestrel-runs.md) | Kestrel with stock clients, at a quarter and in full. A short crew borrows a member at once, and bodies are still fed after the commit. |
| [kestrel-through-doors](kestrel-through-doors.md) | Kestrel through doors, at a quarter of its size and whole, and what those runs changed. |
| [where-the-time-goes](where-the-time-goes.md) | Each part of an ack beside its limit, what the machines did meanwhile, and why the last were last. |
| [kestrel-model](kestrel-model.md) | Kestrel at a hundredth gives each node a network namespace. It collapsed, and an eased model does not. Where it is still not faithful. |
| [what-a-failure-costs](what-a-failure-costs.md) | Late acks under constant failure, by cause. Stock producers pause for no longer than the queue takes. |
| [linear-scaling](linear-scaling.md) | Capacity at 4 to 64 nodes is measured with small nodes, and every size fills the machine alike. |
| [judging-transactions](judging-transactions.md) | The fault rig judges transactions and compaction by scans, apart from its other load. What it found, and how long a commit takes. |
| [seeded-runtime](seeded-runtime.md) | An overlay of Go's runtime makes whole nodes, a door and franz-go repeat from a seed. |
| [virtual-time](virtual-time.md) | Whole nodes and franz-go run under `testing/synctest`. |
| [gaps-in-the-checks](gaps-in-the-checks.md) | One fault run has every feature, a false "nothing more" counts as safety, and a late delivery needs a cause. |
