# What the reference pages reported before release 0.2

The manual now states only the promises. These are the measurements that stood beside them.

## Known misses

These open bugs are **expected failures** of the fault run, and are on [the list](../../test/known/bugs). It judges their promises in full and prints its figures, but exactly these symptoms fail it only with `--strict`.

| the line in the report | what has been seen |
|---|---|
| readable within 2 s | If a node is slow, or only clients cannot reach it, Metadata names it until it yields. That is expected only if a healthy node that was [asked directly](../../docs/failover.md#reading-without-an-owner), as no stock client asks, served the event within the 2 s. Any other late read fails the run. |
| live groups get events within 2 s | A late event is expected only if it was on time but for [the causes below](../../test/chaos/fault-run.md#causes-of-a-late-delivery). In fault runs 0.3 to 1.3% of the groups' events have come later, and one after 26 s. On crowded cores it was 2.1%, and 29 s. An independent check that excused no fault, with groups that commit after each poll, saw 6 to 7%. Most are late because the consumer has asked a silent node for Metadata, and waits for that answer: it is likeliest when several nodes fail within a second. Stock clients also stay with a slow node until it yields. One that is cut off from them leaves the maps within a second if its calls to its own address fail too, and otherwise after 3.5 s. A Java consumer that has lost every node it knew rebalances, and so waits for its group to have an owner. If the node that it bootstrapped from is frozen then, it first waits 30 s for that node, unless the nodes have `--healthy-bootstrap`: [that was the 26 s](../late-readers.md#a-full-run-and-javas-26-s). [More](../late-readers.md#what-the-wire-showed). In another independent check, Java once fell 22.5 s behind when a node was killed during a surge. After a 40 s outage of the store, whose backlog came all at once, 8 to 19% of a Java group's events were late, and up to 23% of a franz-go group's. [Much of that time is the consumer's own](../bugs/p1-late-delivery.md). |
| takeovers do not rebalance groups | Stock librdkafka loses its session if all nodes are replaced, and its only seed then leads to a frozen node five times in a row. It does so on Kafka too. Give it a second seed, or a load balancer that checks `/readyz`. A classic franz-go member joins anew if it asks a node that has just died for its coordinator, and then a frozen one, unless it has [another dialer](../../docs/clients.md#recommended-settings). [Any other lost session](../bugs/c3-silent-seed.md) fails the run. |
| takeovers do not rebalance groups; churn drops no live member | A classic franz-go member may give up its session if its coordinator is killed within 14 s of another node's freeze or cut, and it dials the dead node under both their ids. That is [the open bug](../bugs/n5-stopped-coordinator.md#what-is-left-refused-at-an-alias) `refused-at-an-alias`. It may also give up if [its two lookups reach only dead processes](../bugs/c-franz-go-refused-twice.md#what-a-fault-run-expects) in another way, as when several nodes die at once: that is `refused-twice`. The same dialer prevents both. |
| takeovers do not rebalance groups; churn drops no live member | A classic franz-go member gives up its session if its coordinator is killed while it is asking for its commits. That is [the open bug](../bugs/c-killed-while-asked.md) `killed-while-asked`. |
| churn drops no live member | A classic franz-go member gives up a join that has waited for over its session, if its coordinator then fails. That is [the open bug](../bugs/c-long-join.md) `long-join`. |

**A classic member that dies while its join is waiting can outstay its session and 8.5 s,** by as long as another member takes to join. That is [the open bug](../bugs/dead-member-and-waits.md#what-is-left) `dead-while-joining`.

**A dead group member can hold up its group for longer than 53.5 s while coordinators keep freezing.** A live member that is waiting on a frozen one cannot take over the dead member's partitions.
With a pause every 20 s, stock Java's groups took 61 to 63 s in some runs: a member may ask the frozen node for Metadata, and waits until that wakes. Any client's member that reads only from the frozen node is as late, and a classic librdkafka group has taken 105 s.
The client tests print that as `expected failure dead-member-under-pauses`. A classic rebalance also [starts over](../bugs/h6-joins-never-meet.md) each time that its leader's SyncGroup goes to a frozen node. A miss under kills fails them, and so does a lost member of any client. [More](../sessions.md#staying-at-a-node-that-answers).

**After all nodes are replaced, clients can take minutes to resume, and some do not.** That is if the old addresses stay silent, or the nodes lack `--bootstrap`. It breaks the promise that everything resumes,
and is the open bug `replaced-in-silence`. [What helps](../../docs/failover.md#direct-clients).

**At full size under constant faults, 1% of sampled events took over 2 s to be readable.** Most were sampled by overloaded load machines, but 0.2% of the others were late too. That is [an open bug](../kestrel-runs.md#the-full-run).

**A producer with the fence can have batches in doubt after a node is stopped,** if it ignores `throttle_time_ms` or takes over 50 ms to hear a refusal. The fence asks it to pause, refuses what comes for 50 ms, and then ends its old connection. What comes later is neither stored nor answered. Java with `order=fenced` [does pause](../bugs/fenced-in-doubt.md).

**So can a Java producer without idempotence or the fence,** if it sends just as a stopping node [closes its idle connection](../bugs/idle-at-a-stop.md). Those batches are not stored, but it cannot tell. That is part of the open bug `late-batch`.

**Producers without idempotence that share an address and a `client.id` can be reordered in the first second after a move or a hand-over,** since no straggler of theirs is refused then. That breaks the promise of order, and is an open bug.

**A `read_committed` reader waits behind any open transaction,** as on Kafka, so a committed event can take longer than 2 s to reach it.

**With TLS, SCRAM and zones on a busy machine, events took up to 11 s to be readable.** That was 1 to 7% of the probes in three runs of three, in an
[earlier independent check](../release-check.md#what-failed-with-crews). It breaks the 2 s promise, and fails such a run.
The rig's own probes caused much of that. With those bounded, eight nodes under a surge keep the promise on five cores of their own, of which the rig takes two, [and miss it on three](../late-readers.md#with-tls-on-five-cores).

**A refusal after another node's failure:** if a producer's map led to a node that has failed, each of its franz-go connections has one idempotent batch refused, and so has Java's with `--healthy-bootstrap`.
That [takes them off a frozen node](../../docs/failover.md#direct-clients). They retry it, and applications see no error. The tests of "sees no error" use a raw producer, which is not refused.

**A slow node that may only be full** [keeps its work](../fitness.md), and so misses the 15 s. That is one that still gets a quarter of its CPU while its messages queue, or of whose
neighbours fewer than half can show twice its bytes a second. A neighbour that is full itself shows 4 MB/s at most, and an owner with three members 32. A node that moves over 11 MB/s is judged only once that rate has been about even for four seconds. A probe can stand for a node that moves up to 1.4 GB/s.

**A node that is cut off from the store keeps its lanes for 10 s if the store is failing most other nodes too.** It refuses appends meanwhile. It gives its lanes up sooner, after 0.7 s,
only if half of its neighbours show that the store serves them well ([why](../fitness.md#a-silence-needs-witnesses-too)).

**`--memory` rests on estimates** of what answers and connections take, and leaves out the kernel's buffers for sockets. The catalog has [a share](../../docs/limits.md#the-catalog), which holds only if all nodes have the same `--memory`. See [the limits](../../docs/limits.md#requests-with-large-answers).

**A retry that nothing is left to compare with** can be stored again, but only if its original was written before [`driftlog upgrade`](../../docs/upgrading.md) raised the write version from 1. Retention or DeleteRecords must also have removed that original before the retry came.
The retry gets OUT_OF_ORDER_SEQUENCE_NUMBER, since to acknowledge it unseen could lose an event. From write version 2 on, a producer's last five batches are known by their digests, and no client that we test retries an older one, except Java,
which is left in doubt, and a stalled librdkafka (see "A late retry of a deleted batch"). [More](../answers-to-appends.md#the-same-events).

**While the store takes about 3 s or more over every request, kafka-go and KafkaJS consumers can read nothing,** and nor can any that starts then. Their questions about offsets are refused until it is quicker. That is [the open bug](../bugs/start-on-a-slow-store.md) `start-on-a-slow-store`.

**A store that is slow with every byte slows appends.** A node cuts its segments and packs smaller, and carries 20 MB/s at 1 MB/s for each put. While its first packs on such a store are under way, for about 15 s, acks take up to 6 s. See [the journal](../overload.md#a-store-that-is-slow-with-every-byte).

**franz-go without KIP-890 can lose a transaction to its coordinator's death.** It fails with "unknown broker" if Metadata drops that node just as it adds a partition, and the application needs a new client.
Nothing is torn. franz-go uses KIP-890 unless its versions are capped. That was [seen once](../judging-transactions.md#what-it-found-in-driftlog), on a starved machine, and the checker does not excuse it.
It can also [stop sending to one partition](../judging-transactions.md#what-it-found-in-driftlog) when that request loses its connection, so give `Flush` a deadline. The transaction times out as usual.
`make chaos-features` has failed on these, on reads that took up to 3.5 s, and on [a librdkafka scan that never ended](../bugs/stale-watermarks.md). It has passed only once, and so is [not yet part of CI](../judging-transactions.md#why-it-is-not-in-ci-yet).

**A late retry of a deleted batch:** if Java retries a stored batch after five later ones, and retention, cleaning or DeleteRecords has removed it meanwhile,
it gets REQUEST_TIMED_OUT until its `delivery.timeout.ms` has passed. Nothing is left to prove that the batch was stored, and it is not stored again.
librdkafka retries that late only if one of its threads stalls. It gets OUT_OF_ORDER_SEQUENCE_NUMBER, which is fatal to it, and stores nothing twice: that is [the open bug](../bugs/c-librdkafka-aborts.md#a-late-retry) `overtaken-and-deleted`.

**Stock librdkafka can lose its session to two faults in a row:** a node freezes for longer than the session, and the coordinator is killed before the client has dropped the frozen one.
It may then wait on the frozen node to be told of the next coordinator. Its group rebalances, and no event is lost. That was seen [once in nine fault runs](../release-check.md#what-failed) before there were crews, and
[not since](../crews-under-faults.md#librdkafka-and-two-faults-in-a-row). The checker does not excuse it.

**A known miss while checkpoints cannot be written:** reads keep their 2 s because nodes [follow such a lane](../../docs/failover.md#reading-without-an-owner), and a new node copies
from one that has. If all of those are lost at once, the next must read every segment's header since the last checkpoint. For a busy lane that
[took](../stale-lanes.md#a-long-leap) 5 s after 80 s without a checkpoint, and 83 s after an hour, on a busy machine.

**A condition for librdkafka:** from 2.10 its consumer can [deadlock](../librdkafka-deadlock.md) when a partition's new owner dies.
Nodes prevent that if its `client.software.name` or `.version` contains `rdkafka`, or the name begins with `confluent-kafka`, as they do
by default, and the application seeks with no leader epoch of its own. `TestLibrdkafkaNeverSendsTheRequestThatCanDeadlockIt` checks it.

**librdkafka's idempotent producer can [report offset -1, or abort](../bugs/c-librdkafka-aborts.md), when it misses an ack.** Nodes prevent that for releases from 1.4 on that keep their name.
For any other it breaks the promise that no fault is fatal, and is the open bug `unrecognised-librdkafka`.

**librdkafka stays with a coordinator that only clients cannot reach,** and commits nothing until the cut ends or its session times out. Its group then rebalances. That is [the open bug](../bugs/cut-coordinator.md) `cut-coordinator`.

**franz-go can stay with a coordinator that it cannot reach,** if a proxy accepts its connections and then resets them, while the node's calls to its own address get through. Other nodes
would serve the group, but that client asks again only when a dial fails or the broker is no longer listed.

**Not promised:** that a node notices a cut from only some of its clients. Nor one that blocks every client while they ask only one node for Metadata, unless the cut also keeps the node from its own `--advertise` address.
One that begins while it has no clients is noticed after a minute at best, and is the open bug `cut-while-idle`. Stop such a node to
move its clients. A node that cannot tell whether its cut has ended [returns to the maps](../../docs/troubleshooting.md#a-node-that-is-unfit-for-work) after a minute, and then ever less often.

## Fault runs

A run judges 42 promises, of which 36 were judged in the runs that follow. [promises.md](../../test/promises.md) has the latest independent check. In [an earlier one](../release-check.md#with-crews), three runs kept every promise of safety over 4.3 million acks, and **each broke one or two
of time** ([known misses](../../docs/guarantees.md#known-misses)). After its fixes, two runs in plain text kept all 36, and one with TLS and zones still had late reads. [journal/crews-under-faults.md](../crews-under-faults.md) has earlier runs with crews.

## Compaction

`make scale SCENARIO=compaction` updates ten million keys in eight partitions 50,000 times a second, for six minutes, with default settings. These are three runs of a build between commits 145381b and 4149cb2, on a busy machine,
where three nodes, the local store and the clients shared five cores.

| | target | measured |
|---|---|---|
| the whole bucket at its largest, against 1.1 GB of live keys and values | 3 times | 2.88, 2.77 and 2.81 times |
| one franz-go consumer restores every key | 200 MB/s | 568, 438 and 316 MB/s |
| ack p99 of another topic during passes, against that before any | 1.2 times | **1.27**, 1.18 and 1.03 times |

A busier topic is larger by what comes while its partitions wait for their passes. A lower `min.cleanable.dirty.ratio` makes up for that.

## Clients

**Slow on many partitions.** Kafka answers "what is the latest offset?" and "what has my group committed?" from memory. Driftlog
first makes a round trip to the store, so that a node that has lost its lane never gives an old answer. Most clients ask about all
their partitions at once, and wait about 0.1 s. Sarama and `aiokafka` ask about one at a time: on four nodes, a lone member reads
all of 512 partitions after 61 to 74 s with Sarama and 10 to 14 s with `aiokafka`. KafkaJS commits after each partition's batch, at the same price, unless
`partitionsConsumedConcurrently` is set to some dozens. With Sarama, give each member 64 partitions at most, and it starts within 15 s.
