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
| [twins](twins.md) | A late put is sent a second time, since one slow put holds up every ack behind it. |
| [pairs](pairs.md) | While the store has stragglers, a busy lane puts each segment twice at once, and flushes half as often. |
| [ack-spacing](ack-spacing.md) | Acks to a client whose window is full are spread out, which lowers p99 and raises the median. |
| [tuning](tuning.md) | What each tuning mechanism buys, on three stores. Waits are so many round trips of the store as measured. |
| [producers](producers.md) | A gap in sequences gets a retriable error wherever a fault could have caused it. An entry costs under 100 bytes. |
| [remembering-producers](remembering-producers.md) | A partition forgets no producer. Idle ones are spilled to the store, old retries are found in the log, and checkpoints hold only what has changed. |
| [connections](connections.md) | Connections are served from our own epoll, in a round every millisecond. |
| [memory-and-stalled-clients](memory-and-stalled-clients.md) | Stalled clients wait for memory behind each other, and not in front of those that work. |
| [three-packages-at-the-front](three-packages-at-the-front.md) | Sockets, APIs and workarounds for clients are apart. A request that is too large for a node is read as a stream. |
| [forwarding](forwarding.md) | Any node takes any append, and holds it while the lane changes hands. Direct connections were cheaper, until one hot partition met 40,000 of them. |
| [seats-and-maps](seats-and-maps.md) | Each node picks its own seat, and each client is told of about four nodes. A stale map cost more than a hop. |
| [store-client-cpu](store-client-cpu.md) | Bodies go to the store by `writev`, with no copy. |
| [credentials-and-checksums](credentials-and-checksums.md) | Credentials are renewed from half of their life on, by attempts that overlap. Each put has a CRC32C, and an overdue request is logged. |

## Owners

| | what was decided |
|---|---|
| [tail-discovery](tail-discovery.md) | A lane's end is found by listing one checkpoint key, and reading the slots after it side by side. |
| [membership](membership.md) | An owner is gone when no path of links leads to it and its chain has stopped. |
| [health](health.md) | A node that is up and useless judges itself against its neighbours, and gives up its lanes. Only a standby at a lane's end is warm. |
| [slow nodes](slow-nodes.md) | A node whose work is late gives it up, and gets a seat and then a lane back on proof. One that misses its clients first only leaves the maps. |
| [three-hundred-nodes](three-hundred-nodes.md) | Only a few nodes dial or watch a lost one, so that a large cluster does not feed its own storm. |
| [readable](readable.md) | Any node serves a lane's readers from the store while it has no owner, and Metadata is encoded once for all who ask. |
| [stale-lanes](stale-lanes.md) | While a lane's checkpoints fail, a few nodes keep their mirrors of it up, and a new node borrows one. |
| [moves](moves.md) | A partition moves by a release in one chain and an adoption in another, and its data stays. |
| [lanes-by-load](lanes-by-load.md) | There are as few busy lanes as the load allows. They split within seconds, and retire two minutes after the peak. |
| [catalog](catalog.md) | A node keeps nothing of a deleted topic, and starts from a checkpoint of the catalog. |
| [names-and-a-damaged-lane](names-and-a-damaged-lane.md) | Each deletion points at the one before it in its class, so the chain can say whether a name is free. |
| [groups](groups.md) | A group's state changes at once, and each reply waits for the chain. |
| [sessions](sessions.md) | A silent member's deadline is in the chain, so a takeover does not start its session again. |
| [tenants](tenants.md) | A shard holds any state machine that has keys of its own. Groups are the first. |

## Reading, and old data

| | what was decided |
|---|---|
| [copies](copies.md) | A member folds what its owner pushes, and is current from when it sent a ping that came back. In another zone it reads large segments from the store. |
| [relays](relays.md) | Replaced by copies. It still has what each client does with a preferred replica. |
| [packs-and-index](packs-and-index.md) | Segments become packs, and index pages ride inside them, so the index costs no objects. |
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
| [upgrades](upgrades.md) | A write version in the catalog, and in each lane's chain, lets two builds run together. What release 0.1 could decode, and would have got wrong. |

## Checking and measuring

| | what was decided |
|---|---|
| [model-checking](model-checking.md) | Lanes and moves are modelled in Spin, which changed the rule for deleting a topic. |
| [simulator](simulator.md) | The real cores run from a seed, and the judge watches the bucket. |
| [parting-the-lane](parting-the-lane.md) | The protocol is a package that can reach no clock, and the simulator runs the step, the lookups and the relays that a node does. |
| [verifying-a-running-cluster](verifying-a-running-cluster.md) | A missing object is damage only if a state that was read afterwards still leads to it. |
| [checking-histories](checking-histories.md) | Fault runs are judged by a fold over what clients saw, with a tap on the wire. |
| [long-fault-runs](long-fault-runs.md) | What hours of faults, and real partitions and power cuts, found and what was done about it. |
| [release-check](release-check.md) | The promises listed afresh, an hour of faults and a soak: what the checker missed, and what failed. |
| [crews-under-faults](crews-under-faults.md) | The fault run tells owners from members, strikes both, and opens and merges lanes with a tide. What it found. |
| [recent-packs](recent-packs.md) | A pack of the last 5 s is read as live, within a bound. Segments on their way to the store take their room in the tail. |
| [what-clients-assume](what-clients-assume.md) | Topics on first use, LogAppendTime and recompression, and how each client is told that there are no transactions. |
| [a-lifeline](a-lifeline.md) | Replaced by maps. While one node owned every partition, librdkafka read two through another, so that it can be told if the first freezes. |
| [leaving-a-frozen-node](leaving-a-frozen-node.md) | Living nodes give a silent broker a stand-in, under a leader epoch that is raised in the chain. Java is told to bootstrap again. |
| [failing-by-chance](failing-by-chance.md) | How CI could fail on a good commit: librdkafka on a frozen coordinator and the nudges that free it, KafkaJS near its limit, and cold takeovers. |
| [words](words.md) | Each word names one thing, and four that nobody could guess are gone. |
| [reviews](reviews.md) | What independent readers found, and whether each changed fault test is as strict as before. |
| [strict-again](strict-again.md) | Each weakened fault test is restored, or pinned on its client. An untested promise or a missed target fails the run. |
| [the-rig-apart](the-rig-apart.md) | The fault rig is `driftlog-chaos`, and no part of the binary that users run. |
| [suites-under-crews](suites-under-crews.md) | Each fault test with real processes runs on one crew and on a lane a node, and strikes owners and members in turn. |
| [local-store](local-store.md) | The stand-in for S3 keeps bytes outside the heap, so that it is never what a benchmark measures. |
| [keeping-the-bench-out-of-its-figures](keeping-the-bench-out-of-its-figures.md) | The load generator times itself, and says when it was late. |
| [a-run-from-many-machines](a-run-from-many-machines.md) | Acks and reads on different machines are compared by sums over blocks of offsets. What each large run found. |
| [crews-measured](crews-measured.md) | Each bench client has its own map. That showed that producers never heard of a new one, so they are nudged. |
| [linear-scaling](linear-scaling.md) | Capacity at 4 to 64 nodes is measured with small nodes, and every size fills the machine alike. |
| [reconnect-storms](reconnect-storms.md) | A stale hang-up made a reader spin, and load machines ran out of ports. |
| [overload](overload.md) | A node that is short of processor throttles producers, and admits the newest connections first. A flood of bytes still collapses. |
