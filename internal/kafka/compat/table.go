package compat

// A Set is the workarounds that one client gets. Each constant is the set of one row of the table.
type Set uint64

const (
	NoPositionEpochs Set = 1 << iota
	SlowRevocation
	RepeatOffsetFetch
	RepeatHeartbeat
	SpareJoins
	NoRacks
	Nudge
	NudgeOnDeparture
	NudgeProducer
	Aliases
	HintsOnAcks
	Rebootstrap
	CloseSeed
	StayAtDeputy
	AwaitNews
	OwnersForWriters
	LateRetries
	NeverSteer
	WideMaps
	NarrowMaps
	NoFence
	NumberedByRequest
	NumberedByTime
	Hush
	StayPaused
	EarlyRefusals
	LargerFetches
	OpenEnds
	WakeOffsets
	SteadyRetries
	EarlyHangUp
	NoImpliedAcks
	DoubtFirst
	DoubtInTransactions
	NoRefusals
	ListBootstrap
	UntoldEnds
	LoneAcks
	EpochAfterAbort
	StandInForReaders
	AbortsByItself
	HeldMarkers
	PairedWatermarks
	RepeatDescribe
	DeletedTopicCommits
	ListedOnce
	NewcomersGroups
	NoNullNames
	TextInCommits
	WholeTopics
	NoBumps
	RefusalLast
	StartBeforeMarkers
	OffsetsInPlace
	NoFeatureIfCapped
	FreshBrokers
	RenewJoins
	SpareBrokers

	// unknownFranzGo has no row. It marks a franz-go that gives no version, for [Traits.ForOldFranzGo].
	unknownFranzGo
)

// ForOrder are the rows for producers without idempotence.
const ForOrder = NoFence | NumberedByRequest | NumberedByTime | Hush | StayPaused

type workaround struct {
	name string // in the log, the metric and the documents
	// member is 0 if every client is treated so.
	member  Set
	affects []releases
	// direct says that a door's clients neither need nor get it.
	direct bool
	// problem and remedy are sentences for README.md, in Markdown.
	problem, remedy string
	// notice is what a user may see or must do, if anything. Only such rows are in docs/compatibility.md.
	notice string
	// upstream is where the client's own project records the problem, if we know of such a place.
	upstream []link
	// code applies the remedy, and is a file in internal/. journal is the evidence, in journal/.
	code, journal string
}

type link struct{ text, url string }

var table = []workaround{
	{
		name: "no-position-epochs", member: NoPositionEpochs, direct: true, affects: []releases{librdkafka.all()},
		problem:  "Since 2.10, a consumer can deadlock for good if a node dies while it asks that node whether the log was cut.",
		upstream: []link{{"librdkafka 5476", "https://github.com/confluentinc/librdkafka/issues/5476"}},
		remedy: "A consumer's events, listed offsets and commits come with no leader epoch, so it never asks. No log here is ever cut. " +
			"Commits keep theirs for an admin client, and for a consumer that commits epochs itself.",
		notice: "Without a door, a consumer's `committed()` shows -1 for a leader epoch that another client committed. The offset is right.",
		code:   "kafka/compat/positions.go", journal: "librdkafka-deadlock.md",
	},
	{
		name: "slow-revocation", member: SlowRevocation, affects: []releases{librdkafka.all()},
		problem: "A consumer goes on fetching a partition that is revoked while it looks for its first offset. A cooperative one ignores all later rebalances if its topic grows while it is giving partitions up.",
		remedy: "It is asked to give up nothing for 3 s after it gains a partition, and for up to 30 s while the store is slow or some node keeps it waiting for an offset. Another member's expulsion leaves only the wait for the store. A classic member hears of a rebalance only then. " +
			"After such growth it is made to give up one more partition, which mends it, and gets that back in the next round.",
		notice: "A rebalance waits for 3 s after a consumer gains a partition, and for up to 30 s while the store is slow or the consumer is waiting for an offset.",
		code:   "coordinator/group/settling.go", journal: "librdkafka-deadlock.md#a-partition-that-it-fetches-after-giving-it-up",
	},
	{
		name: "repeat-offset-fetch", member: RepeatOffsetFetch, affects: []releases{librdkafka.all()},
		problem: "After NOT_COORDINATOR, a consumer never asks for its commits again, and holds its partitions without reading them. " +
			"The same follows any failure if its assignment has changed meanwhile. Under KIP-848 it drops its connection when a heartbeat takes longer than their interval.",
		upstream: []link{{"librdkafka 5586", "https://github.com/confluentinc/librdkafka/issues/5586"}},
		remedy: "When the coordinator has moved, OffsetFetch gets KAFKA_STORAGE_ERROR, after which it does ask again. " +
			"Each partition is also called unstable, with the offset -1000, which makes it ask anew. Under KIP-848 its heartbeats are 3.75 s apart, and bring no new assignment while an OffsetFetch is slow or being refused. " +
			"For up to 30 s after it gains partitions, neither it nor a cooperative member hears of a change while it may be asking for its commits. If it is still asking then, a change takes all its partitions for a round.",
		notice: "When the coordinator moves, a consumer may log KAFKA_STORAGE_ERROR, which is harmless. Under KIP-848 its heartbeats are 3.75 s apart.",
		code:   "kafka/compat/offset_fetch.go", journal: "sessions.md#librdkafka-asks-for-its-commits-once",
	},
	{
		name: "repeat-heartbeat", member: RepeatHeartbeat, affects: []releases{librdkafka.from("2.10.0")},
		problem: "After NOT_COORDINATOR, a classic member sends no heartbeat until its next is due, so each change of coordinator costs it 3 s of its session.",
		remedy:  "When the coordinator has moved, Heartbeat gets KAFKA_STORAGE_ERROR, after which it is sent again at once.",
		code:    "kafka/compat/groups.go", journal: "a-lifeline.md#refused-heartbeats",
	},
	{
		name: "spare-joins", member: SpareJoins, direct: true, affects: []releases{librdkafka.from("2.10.0")},
		problem: "A consumer does not join its group for 5 minutes if a reply leaves out the node that it has just asked about its topics. " +
			"A producer sends the requests that it had there again, even with `retries=0`. But a consumer backs off from a dead node until a reply does leave it out.",
		remedy: "Metadata for no topics, and all of a producer's, lists a node for 13 s after it has gone. A silent one is at its alias. On a connection that fetches, Metadata is held for 150 ms, by when a death is known.",
		code:   "kafka/steer/metadata.go", journal: "suites-under-crews.md#what-the-suites-found",
	},
	{
		name: "deleted-topic-commits", member: DeletedTopicCommits, affects: []releases{java.all()},
		problem: "Before a rebalance, a member repeats its commit for a deleted topic for 5 minutes. A classic one reads none of its other topics meanwhile. Nor does a consumer that is told to ask again for a commit in the trash.",
		remedy: "Such a partition gets UNKNOWN_TOPIC_OR_PARTITION, or REBALANCE_IN_PROGRESS while a classic member's assignment is out of date, and the member goes on. The commit's other partitions are stored. " +
			"From 3.0, a consumer is given a commit in the trash if that has a leader epoch, by which it would notice a new topic of that name.",
		code: "kafka/compat/groups.go", journal: "bugs/deleted-topic-stall.md",
	},
	{
		name: "listed-once", member: ListedOnce, affects: []releases{java.all()},
		problem: "`listTransactions` shows an id once for each node that tells of it, and two may do so just after a fault or a restart.",
		remedy:  "A node that would tell of another's id answers COORDINATOR_NOT_AVAILABLE, which fails the call. List again.",
		code:    "kafka/api/66_list_transactions.go", journal: "bugs/listed-twice.md",
	},
	{
		name: "newcomers-groups", member: NewcomersGroups, affects: []releases{librdkafka.from("2.14.2")},
		problem: "ListConsumerGroups asks only the brokers of the last Metadata, so it misses the groups of a node that has come since. Earlier releases do too, but would show a group once for each node that tells of it.",
		remedy:  "For 15 minutes after a node has come, the others list its groups too.",
		code:    "node/listing.go", journal: "bugs/partial-listings.md",
	},
	{
		name: "no-null-names", member: NoNullNames, affects: []releases{java.all()},
		problem: "A KIP-848 member with a `SubscriptionPattern` asks for Metadata by topic id. If one of its topics is deleted, it fails on that entry's null name and stops asking, so it reads no new topic.",
		remedy:  "An id that no topic has gets an empty name beside its error.",
		code:    "kafka/api/03_metadata_reply.go", journal: "bugs/pattern-and-deleted-topic.md",
	},
	{
		name: "text-in-commits", member: TextInCommits, affects: []releases{confluentPython.all(), kafkaPython.all()},
		problem: "They and aiokafka cannot read any of a group's offsets if one commit's metadata is not UTF-8.",
		remedy:  "They get U+FFFD for such bytes, as from Kafka, and so does any client that gives no name. Others get the bytes that were committed.",
		code:    "kafka/compat/offset_fetch.go", journal: "bugs/commits-not-text.md",
	},
	{
		name: "no-racks", member: NoRacks, affects: []releases{java.all(), librdkafka.all()},
		problem: "By design, a consumer with a rack rebalances its group when a partition's racks change. Here they change at each takeover.",
		upstream: []link{
			{"KAFKA-14867", "https://github.com/apache/kafka/pull/13474"},
			{"librdkafka 4291", "https://github.com/confluentinc/librdkafka/pull/4291"},
		},
		remedy: "Metadata has no racks. The consumer still reads in its own zone, but cannot choose partitions by rack. DescribeCluster has the zones.",
		notice: "Metadata has no racks. A consumer still reads in its own zone, but cannot choose partitions by rack. DescribeCluster has the zones.",
		code:   "kafka/compat/racks.go", journal: "relays.md#racks-that-made-groups-rebalance",
	},
	{
		name: "nudge", member: Nudge, affects: []releases{java.all(), librdkafka.all(), franzGo.all()},
		problem: "A consumer asks for Metadata only when a request fails, so it waits out its timeouts on a frozen node.",
		remedy:  "If that node was in its map or owned a lane, each other node answers one partition of one fetch with NOT_LEADER_OR_FOLLOWER, though it still serves it. Behind a door, only a partition that has moved to another broker is refused.",
		notice:  "After a node fails, a consumer that uses no door may log one NOT_LEADER_OR_FOLLOWER from each other node, and any consumer may after partitions move. That only makes it refresh its metadata.",
		code:    "kafka/steer/fetch.go", journal: "failing-by-chance.md#nudges",
	},
	{
		name: "nudge-on-departure", member: NudgeOnDeparture, direct: true, affects: []releases{franzGo.all()},
		problem: "A member of the consumer protocol that commits nothing keeps dialling a stopped coordinator, and loses its session. A classic one gives its session up if two dials in a row are refused.",
		remedy: "It is nudged when any node falls silent, is killed or leaves, and once more 13 s after a silence, so that it drops its aliases. " +
			"A node that coordinates classic members, or stops just as another goes, takes about 1 s to stop, so that they have dropped its address by then.",
		code: "kafka/steer/fetch.go", journal: "failing-by-chance.md#nudges",
	},
	{
		// A client belongs here only if its source shows that it sends the refused batch again, alone, unchanged and in its place, as often as it takes.
		name: "nudge-producer", member: NudgeProducer, affects: []releases{java.all(), librdkafka.all(), franzGo.all()},
		problem: "A producer keeps its Metadata for minutes unless a request fails. These clients are known to retry a refused batch safely, which KafkaJS does not.",
		remedy: "When it should go to other nodes, one idempotent batch gets NOT_LEADER_OR_FOLLOWER. No other client is refused a batch that " +
			"could be stored: it is served where it is, until it asks for Metadata by itself.",
		notice: "When an idempotent producer should move to other nodes, one batch gets NOT_LEADER_OR_FOLLOWER and is retried.",
		code:   "kafka/steer/produce.go", journal: "whom-to-refuse.md",
	},
	{
		name: "aliases", member: Aliases, direct: true, affects: []releases{librdkafka.all(), franzGo.all()},
		problem: "A client waits 20 to 60 s for requests that it has sent to a frozen node, and may ask that node for Metadata.",
		remedy: "A nudge gives the silent broker's id a living node's address (KIP-951). franz-go heeds that only on a refusal with a " +
			"newer leader epoch, so owners raise their epochs, and each node refuses one idempotent batch of those whose maps led there. " +
			"Its Metadata keeps the alias for 13 s, and leaves out an owner that clients cannot reach, though that is a replica. " +
			"If its transactions' coordinator has lately had an alias and another node is absent, the node that it asks stands in.",
		code: "kafka/steer/alias.go", journal: "leaving-a-frozen-node.md",
	},
	{
		name: "hints-on-acks", member: HintsOnAcks, direct: true, affects: []releases{librdkafka.all()},
		problem: "A refusal makes an idempotent producer back off, but it reads a hint on any reply.",
		remedy:  "It is told of an alias on an ack, and nothing is refused. Without idempotence it gets one only for a silent node, and an ack also lists the nodes that have joined the only one that it knew.",
		code:    "kafka/steer/produce.go", journal: "leaving-a-frozen-node.md",
	},
	{
		// Older releases take two brokers at one address for one whose id has changed.
		name: "wide-maps", member: WideMaps, affects: []releases{librdkafka.from("2.10.0")},
		problem: "An idempotent producer sends one partition a request, and five requests at a time to a broker, so on hundreds of partitions its events wait for seconds.",
		remedy: "Once that holds it back, its Metadata lists its nodes under 64 or 128 broker ids in all, and it opens a connection for each six partitions or so. " +
			"Do not set `allow.auto.create.topics=false` on a producer: nodes tell it from a consumer by that.",
		notice: "An idempotent producer on many partitions may see 64 or 128 brokers, and connects to one for each six partitions or so. Do not set `allow.auto.create.topics=false` on a producer: nodes would take it for a consumer.",
		code:   "kafka/steer/wide.go", journal: "wide-maps.md",
	},
	{
		name: "narrow-maps", member: NarrowMaps, affects: []releases{{client: librdkafka, from: "2.2.0", before: "2.8.0"}},
		problem: "From 2.4 it moves no partition without a new leader epoch, so it ignores a wide map. Before 2.5, an idempotent producer that retries a batch of many events can fail for good, with \"Unable to reconstruct MessageSet\". A wide map makes it retry one for each partition.",
		remedy:  "It gets no wide map behind a door either, and no fresh brokers. After a split it is not nudged, and its appends are forwarded. This can go when nobody runs these releases.",
		notice:  "Upgrade an idempotent producer to 2.10 or later. Before 2.5, any retry of a large batch can end in the fatal error \"Unable to reconstruct MessageSet\", as it can with Kafka.",
		code:    "kafka/steer/wide.go", journal: "librdkafka-spins.md#releases-22-to-27",
	},
	{
		name: "fresh-brokers", member: FreshBrokers, affects: []releases{librdkafka.all()},
		problem: "It doubles its wait between dials of one broker, up to 10 s, even if each dial succeeds. Behind a door, one broker stands for node after node.",
		remedy:  "Behind a door, a lane's partitions get other virtual brokers at every third change of its owner. Metadata lists up to three times as many brokers for that.",
		code:    "kafka/steer/virtual.go", journal: "doors.md#librdkafkas-wait-to-dial",
	},
	{
		name: "spare-brokers", member: SpareBrokers, affects: []releases{java.from("4.0.0")},
		problem: "If all its brokers' connections end within 50 ms, it forgets its topics and starts again from its seed, and a classic group rebalances. Behind a door, one failure can end them all.",
		remedy:  "Behind a door, Metadata for topics lists 16 more brokers, which lead nothing. So it always has one left to dial.",
		notice:  "Behind a door, Metadata lists 16 brokers that lead no partition.",
		code:    "kafka/steer/virtual.go", journal: "bugs/java-rejoins-behind-a-door.md",
	},
	{
		name: "larger-fetches", member: LargerFetches, affects: []releases{java.all(), librdkafka.all(), franzGo.all()},
		problem: "A consumer reads at most 1 MiB of a partition in each round trip, so on a hot partition it catches up slowly, or never.",
		remedy: "If it asks for exactly that default, the partitions on which it is behind share 7 MiB more a reply, within `fetch.max.bytes`. " +
			"Set `max.partition.fetch.bytes` to any other value, and that is kept to.",
		notice: "A consumer that is behind gets up to 7 MiB more in a reply than the default `max.partition.fetch.bytes` allows, within `fetch.max.bytes`. Any other value is obeyed.",
		code:   "kafka/compat/fetch_backlog.go", journal: "hot-partitions.md",
	},
	{
		name: "open-ends", member: OpenEnds, affects: []releases{java.all(), librdkafka.all(), franzGo.all()},
		problem: "After an error, a consumer waits before it fetches that partition again, franz-go for up to 5 s.",
		remedy:  "While slow puts keep a member from telling a quiet partition's end, a fetch that has a session or gets events is told a high watermark of -1, and no error.",
		notice:  "While the store is slow, a fetch may report a high watermark of -1 for a quiet partition.",
		code:    "kafka/compat/fetch.go", journal: "bugs/l14-member-behind.md",
	},
	{
		name: "untold-ends", member: UntoldEnds, affects: []releases{franzGo.before("1.22.4").orUnknown()},
		problem: "It hands a partition that has no events to the application too, which could take a high watermark of -1 to mean that it has read everything.",
		remedy:  "Such a partition is left out of the reply, so the application sees nothing of it.",
		code:    "kafka/compat/fetch.go", journal: "bugs/l14-member-behind.md",
	},
	{
		name: "steady-retries", member: SteadyRetries, affects: []releases{franzGo.all()},
		problem: "A consumer doubles its wait, up to 5 s, each time that a partition is refused, so it is late when an outage ends.",
		remedy: "From the second fetch in a row that a node can neither serve nor send elsewhere, it waits 0.5 s and answers FETCH_SESSION_TOPIC_ID_ERROR. " +
			"The client logs \"topic id issues\", which is harmless, looks at Metadata, and fetches again at once.",
		notice: "During an outage a consumer logs \"topic id issues\", which is harmless.",
		code:   "kafka/compat/fetch.go", journal: "late-readers.md#after-an-outage-or-a-cut",
	},
	{
		name: "early-hang-up", member: EarlyHangUp, affects: []releases{java.all(), librdkafka.all()},
		problem: "Without KIP-890, a producer's batches are refused on the connections that it had before an abort. It then backs off, and librdkafka stalls if it aborts meanwhile.",
		remedy:  "Those connections are closed while it waits for AddPartitionsToTxn, so it sends its next batch on a new one, and nothing is refused.",
		code:    "kafka/api/transactions.go", journal: "after-an-abort.md",
	},
	{
		// Older releases would fail the abort.
		name: "epoch-after-abort", member: EpochAfterAbort, affects: []releases{librdkafka.from("2.0.0")},
		problem: "An abort without `flush` can leave a producer's sequences behind or ahead of those that are stored. A later transaction in the same epoch is then refused, and has to abort too.",
		remedy:  "Once an abort is done, EndTxn gets UNKNOWN_PRODUCER_ID. The client asks for its next epoch, and then reports success. The code shows only in its debug log and on the wire.",
		notice:  "The debug log shows UNKNOWN_PRODUCER_ID after an abort. The abort has succeeded.",
		code:    "kafka/compat/transactions.go", journal: "bugs/gap-after-an-abort.md",
	},
	{
		name: "held-markers", member: HeldMarkers, affects: []releases{librdkafka.all()},
		problem:  "A consumer that is closed commits the offset of any transaction's marker that it has fetched, and so skips the events before it that it has not delivered.",
		upstream: []link{{"librdkafka 3400", "https://github.com/confluentinc/librdkafka/issues/3400"}},
		remedy: "It gets only the marker that ends a partition. A group's member gets that once it has committed the events before it. " +
			"**Commit before you wait for PARTITION_EOF or `position()`,** or the marker takes up to 30 s. Give each application on a host its own `client.id`, or one may wait for another's commits.",
		code: "kafka/compat/fetch_markers.go", journal: "bugs/close-skips.md",
	},
	{
		name: "aborts-by-itself", member: AbortsByItself, affects: []releases{java.all(), librdkafka.all(), kafkaPython.all(), sarama.all()},
		problem: "A producer refuses to commit a transaction that has lost a batch, which aiokafka and others do not, nor kafka-python if the batch has expired. Java and kafka-python may split a batch that is too large, and then lose nothing.",
		remedy:  "A final refusal of its batch leaves the transaction to the client. Any other client's transaction can then only abort.",
		code:    "kafka/compat/produce_doom.go", journal: "bugs/aiokafka-commits-the-rest.md",
	},
	{
		name: "whole-topics", member: WholeTopics, affects: []releases{kafkaPython.all()},
		problem: "A producer commits a transaction though one of its batches has expired undelivered.",
		remedy:  "If the transaction has added a topic and stored nothing there, it is aborted, and the commit gets INVALID_TXN_STATE.",
		code:    "coordinator/transaction/doom.go", journal: "bugs/kafka-python-commits-without.md",
	},
	{
		name: "no-bumps", member: NoBumps, affects: []releases{kafkaPython.all()},
		problem: "If a batch is refused for its epoch or its sequence, as after a timeout, a producer forgets its transaction and reports the commit as done.",
		remedy:  "That batch gets PRODUCER_FENCED or INVALID_TXN_STATE, which fails the commit. Make a new producer.",
		code:    "kafka/compat/produce_answers.go", journal: "bugs/kafka-python-commits-timed-out.md",
	},
	{
		name: "refusal-last", member: RefusalLast, affects: []releases{kafkaPython.all()},
		problem: "A producer keeps the offsets that a group has refused, and commits them with its next transaction.",
		remedy:  "The refusal is given for one more partition, -1, and the others have no error. It then forgets them, and still has to abort.",
		code:    "kafka/api/28_txn_offset_commit.go", journal: "bugs/kafka-python-keeps-offsets.md",
	},
	{
		name: "start-before-markers", member: StartBeforeMarkers, affects: []releases{sarama.all()},
		problem: "A group whose commit is at a transaction's marker that has been deleted goes to the end, and skips what has come since.",
		remedy:  "The earliest offset that it is told of is before any such markers, and any aborted events among them.",
		code:    "kafka/api/02_list_offsets.go", journal: "bugs/commit-at-a-deleted-marker.md",
	},
	{
		name: "no-feature-if-capped", member: NoFeatureIfCapped, affects: []releases{franzGo.all()},
		problem: "Release 1.20.7 takes up KIP-890 though its versions are capped below that. It then adds no partition, and reports a commit that it has not sent.",
		remedy:  "If it greets a node as Kafka 3.8 or an earlier one would, it is not told of `transaction.version`.",
		code:    "kafka/compat/transactions.go", journal: "bugs/capped-franz-go.md",
	},
	{
		name: "offsets-in-place", member: OffsetsInPlace, affects: []releases{franzGo.all()},
		problem: "`GroupTransactSession.End` returns an error if its last try to commit offsets ends with a closed connection.",
		remedy:  "After a change of coordinator or an abort, its TxnOffsetCommit gets NOT_COORDINATOR once, and its connection stays open.",
		code:    "kafka/compat/transactions.go", journal: "bugs/offsets-out-of-retries.md",
	},
	{
		// Older releases have no leader epochs, by which to ignore a stand-in that is out of date.
		name: "stand-in-for-readers", member: StandInForReaders, direct: true, affects: []releases{librdkafka.from("2.1.0")},
		problem: "Told that a partition has no leader, `query_watermark_offsets` fails for 15 minutes without asking again, unless the client reads or writes that topic.",
		remedy:  "If a request for Metadata would create no topic, as a consumer's does not, up to three living nodes share such partitions as their leaders. A refusal there makes the client ask again.",
		code:    "kafka/steer/metadata.go", journal: "bugs/stale-watermarks.md",
	},
	{
		name: "rebootstrap", member: Rebootstrap, direct: true, affects: []releases{java.from("4.0.0")},
		problem: "A producer waits 30 s for requests that it has sent to a frozen node, whatever Metadata says.",
		remedy:  "With `--healthy-bootstrap`, one batch is refused, and its next Metadata gets REBOOTSTRAP_REQUIRED (KIP-1102).",
		code:    "kafka/steer/bootstrap.go", journal: "leaving-a-frozen-node.md#java",
	},
	{
		name: "close-seed", member: CloseSeed, direct: true, affects: []releases{java.from("4.4.0")},
		problem: "It keeps the connection that it bootstrapped on, and uses that for the next rebootstrap, even if the node has since frozen.",
		remedy:  "With `--healthy-bootstrap`, that connection is closed once it has had its Metadata. The client logs \"Node -1 disconnected\".",
		notice:  "With `--healthy-bootstrap`, a client logs \"Node -1 disconnected\", which is harmless.",
		code:    "kafka/steer/bootstrap.go", journal: "one-nudge.md#java",
	},
	{
		name: "list-bootstrap", member: ListBootstrap, direct: true, affects: []releases{java.all(), kafkaPython.all()},
		problem: "kafka-python, aiokafka, and Java before 4.0 or with `metadata.recovery.strategy=none`, never go back to their seeds, so they do not find nodes that replace all that they knew.",
		remedy: "With `--bootstrap`, Metadata lists that address as a broker that leads nothing: for kafka-python only if it names a topic. " +
			"aiokafka is known by asking for Metadata v5 or less and not naming its software.",
		code: "kafka/steer/bootstrap.go", journal: "bugs/h20-replaced-nodes.md",
	},
	{
		name: "stay-at-deputy", member: StayAtDeputy, direct: true, affects: []releases{java.from("3.0.0")},
		problem: "A member that looks for its coordinator may ask a frozen node, and waits 30 s there. Twice in a row costs it its session. Under KIP-848, `poll` throws once a coordinator has refused its OffsetFetch for 60 s.",
		remedy:  "While a node is silent, and after its own pause, a node answers a heartbeat or commit that fails with COORDINATOR_LOAD_IN_PROGRESS, for up to 5 s. The member stays, and is served. At other times, a group with no owner has no coordinator for a member under KIP-848 whose OffsetFetch has been refused, and it waits for one.",
		code:    "kafka/api/groups.go", journal: "sessions.md#staying-at-a-node-that-answers",
	},
	{
		name: "await-news", member: AwaitNews, direct: true, affects: []releases{franzGo.all()},
		problem: "It asks for Metadata the moment that a node dies, before others know. If the answer names that node, it waits 5 s to ask again. And if that node refuses its FindCoordinator, a classic member gives up its session unless the next one answers.",
		remedy:  "Metadata is held for 150 ms, unless it is asked of a seed, or was asked on that connection in the last 5 s. A node that refuses it after a pause gives a hint, so that it does not wait for Metadata. For 13 s after a node has died or left, its FindCoordinator for a group does not wait for a new owner.",
		code:    "kafka/steer/metadata.go", journal: "leaving-a-frozen-node.md#kills-and-stops",
	},
	{
		name: "owners-for-writers", member: OwnersForWriters, direct: true, affects: []releases{java.all(), librdkafka.all()},
		problem: "A producer loses time if Metadata names a node that only serves readers. These clients never consume where they produce.",
		remedy:  "On a connection that has produced, Metadata names owners only.",
		code:    "kafka/steer/metadata.go",
	},
	{
		name: "late-retries", member: LateRetries, affects: []releases{java.all()},
		problem: "A producer has five requests in flight to each node, so after a takeover it may retry a batch behind any number of later ones.",
		remedy:  "A used sequence whose batch is no longer in the log gets REQUEST_TIMED_OUT, since it may have been stored. From other clients it is a new start.",
		code:    "kafka/compat/produce.go", journal: "remembering-producers.md#wrong-guesses",
	},
	{
		name: "no-implied-acks", member: NoImpliedAcks, affects: []releases{librdkafka.all()},
		problem: "If a batch gets an error and the next one an ack, an idempotent producer reports success for both, the first with offset -1. When a partition moves, those two can go to different brokers, and the process can abort.",
		remedy: "The next one gets REQUEST_TIMED_OUT. The client sends both again, and is told their offsets. " +
			"A partition's first batches after a move or a reconnection get NOT_LEADER_OR_FOLLOWER once, which uses none of `retries`. A transaction is spared that.",
		code: "kafka/compat/produce_answers.go", journal: "bugs/l3-acks-without-offsets.md",
	},
	{
		// The remedy rests on what the client does, and its manual promises less. End the range only at a release that is known to infer no ack.
		name: "lone-acks", member: LoneAcks, affects: []releases{librdkafka.all()},
		problem: "An idempotent producer takes an ack to cover any earlier batch whose answer it has missed. It reports that one with offset -1, and can abort. No node can know that it has missed one.",
		remedy: "A stored batch gets its offset with the code DUPLICATE_SEQUENCE_NUMBER. The client reports success at that offset, and infers nothing. " +
			"The code shows only in its debug log and on the wire, and does not mean that anything was sent twice.",
		notice: "The debug log shows DUPLICATE_SEQUENCE_NUMBER for stored batches. It does not mean that anything was sent twice.",
		code:   "kafka/compat/produce_answers.go", journal: "bugs/c-librdkafka-aborts.md#an-ack-that-covers-one-batch",
	},
	{
		name: "paired-watermarks", member: PairedWatermarks, affects: []releases{librdkafka.all()},
		problem: "`query_watermark_offsets` makes two requests. If the first fails and the second succeeds, it can report an empty partition, with no error.",
		remedy:  "The second request gets the first one's error.",
		code:    "kafka/api/02_list_offsets_watermarks.go", journal: "bugs/empty-watermarks.md",
	},
	{
		name: "repeat-describe", member: RepeatDescribe, affects: []releases{java.all()},
		problem: "The admin client retries no error in a reply to DescribeConfigs. A Kafka Connect worker that gets one as it starts exits.",
		remedy:  "A node that cannot read the catalog in time resets the connection. The client then asks again, until its own timeout.",
		code:    "kafka/api/32_describe_configs.go", journal: "bugs/settings-not-asked-again.md",
	},
	{
		name: "no-refusals", member: NoRefusals, affects: []releases{franzGo.before("1.20.7")},
		problem: "A producer with a deadline gives a batch up after any error, even REQUEST_TIMED_OUT. It uses that sequence again, and then stores other batches twice.",
		remedy: "An idempotent batch that is to be sent again is left out of the reply. The client logs an error, keeps the batch past its deadline, and asks for Metadata. It gets no hints, so it may wait 5 s after a move, and a nudge may not move it. " +
			"Its producer epochs begin at 16384, so that a node which it has not greeted knows it too. " +
			"A franz-go that hides its version is taken for such a release if it greets with ApiVersions v4 or less, and its software's name or its `client.id` is `kgo`.",
		notice: "When a batch must be sent again, the producer logs an error, keeps the batch past its deadline, and may wait 5 s.",
		code:   "kafka/compat/produce_answers.go", journal: "bugs/l1-false-acks.md",
	},
	{
		name: "doubt-in-transactions", member: DoubtInTransactions, affects: []releases{franzGo.from("1.20.7").orUnknown()},
		problem: "Without KIP-890, a producer that is aborting gives a batch up when its retry is refused, though the first try may be stored. It uses that sequence again, and its next transaction fails.",
		remedy:  "Such a transaction's batch gets NOT_LEADER_OR_FOLLOWER only after REQUEST_TIMED_OUT, so the abort waits until it is stored. The client goes to another node one or two retries later.",
		code:    "kafka/compat/produce_answers.go", journal: "bugs/n6-freed-sequence.md",
	},
	{
		name: "doubt-first", member: DoubtFirst, affects: []releases{{client: franzGo, from: "1.20.7", before: "1.22.2"}},
		problem:  "A producer with a deadline gives a batch up when its retry is refused, though the first try may be stored. It uses that sequence again, and then stores other batches twice.",
		upstream: []link{{"franz-go 1484", "https://github.com/twmb/franz-go/issues/1484"}},
		remedy: "An idempotent batch gets NOT_LEADER_OR_FOLLOWER only after REQUEST_TIMED_OUT, which makes the client keep it past its deadline. So it goes to another node one retry later. " +
			"So does a client that looks like such a release, and gives no name or version that nodes know.",
		code: "kafka/compat/produce_answers.go", journal: "bugs/l1-false-acks.md",
	},
	{
		name: "never-steer", member: NeverSteer, direct: true, affects: []releases{java.before("3.4.0").orUnknown(), franzGo.before("1.22.4").orUnknown()},
		problem:  "A consumer stays with a preferred replica that refuses it or has died: Java for 5 minutes, franz-go for 30.",
		upstream: []link{{"KAFKA-14379", "https://github.com/apache/kafka/pull/12956"}},
		remedy:   "It is never given a preferred replica, so it may read from outside its zone.",
		notice:   "Without a door, a consumer is never given a preferred replica, so it may read from outside its zone.",
		code:     "kafka/steer/replicas.go", journal: "relays.md#getting-clients-to-come-back",
	},
	{
		name: "wake-offsets", member: WakeOffsets, affects: []releases{librdkafka.from("2.10.0").orUnknown()},
		problem:  "Once it has dropped its group's coordinator, as it does if that leaves Metadata or all its connections close, `send_offsets_to_transaction` hangs until one of the producer's connections opens or closes, whatever its timeout.",
		upstream: []link{{"librdkafka 5511", "https://github.com/confluentinc/librdkafka/issues/5511"}},
		remedy:   "If its transaction has no offsets 2 s after AddOffsetsToTxn, that connection is closed. For as long as the producer then looks up its coordinator and has got no further, every node closes the connections from its host and `client.id` that have stayed unused for 4 s. The client connects again, and its transaction goes on.",
		code:     "kafka/api/24_add_to_txn_wake.go", journal: "bugs/librdkafka-offsets-hang.md",
	},
	{
		name: "no-fence", member: NoFence, affects: []releases{java.all(), librdkafka.all(), kafkaPython.all(), kafkaJS.all(), franzGo.all(), sarama.all(), kafkaGo.all()},
		problem: "Without idempotence, the first four may send a refused batch again behind later ones, and KafkaJS stored ones too. The others never use two nodes for a partition at once, so a refusal would only cost them time or attempts.",
		remedy:  "When its map changes, its batches wait for up to 1 s for those on the old route. It is refused only a batch that seems overtaken already, by its arrival or its timestamp.",
		code:    "log/order/spared.go", journal: "order-across-routes.md#clients-that-a-refusal-harms",
	},
	{
		name: "numbered-by-request", member: NumberedByRequest, affects: []releases{java.all()},
		problem: "It has no fence, but its correlation ids count across all its connections.",
		remedy:  "A straggler that comes after the wait is refused if its id is lower than that of a stored batch. Producers on one machine need different `client.id`s for that.",
		notice:  "Give producers without idempotence on one machine different `client.id`s, so that nodes can keep their batches in order.",
		code:    "kafka/compat/produce_sender.go", journal: "order-across-routes.md#clients-that-a-refusal-harms",
	},
	{
		name: "hush", member: Hush, affects: []releases{java.all(), kafkaPython.all()},
		problem: "Without idempotence, it reverses the batches that a stopping node refuses.",
		remedy:  "Before that node refuses anything, it asks the producer to pause (KIP-219) and answers what is in flight, for up to 250 ms. It closes the connection once its lanes are elsewhere. It closes an idle Java producer's connection at the start, and pauses the next in its reply to ApiVersions. For up to 1 s it still passes on the batches of any other that was idle, and pauses it with their acks.",
		code:    "kafka/steer/drain.go", journal: "bugs/l11-late-batches.md",
	},
	{
		name: "stay-paused", member: StayPaused, affects: []releases{kafkaPython.all()},
		problem: "It forgets a pause when its connection ends. It then connects to the stopping node again, and is refused after all. It also drops the acks that it reads together with the end of a connection, and sends their batches again.",
		remedy:  "Its paused connection stays open until that node exits. Without idempotence, a connection that is to end behind a reply is paused, and ends 250 ms later.",
		code:    "kafka/steer/drain.go", journal: "bugs/l11-late-batches.md",
	},
	{
		name: "early-refusals", member: EarlyRefusals, affects: []releases{librdkafka.all()},
		problem: "Without idempotence, it sends later batches to a new leader while the old one's refusals are still to come. It does not pause when asked.",
		remedy:  "A node that is to stop refuses its new batches at once, and answers those in flight for up to 250 ms, before Metadata names another node.",
		code:    "kafka/steer/drain.go", journal: "bugs/l11-late-batches.md",
	},
	{
		name: "numbered-by-time", member: NumberedByTime, affects: []releases{librdkafka.all(), kafkaPython.all(), franzGo.all(), sarama.all()},
		problem: "It has no fence, and only its timestamps tell which of two batches is the earlier.",
		remedy:  "The same, by each batch's first timestamp.",
		code:    "kafka/compat/produce_sender.go", journal: "order-across-routes.md#clients-that-a-refusal-harms",
	},

	{
		name: "old-produce-versions", affects: []releases{librdkafka.all()},
		problem:  "Some releases do not compress unless Produce v0 is advertised.",
		upstream: []link{{"librdkafka 4956", "https://github.com/confluentinc/librdkafka/issues/4956"}},
		remedy:   "Produce is advertised from v0, as in Kafka. The old record formats are refused.",
		code:     "kafka/api/00_produce.go",
	},
	{
		name: "doubled-nonce", affects: []releases{librdkafka.before("2.6.1")},
		problem:  "Its last SCRAM message has its own nonce twice.",
		upstream: []link{{"librdkafka 4895", "https://github.com/confluentinc/librdkafka/pull/4895"}},
		remedy:   "That message is accepted, if its proof holds.",
		code:     "auth/scram.go",
	},
	{
		name: "stray-readers", direct: true, affects: []releases{librdkafka.all()},
		problem: "A consumer can take a former owner for its preferred replica, and no error makes it leave.",
		remedy:  "Any node serves it. If a nudge does not move it, the node names its leader as the preferred replica.",
		code:    "kafka/steer/replicas.go", journal: "librdkafka-deadlock.md#a-second-way-to-stop",
	},
	{
		name: "routes-in-turn", affects: []releases{librdkafka.all()},
		problem: "A producer can stay with an old owner for good if older Metadata arrives right behind a refusal that names the new one.",
		remedy:  "A Metadata reply reads its routes only when its turn to be sent has come.",
		code:    "kafka/api/03_metadata.go", journal: "strict-again.md#what-the-new-faults-found",
	},
	{
		name: "servers-are-replicas", direct: true, affects: []releases{java.all()},
		problem: "A consumer goes to a preferred replica only if Metadata lists it as a replica.",
		remedy:  "The nodes that serve a partition in each zone are listed as replicas, and in sync.",
		code:    "kafka/api/03_metadata.go",
	},
	{
		name: "always-a-replica", direct: true, affects: []releases{java.all()},
		problem: "Release 3.9 takes a partition with no replica for a change of racks, and rebalances the group.",
		remedy:  "A partition that has no owner lists the node that was asked.",
		code:    "kafka/compat/racks.go", journal: "relays.md#racks-that-made-groups-rebalance",
	},
	{
		name: "send-back-both-ways", direct: true, affects: []releases{franzGo.all()},
		problem: "A consumer stays with a preferred replica that answers NOT_LEADER_OR_FOLLOWER, unless the leader has changed.",
		remedy:  "A node that refuses it also names its leader as the preferred replica, beside the error.",
		code:    "kafka/steer/replicas.go", journal: "relays.md#getting-clients-to-come-back",
	},
	{
		name: "reset-connections", affects: []releases{franzGo.all()},
		problem: "It takes an orderly close during a connection's first request for a missing password, and fails its appends.",
		remedy:  "A node that dies, stops with requests unanswered, or has no room for a connection, resets it.",
		code:    "kafka/transport/socket.go", journal: "strict-again.md#the-clients-fault-that-was-ours",
	},
	{
		name: "large-requests", affects: []releases{franzGo.all()},
		problem: "After a stall a producer sends up to 100 MB in one request, and sends the same again if the connection is closed.",
		remedy:  "A node stores the batches that it has memory for, and gives the rest a retriable error.",
		code:    "kafka/wire/produce_abridge.go", journal: "three-packages-at-the-front.md#a-request-that-does-not-fit",
	},
	{
		name: "renew-joins", member: RenewJoins, affects: []releases{franzGo.all()},
		problem: "A classic member retries a JoinGroup only for one session. If its rebalance has waited that long for a dead member, it gives up when its coordinator changes.",
		remedy:  "While a rebalance waits for a silent member, its JoinGroup gets MEMBER_ID_REQUIRED with its own id ten times in a session. It then sends a new one.",
		code:    "coordinator/group/classic_rebalance.go", journal: "bugs/c-long-join.md#the-fix-for-joins",
	},
	{
		name: "always-a-coordinator", affects: []releases{franzGo.all()},
		problem: "A member gives up its session if COORDINATOR_NOT_AVAILABLE follows a failure to dial.",
		remedy:  "While a group has no coordinator, a node names itself, and then holds its requests or answers NOT_COORDINATOR.",
		code:    "kafka/routes/coordinators.go",
	},
	{
		name: "leave-without-instance", affects: []releases{franzGo.all()},
		problem: "Under KIP-848, some releases leave out a static member's instance id when it leaves.",
		remedy:  "The member's id is enough.",
		code:    "coordinator/group/consumer_heartbeat.go",
	},
	{
		name: "questions-as-heartbeats", affects: []releases{sarama.all()},
		problem: "A member asks for offsets one partition at a time, and its heartbeats wait behind those questions until its session ends.",
		remedy:  "ListOffsets and OffsetFetch count as heartbeats of the member on that connection, until it has been idle for 5 s in all, and for 5 minutes at most.",
		code:    "kafka/api/12_heartbeat.go", journal: "other-peoples-clients.md#fresh-answers-are-slow-for-clients-that-ask-one-at-a-time",
	},
	{
		name: "lingering-brokers", direct: true, affects: []releases{kafkaGo.all()},
		problem: "A writer may fail an append for good, with BROKER_NOT_AVAILABLE, if one Metadata reply takes away both a partition's leader and that node.",
		remedy:  "For a client with no `client.id`, which is kafka-go's default, Metadata lists a node for 13 s after it has gone.",
		code:    "kafka/steer/metadata.go", journal: "suites-under-crews.md#what-the-suites-found",
	},
	{
		name: "only-events", affects: []releases{kafkaGo.all()},
		problem: "A reader delivers transactions' markers as events, and aborted events even with `ReadCommitted`.",
		remedy:  "Its replies leave those out. So its group's lag does not fall below 1 on a partition that ends with a marker.",
		code:    "kafka/compat/fetch_markers.go", journal: "bugs/kafka-go-reads-aborted.md",
	},
	{
		name: "deflection", direct: true, affects: []releases{kafkaGo.all()},
		problem: "A writer may spend all its attempts on a dead leader, if that is also the node that it asks for Metadata. It does not retry an append whose partition has no leader.",
		remedy:  "For a client with no `client.id` that asks about all topics, a node names others as leaders in place of itself. It names a leader even for a partition that has no owner.",
		code:    "kafka/steer/deflection.go", journal: "suites-under-crews.md#kafka-go-and-its-one-source-of-metadata",
	},
	{
		name: "one-leader", affects: []releases{kafkaJS.all()},
		problem: "If one of a `send`'s several leaders fails, a producer may drop those events and report success. If one batch of a request is refused, it sends all of them again.",
		remedy: "For a client that asks for Metadata v6 and does not name its software, one node leads every partition. " +
			"A node that is stopping refuses all of its request or none.",
		notice: "Metadata names one leader for every partition.",
		code:   "kafka/steer/one_leader.go", journal: "bugs/l9-kafkajs-one-leader.md",
	},
	{
		name: "one-connection", affects: []releases{kafkaJS.all(), sarama.all()},
		problem: "After an abort, a batch on an old connection is refused once. KafkaJS then lets its next `send` go first, and Sarama 1.38 fails the transaction.",
		remedy: "One node leads every partition and coordinates the client's transactions, so a batch follows AddPartitionsToTxn on one connection, and is not refused. " +
			"Of Sarama, that is for a release before 1.41 whose `Version` is 2.4 or later.",
		code: "kafka/api/added_partitions.go", journal: "bugs/kafkajs-overlapping-sends.md",
	},
	{
		name: "redealt-events", affects: []releases{kafkaJS.all()},
		problem: "A producer deals events with no key to other partitions at each attempt, so even with idempotence a retry looks new.",
		remedy: "After a node has failed, or a request was left in doubt, a batch with the events that its producer last stored in another partition gets REQUEST_TIMED_OUT. " +
			"It is taken when its turn comes back to that partition. If that would take over five retries, the `send` fails at once with UNKNOWN_SERVER_ERROR, though it may be stored.",
		code: "kafka/api/00_produce_redealt.go", journal: "bugs/kafkajs-unkeyed-duplicates.md",
	},
	{
		name: "stand-in", direct: true, affects: []releases{aiokafka.all()},
		problem: "If a partition has no leader, a producer drops a batch that has waited for 40 s. An idempotent one then gets OUT_OF_ORDER_SEQUENCE_NUMBER there until it is restarted.",
		remedy:  "For a client that asks for Metadata v5 or less and does not name its software, the node that answers leads such a partition. It refuses the batch, and the client tries again.",
		code:    "kafka/steer/metadata.go", journal: "bugs/aiokafka-sequence-gap.md",
	},
	{
		name: "whole-replies", affects: []releases{kafkaJS.all()},
		problem: "If any partition of a fetch has an error, a consumer drops the events of all the others and joins its group anew.",
		remedy: "While slow puts keep a member from telling a quiet partition's end, that partition is left out of a reply that has events. " +
			"That is for a client that sends Fetch v8 or v11 with no session, and does not name its software.",
		code: "kafka/compat/fetch.go", journal: "bugs/l14-member-behind.md",
	},
	{
		name: "blank-aborts", affects: []releases{kafkaJS.all()},
		problem: "A consumer takes an event whose key is four zero bytes for the end of an aborted transaction, and delivers the rest of that.",
		remedy:  "Under `read_committed` it gets a marker in place of each run of aborted batches, if one of them is compressed or has those bytes.",
		code:    "kafka/compat/fetch_markers.go", journal: "bugs/kafkajs-key-zero.md",
	},
	{
		name: "doom-at-a-denial", affects: []releases{aiokafka.all()},
		problem: "A producer that is denied a group aborts without telling any node, and its next commit takes the aborted events in.",
		remedy:  "If it has added anything, that next commit gets INVALID_TXN_STATE. That is for a client that sends v0 and does not name its software.",
		code:    "kafka/api/transactions.go", journal: "bugs/aiokafka-abort-is-committed.md",
	},
	{
		name: "top-up", affects: []releases{kafkaJS.all()},
		problem: "A consumer commits after each partition's part of a fetch, and waits, so a backlog that comes in scraps takes several times as long.",
		remedy:  "For a client that is in no row of the first table, and is new or has been away, a fetch of many partitions waits up to 3 s for the rest of them.",
		code:    "kafka/api/01_fetch_topup.go", journal: "suites-under-crews.md#kafkajs-and-scraps",
	},
	{
		name: "keep-transaction-connection", affects: []releases{kafkaJS.all()},
		problem: "A transactional producer repeats neither EndTxn nor TxnOffsetCommit if its connection is closed, as Driftlog does after an abort or a change of coordinator.",
		remedy: "TxnOffsetCommit v1 gets UNKNOWN_TOPIC_OR_PARTITION instead, the only code that it retries. EndTxn is taken on any connection if the `clientId` contains `kafkajs`, as the default does: " +
			"keep that in the name, or a commit may fail after a takeover or a move.",
		notice: "Keep `kafkajs` in a transactional producer's `clientId`, or a commit may fail after its coordinator moves.",
		code:   "kafka/compat/transactions.go", journal: "coordinating-transactions.md#clients",
	},
	{
		name: "max-timestamp", affects: []releases{sarama.all()},
		problem:  "Some releases do not fill in a batch's greatest timestamp, which lookups by time need.",
		upstream: []link{{"Sarama 3108", "https://github.com/IBM/sarama/pull/3108"}},
		remedy:   "A wrong one is corrected, as in Kafka.",
		code:     "batch/validate.go",
	},
}
