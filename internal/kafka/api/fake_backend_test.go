package api

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
)

const fakeLeaderEpoch = 3

var otherBroker = wire.Broker{ID: 2, Host: "other", Port: 9092, Zone: "b"}

// A fakeBackend is one node that keeps its topics in memory. Tests steer it through change.
type fakeBackend struct {
	inDoubt atomic.Bool

	wide *steer.WideClients
	// catchUp is set while the node is behind.
	catchUp atomic.Pointer[func() error]
	// noGroupOwner is set while no group has an owner.
	noGroupOwner atomic.Bool

	crew   []wire.Broker
	mu     sync.Mutex
	self   wire.Broker
	topics map[string]*catalog.Topic
	lastID format.TopicID
	logs   map[format.Partition][][]byte
	// unstable is how many of each log's last offsets are, and aborts are told with any batches.
	unstable    int64
	aborts      []format.Abort
	changed     chan struct{}
	policy      atomic.Pointer[auth.Policy]
	fixedRoutes atomic.Uint64

	appendWith func([]lane.Append) // if set, it takes the place of Append

	overrides map[string]string // the cluster's
	firstUses atomic.Int32
	creating  chan struct{} // if set, CreateOnFirstUse waits until it is closed

	unseen                  map[string]bool // topics that only RefreshTopics reveals
	storeDown, stopping     bool
	storeDelay              time.Duration // of each round trip
	faults                  map[format.Partition]error
	loading, undecided      map[format.Partition]bool
	moved                   map[format.Partition]bool // to otherBroker, by the time that AwaitOwners returns
	ownerless               map[format.Partition]bool
	inTransit               map[format.Partition]bool // of those, and held by otherBroker
	mirrored                map[format.Partition]bool // by otherBroker
	stuck                   chan error                // if set, AwaitOwners waits for its context, and says why that ended
	settled                 bool                      // AwaitOwners has been called
	policySpreadsIn         time.Duration             // how long a change takes to reach the other nodes
	holding                 bool                      // appends wait in held
	held                    []*lane.Append
	steered                 map[format.Partition]bool // to otherBroker
	storeless               bool
	silent, shunned, spared []int32
	// crewOwner is the owner that steering is told of, if that is not this node.
	crewOwner int32
	raises    int32
	idle      []wire.Broker // listed, and leading nothing

	lingers     atomic.Bool
	coordinator atomic.Pointer[wire.Broker] // if it is another
}

func (f *fakeBackend) Lingers() bool { return f.lingers.Load() }

func (f *fakeBackend) Forwards() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.stopping
}

func (f *fakeBackend) Deputies(format.LaneID) []wire.Broker {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.idle
}

func (f *fakeBackend) Interim(p format.Partition) (wire.Broker, int32, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return otherBroker, fakeLeaderEpoch, f.inTransit[p]
}

func newFakeBackend() *fakeBackend {
	return &fakeBackend{
		self: wire.Broker{ID: 1, Host: "self", Port: 9092}, topics: map[string]*catalog.Topic{},
		logs: map[format.Partition][][]byte{}, changed: make(chan struct{}), unseen: map[string]bool{},
		faults: map[format.Partition]error{}, loading: map[format.Partition]bool{}, moved: map[format.Partition]bool{},
		wide: new(steer.WideClients),
	}
}

func (b *fakeBackend) Policy() *auth.Policy { return cmp.Or(b.policy.Load(), auth.EmptyPolicy) }

func (b *fakeBackend) ChangePolicy(_ context.Context, plan func(*auth.Policy) format.AccessChange) error {
	b.mu.Lock()
	defer time.Sleep(b.policySpreadsIn)
	defer b.mu.Unlock()
	next, err := b.Policy().With(plan(b.Policy()))
	if err == nil {
		b.policy.Store(next)
	}
	return err
}

// change runs edit under the lock, and wakes the readers.
func (b *fakeBackend) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	close(b.changed)
	b.changed = make(chan struct{})
}

func (b *fakeBackend) AllTopics() []*catalog.Topic {
	b.mu.Lock()
	defer b.mu.Unlock()
	seen := slices.DeleteFunc(slices.Collect(maps.Values(b.topics)), func(t *catalog.Topic) bool { return b.unseen[t.Name] })
	slices.SortFunc(seen, func(x, y *catalog.Topic) int { return strings.Compare(x.Name, y.Name) })
	return seen
}

func (b *fakeBackend) TopicByName(name string) *catalog.Topic {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unseen[name] {
		return nil
	}
	return b.topics[name]
}

func (b *fakeBackend) TopicByUUID(uuid [16]byte) *catalog.Topic {
	return b.TopicByName(strings.TrimRight(string(uuid[:]), "\x00"))
}

func fakeUUID(name string) (uuid [16]byte) {
	copy(uuid[:], name)
	return uuid
}

// roundTrip waits as a request to the store would.
func (b *fakeBackend) roundTrip(ctx context.Context) error {
	b.mu.Lock()
	delay := b.storeDelay
	b.mu.Unlock()
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	for {
		b.mu.Lock()
		down, changed := b.storeDown, b.changed
		b.mu.Unlock()
		if !down {
			return ctx.Err()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (b *fakeBackend) RefreshTopics(ctx context.Context) error {
	err := b.roundTrip(ctx)
	if err == nil {
		b.change(func() { clear(b.unseen) })
	}
	return err
}

func (b *fakeBackend) InDoubt() bool { return b.inDoubt.Load() }

type boundKey struct{}

func (b *fakeBackend) Bind(ctx context.Context, arrivedAt time.Time) context.Context {
	return context.WithValue(ctx, boundKey{}, arrivedAt)
}

func (b *fakeBackend) Behind() bool { return b.catchUp.Load() != nil }

func (b *fakeBackend) CatchUp(context.Context) error { return (*b.catchUp.Load())() }

func (b *fakeBackend) CreateTopic(ctx context.Context, name string, partitions int32, overrides map[string]string, dryRun bool) (*catalog.Topic, error) {
	if partitions == catalog.DefaultPartitions {
		partitions = b.ClusterSettings().Partitions
	}
	switch err := b.RefreshTopics(ctx); {
	case err != nil:
		return nil, err
	case pause.PermitOf(ctx).Check() != nil:
		return nil, pause.ErrOld
	case !catalog.IsLegalName(name):
		return nil, catalog.ErrBadName
	case b.TopicByName(name) != nil:
		return nil, catalog.ErrTopicExists
	case partitions < 1 || partitions > 10_000:
		return nil, catalog.ErrBadPartitions
	}
	topic := &catalog.Topic{Name: name, UUID: fakeUUID(name), Lanes: make([]format.LaneID, partitions), Overrides: overrides}
	b.change(func() { b.lastID++; topic.ID = b.lastID })
	return topic, b.store(topic, dryRun)
}

func (b *fakeBackend) CreateOnFirstUse(ctx context.Context, name string) error {
	if b.firstUses.Add(1); b.creating != nil {
		select {
		case <-b.creating:
		case <-ctx.Done():
		}
	}
	_, err := b.CreateTopic(ctx, name, catalog.DefaultPartitions, nil, false)
	return err
}

func (b *fakeBackend) ClusterSettings() catalog.ClusterSettings {
	b.mu.Lock()
	defer b.mu.Unlock()
	settings, _ := catalog.ParseClusterSettings(b.overrides)
	settings.Merges = true
	return settings
}

func (b *fakeBackend) ConfigureCluster(_ context.Context, edit func(map[string]string), dryRun bool) error {
	overrides := maps.Collect(maps.All(b.ClusterSettings().Overrides))
	edit(overrides)
	_, err := catalog.ParseClusterSettings(overrides)
	if err == nil && !dryRun {
		b.change(func() { b.overrides = overrides })
	}
	return err
}

func (b *fakeBackend) store(topic *catalog.Topic, dryRun bool) (err error) {
	if topic.Settings, err = catalog.ParseSettings(topic.Overrides); err == nil && !dryRun {
		b.change(func() { b.topics[topic.Name] = topic })
	}
	return err
}

func (b *fakeBackend) copyOf(id format.TopicID) *catalog.Topic {
	for _, topic := range b.AllTopics() {
		if topic.ID == id {
			return new(*topic)
		}
	}
	return nil
}

func (b *fakeBackend) GrowTopic(_ context.Context, id format.TopicID, partitions int32, dryRun bool) error {
	topic := b.copyOf(id)
	if topic == nil || partitions <= topic.Partitions() || partitions > 10_000 {
		return catalog.ErrBadPartitions
	}
	topic.Lanes = make([]format.LaneID, partitions)
	return b.store(topic, dryRun)
}

func (b *fakeBackend) ConfigureTopic(_ context.Context, id format.TopicID, edit func(map[string]string), dryRun bool) error {
	topic := b.copyOf(id)
	if topic == nil {
		return catalog.ErrUnknownTopic
	}
	topic.Overrides = maps.Collect(maps.All(topic.Overrides))
	edit(topic.Overrides)
	return b.store(topic, dryRun)
}

func (b *fakeBackend) DeleteTopic(_ context.Context, id format.TopicID) error {
	b.change(func() { maps.DeleteFunc(b.topics, func(_ string, t *catalog.Topic) bool { return t.ID == id }) })
	return nil
}

func (b *fakeBackend) ClusterID() string { return "fake" }
func (b *fakeBackend) Self() wire.Broker { return b.self }

func (b *fakeBackend) Coordinator(context.Context, string, bool) (wire.Broker, bool) {
	return *cmp.Or(b.coordinator.Load(), &b.self), true
}

func (b *fakeBackend) Home(string) (wire.Broker, bool) {
	if b.noGroupOwner.Load() {
		return wire.Broker{ID: -1}, false
	}
	return b.self, false
}

func (b *fakeBackend) Brokers() []wire.Broker {
	b.mu.Lock()
	defer b.mu.Unlock()
	return append([]wire.Broker{b.self}, b.idle...)
}

// Nodes has one crew, of all that are listed. Each client's map has them all, but for the spared.
func (b *fakeBackend) Nodes() steer.Nodes {
	b.mu.Lock()
	defer b.mu.Unlock()
	crew, epoch, spared := steer.Crew{Owner: cmp.Or(b.crewOwner, b.self.ID)}, fakeLeaderEpoch+b.raises, b.spared
	for _, member := range b.idle {
		crew.Members = append(crew.Members, member.ID)
	}
	crew.For = func(compat.Client) []int32 {
		return slices.DeleteFunc(append([]int32{crew.Owner}, crew.Members...), func(id int32) bool { return slices.Contains(spared, id) })
	}
	return steer.Nodes{
		Brokers: append([]wire.Broker{b.self}, b.idle...), Silent: b.silent, Shunned: b.shunned, Crews: []steer.Crew{crew},
		LeaderEpoch: func(format.Partition) int32 { return epoch }, StoreSilent: b.storeless, Storeless: b.storeless,
	}
}

func (b *fakeBackend) Server(topic *catalog.Topic, index int32) (wire.Broker, int32, bool) {
	p := format.Partition{Topic: topic.ID, Index: index}
	b.mu.Lock()
	mirrored := b.mirrored[p]
	b.mu.Unlock()
	if mirrored {
		return otherBroker, fakeLeaderEpoch, true
	}
	return b.Leader(p)
}

func (b *fakeBackend) CrewOf(format.Partition) (format.LaneID, bool) { return 0, true }
func (b *fakeBackend) LaneOf(format.Partition) (format.LaneID, bool) { return 0, true }

func (b *fakeBackend) InCrew(format.LaneID) bool { return false }

func (b *fakeBackend) Map(client compat.Client) steer.Map {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.crew == nil {
		return nil
	}
	return fakeMap{b.crew[client.Key%uint64(len(b.crew))]}
}

// A fakeMap sends all but partition 0 to one member.
type fakeMap struct{ member wire.Broker }

func (m fakeMap) Pick(_ format.LaneID, p format.Partition) (int32, bool) {
	return m.member.ID, p.Index > 0
}
func (m fakeMap) Picked() []wire.Broker { return []wire.Broker{m.member} }

// RoutesVersion is new each time, unless a test has fixed it.
func (b *fakeBackend) RoutesVersion() uint64 { return cmp.Or(b.fixedRoutes.Load(), rand.Uint64()) }

func (b *fakeBackend) AwaitServers(ctx context.Context) { b.AwaitOwners(ctx) }

func (b *fakeBackend) AwaitOwners(ctx context.Context) {
	b.mu.Lock()
	stuck := b.stuck
	b.settled = stuck == nil
	b.mu.Unlock()
	if stuck != nil {
		<-ctx.Done()
		stuck <- ctx.Err()
	}
}

func (b *fakeBackend) Leader(p format.Partition) (wire.Broker, int32, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ownerless[p] {
		return wire.Broker{}, fakeLeaderEpoch, false
	}
	if b.moved[p] {
		return otherBroker, fakeLeaderEpoch + 1, b.settled
	}
	return b.self, fakeLeaderEpoch + b.raises, true
}

func (b *fakeBackend) NewProducerID(ctx context.Context) (int64, error) { return 7, b.roundTrip(ctx) }

func (b *fakeBackend) Append(appends []lane.Append) {
	b.mu.Lock()
	if with := b.appendWith; with != nil {
		b.mu.Unlock()
		with(appends)
		return
	}
	for i := range appends {
		b.held = append(b.held, &appends[i])
	}
	holding := b.holding
	b.mu.Unlock()
	if !holding {
		b.commit(func(*lane.Append) bool { return true })
	}
}

func (b *fakeBackend) heldAppends() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.held)
}

func (b *fakeBackend) stopHolding() {
	b.change(func() { b.holding = false })
	b.commit(func(*lane.Append) bool { return true })
}

// commit decides the held appends that are chosen.
func (b *fakeBackend) commit(chosen func(*lane.Append) bool) {
	var decided []*lane.Append
	b.change(func() {
		b.held = slices.DeleteFunc(b.held, func(a *lane.Append) bool {
			if !chosen(a) {
				return false
			}
			if a.Err = b.faultOf(a.Partition); a.Err == nil {
				a.Offset = b.end(a.Partition)
				stored := batch.Batch(bytes.Clone(a.Batch))
				stored.Place(a.Offset, fakeLeaderEpoch)
				b.logs[a.Partition] = append(b.logs[a.Partition], stored)
			}
			decided = append(decided, a)
			return true
		})
	})
	for _, a := range decided {
		a.Waiter.Done()
	}
}

func (b *fakeBackend) faultOf(p format.Partition) error {
	if b.moved[p] {
		return lane.ErrNotOwner
	}
	return b.faults[p]
}

func (b *fakeBackend) end(p format.Partition) int64 {
	if log := b.logs[p]; len(log) > 0 {
		return batch.Batch(log[len(log)-1]).NextOffset()
	}
	return 0
}

func (b *fakeBackend) Read(_ context.Context, reads []lane.Read, maxBytes int) lane.Watch {
	b.mu.Lock()
	defer b.mu.Unlock()
	total := 0
	for i := range reads {
		read := &reads[i]
		read.End, read.Err, read.Loading = b.end(read.Partition), b.faultOf(read.Partition), b.loading[read.Partition]
		if read.Err == nil && (read.Offset < 0 || read.Offset > read.End) {
			read.Err = lane.ErrOutOfRange
		}
		if b.undecided[read.Partition] && read.Offset == read.End {
			read.Start, read.End, read.Loading, read.Undecided = -1, -1, true, true
			continue
		}
		if read.Unstable = min(b.unstable, read.End); read.Committed {
			read.Aborts = b.aborts
		}
		for _, stored := range b.logs[read.Partition] {
			fits := total == 0 || total+len(stored) <= maxBytes && read.Bytes+len(stored) <= read.MaxBytes
			if read.Err != nil || read.Loading || !fits || batch.Batch(stored).BaseOffset() >= read.Limit() {
				break
			}
			if batch.Batch(stored).NextOffset() > read.Offset {
				read.Batches, read.Bytes, total = append(read.Batches, stored), read.Bytes+len(stored), total+len(stored)
			}
		}
	}
	return lane.Watch{Changed: b.changed}
}

// DeleteRecords deletes nothing. Its answer shows what was asked.
// DescribeProducers knows one producer, whose transaction is open from the offset that is the partition's index.
func (b *fakeBackend) DescribeProducers(_ context.Context, listings []lane.ProducerListing) {
	for i := range listings {
		listings[i].Producers = []lane.Enrolled{{ID: 7, Epoch: 1, LastSequence: 2, OpenFrom: int64(listings[i].Partition.Index)}}
	}
}

func (b *fakeBackend) DeleteRecords(ctx context.Context, deletions []lane.Deletion) {
	err := cmp.Or(b.roundTrip(ctx), pause.PermitOf(ctx).Check())
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range deletions {
		deletions[i].Start, deletions[i].Err = deletions[i].Before, err
	}
}

const fakePartitionBytes = 1 << 40

func (b *fakeBackend) Lookup(ctx context.Context, lookups []lane.Lookup) {
	err := b.roundTrip(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range lookups {
		l := &lookups[i]
		if l.Err = err; err == nil {
			l.Err = b.faultOf(l.Partition)
		}
		// The answer shows what was asked.
		l.Offset, l.Timestamp, l.Epoch = int64(l.Question), l.Argument, fakeLeaderEpoch
		if l.Question == lane.Latest || l.Question == lane.EndOfEpoch {
			l.Offset = b.end(l.Partition)
		}
		l.Bytes = fakePartitionBytes
	}
}

func (b *fakeBackend) ZoneServers(p format.Partition) []wire.Broker {
	if _, steered := b.Steer("", &lane.Read{Partition: p}); steered {
		return []wire.Broker{otherBroker}
	}
	return nil
}

func (b *fakeBackend) Steer(_ string, read *lane.Read) (int32, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	read.End = int64(len(b.logs[read.Partition]))
	return otherBroker.ID, b.steered[read.Partition]
}

func (b *fakeBackend) ServesZone(zone string, _ format.Partition) bool { return zone == "here" }

func (b *fakeBackend) Sent([]lane.Read) {}

func (b *fakeBackend) WideNodes(client compat.Client) ([]int32, steer.Width) {
	keys := slices.DeleteFunc(b.wide.Keys(time.Now()), func(key uint32) bool { return key != uint32(client.Key) })
	if len(keys) == 0 {
		return nil, 0
	}
	return []int32{b.Self().ID}, steer.Width(len(keys))
}

// backendOf has one fake play every part.
func backendOf(fake any) Backend {
	return Backend{
		Appender: fake.(Appender), Reader: fake.(Reader), ReadMeter: fake.(ReadMeter),
		RecordDeleter: fake.(RecordDeleter), ProducerIDs: fake.(ProducerIDs), ProducerDescriber: fake.(ProducerDescriber),
		Topics: fake.(Topics), Admin: fake.(Admin), Access: fake.(Access),
		Routes: fake.(Routes), Coordinators: fake.(Coordinators), Cluster: fake.(steer.Cluster),
	}
}
