package group

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/store"
)

const (
	testGroup        = "ledger"
	sessionTimeout   = 10 * time.Second
	rebalanceTimeout = 30 * time.Second
)

var testShard = format.ShardOf(testGroup)

// An owner is one node's shards, with groups as their tenant.
type owner struct {
	*shard.Host
	*Coordinator
}

// A rig is one shard's coordinator, with a chain and a clock that move only when told to.
type rig struct {
	owner
	t            testing.TB
	topics       *fakeTopics
	stored       map[string][]byte
	chain        *fakeChain
	storeTime    time.Time
	skew         store.Skew
	opens        uint32
	sent         []part.Message
	behind       bool
	latency      time.Duration
	hurriedUntil time.Time
	// These are for the next owner.
	maxBytes int
	logger   *slog.Logger
	// shard is the one that it serves, and elsewhere what it hears of the others.
	shard     format.Shard
	elsewhere func() []format.ShardSize
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, topics: &fakeTopics{}, stored: map[string][]byte{}, storeTime: time.Unix(1_800_000_000, 0), shard: testShard}
	r.logger = slog.New(slog.DiscardHandler)
	r.topics.create("payments", 6)
	r.takeOver()
	return r
}

// takeOver starts a new owner from what is stored. The last one is not told, and is returned.
func (r *rig) takeOver() (zombie owner, sealed *fakeChain) {
	zombie, sealed = r.owner, r.chain
	if sealed != nil {
		sealed.sealed = true
	}
	r.opens++
	r.chain = &fakeChain{stored: r.stored}
	r.owner = r.open(r.chain)
	return zombie, sealed
}

func (r *rig) open(chain shard.Chain) owner {
	host := shard.NewHost(shard.Config{
		Skew:      func() store.Skew { return r.skew },
		StoreTime: func() time.Time { return r.storeTime.Truncate(time.Second) }, // as HTTP dates are
		MaxBytes:  r.maxBytes, Logger: r.logger, Elsewhere: r.elsewhere,
	})
	seed := func() [32]byte { return [32]byte{byte(r.opens), byte(r.opens >> 8)} }
	o := owner{host, NewCoordinator(host, Config{
		Topics: r.topics, Seed: seed, Send: func(m part.Message) { r.sent = append(r.sent, m) }, Now: func() time.Time { return r.storeTime },
		Behind: func() bool { return r.behind }, StoreLatency: func() time.Duration { return r.latency }, Hurry: func(until time.Time) { r.hurriedUntil = until },
	})}
	o.Open(r.shard, maps.Clone(r.stored), chain)
	return o
}

// machine is that of the only open shard, or nil.
func (o owner) machine() (only *machine) {
	o.machines.Inspect(func(m *machine) { only = m })
	return only
}

// pass lets time go by, with the store answering at once.
func (r *rig) pass(d time.Duration) {
	for ; d > 0; d -= maxTickGap {
		r.storeTime = r.storeTime.Add(min(d, maxTickGap))
		r.Tick(min(d, maxTickGap))
		r.chain.finishAll()
	}
}

// outcome lets the store answer, and returns what the client is told.
func outcome[A any](r *rig, p shard.Pending[A]) (A, error) {
	r.t.Helper()
	r.chain.finishAll()
	if !p.Ready() {
		r.t.Fatal("the request is still waiting")
	}
	return p.Wait(context.Background())
}

func answer[A any](r *rig, p shard.Pending[A]) A {
	r.t.Helper()
	a, err := outcome(r, p)
	if err != nil {
		r.t.Fatalf("refused: %v", err)
	}
	return a
}

func wantRefusal[A any](r *rig, p shard.Pending[A], want error) {
	r.t.Helper()
	if a, err := outcome(r, p); !errors.Is(err, want) {
		r.t.Fatalf("got %+v, %v; want %v", a, err, want)
	}
}

func wantWaiting[A any](r *rig, p shard.Pending[A]) {
	r.t.Helper()
	if p.Ready() {
		a, err := p.Wait(context.Background())
		r.t.Fatalf("answered too soon: %+v, %v", a, err)
	}
}

func wantEqual[T any](r *rig, got, want T) {
	r.t.Helper()
	if !reflect.DeepEqual(got, want) {
		r.t.Fatalf("got %+v, want %+v", got, want)
	}
}

var outsider = Identity{Generation: NoGeneration}

// payments is a partition of the topic that every rig starts with.
func payments(index int32) format.Partition { return format.Partition{Topic: 1, Index: index} }

func (r *rig) commit(from Identity, p format.Partition, offset int64) shard.Pending[[]error] {
	return r.Commit(CommitRequest{Group: testGroup, From: from, Commits: []Commit{{Partition: p, Offset: offset}}})
}

func (r *rig) fetch() shard.Pending[[]Commit] {
	return r.Fetch(FetchRequest{Group: testGroup, From: outsider, All: true})
}

func (r *rig) listings() []Listing {
	return answer(r, ask[[]Listing](r.Coordinator, testGroup, ListRequest{}))
}

// A fakeChain decides its calls in order, when told to. Once sealed it fails them.
type fakeChain struct {
	stored map[string][]byte
	calls  []chainCall
	sealed bool
}

type chainCall struct {
	records []format.ShardRecord
	done    func(error)
}

func (c *fakeChain) Write(records []format.ShardRecord, done func(error)) {
	c.calls = append(c.calls, chainCall{records, done})
}

func (c *fakeChain) Confirm(_ format.Shard, done func(error)) { c.Write(nil, done) }

// storeOne stores the first call's records, and returns its callback.
func (c *fakeChain) storeOne() func(error) {
	call := c.calls[0]
	c.calls = c.calls[1:]
	if c.sealed {
		return func(error) { call.done(errors.New("sealed")) }
	}
	for _, record := range call.records {
		if c.stored[record.Key] = record.Value; len(record.Value) == 0 {
			delete(c.stored, record.Key)
		}
	}
	return call.done
}

// refuse fails one call ahead of its turn, as a lane does that is handing the shard over.
func (c *fakeChain) refuse(index int) {
	call := c.calls[index]
	c.calls = slices.Delete(c.calls, index, index+1)
	call.done(errors.New("handing over"))
}

func (c *fakeChain) finishAll() {
	for len(c.calls) > 0 {
		c.storeOne()(nil)
	}
}

type fakeTopics struct {
	topics []*catalog.Topic
	lastID format.TopicID
	// trashed is the one deleted topic that is in the trash, or 0.
	trashed format.TopicID
}

func (f *fakeTopics) create(name string, partitions int) *catalog.Topic {
	f.lastID++
	topic := &catalog.Topic{ID: f.lastID, UUID: [16]byte{byte(f.lastID)}, Name: name, Lanes: make([]format.LaneID, partitions)}
	f.topics = append(f.topics, topic)
	return topic
}

func (f *fakeTopics) delete(name string) {
	f.topics = slices.DeleteFunc(f.topics, func(t *catalog.Topic) bool { return t.Name == name })
}

func (f *fakeTopics) find(match func(*catalog.Topic) bool) *catalog.Topic {
	if i := slices.IndexFunc(f.topics, match); i >= 0 {
		return f.topics[i]
	}
	return nil
}

func (f *fakeTopics) TopicByName(name string) *catalog.Topic {
	return f.find(func(t *catalog.Topic) bool { return t.Name == name })
}

func (f *fakeTopics) TopicByUUID(uuid [16]byte) *catalog.Topic {
	return f.find(func(t *catalog.Topic) bool { return t.UUID == uuid })
}

func (f *fakeTopics) TopicByID(id format.TopicID) *catalog.Topic {
	return f.find(func(t *catalog.Topic) bool { return t.ID == id })
}

func (f *fakeTopics) TopicTrashed(id format.TopicID) bool { return id != 0 && id == f.trashed }

func (f *fakeTopics) TopicDeleted(id format.TopicID) bool {
	return id <= f.lastID && f.TopicByID(id) == nil && !f.TopicTrashed(id)
}

func (f *fakeTopics) AllTopics() []*catalog.Topic         { return f.topics }
func (f *fakeTopics) RefreshTopics(context.Context) error { return nil }
