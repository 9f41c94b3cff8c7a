// Package history tests a lane with its chores, its cold reader and verify, over minutes and
// hours of virtual time.
package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/log/tail"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
)

const (
	latency   = 50 * time.Millisecond
	tailBytes = 1 << 20
	// passBytes makes a base's packs 8 KiB, and its map 545 keys.
	passBytes = 32 << 10
	// settled is long enough for a lane that has fallen idle to pack and collect.
	settled = 90 * time.Second
)

// A rig is one bucket with one lane, and what has been acknowledged on it.
type rig struct {
	*testing.T
	bucket  *driver.Memory
	catalog *catalog.Catalog
	owners  []*owner
	// rootBytes is as in [laneio.Config].
	rootBytes func() int64

	mu    sync.Mutex
	acked map[format.Partition]map[int64]batch.Batch
}

func run(t *testing.T, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, bucket: driver.NewMemory(), acked: map[format.Partition]map[int64]batch.Batch{}}
		r.catalog = catalog.New(r.client(), func() catalog.Layout { return catalog.Layout{} }, func() {})
		r.must(r.bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{}.Encode()}))
		defer func() {
			for _, o := range r.owners {
				o.Abandon()
				o.link.thaw()
			}
			time.Sleep(time.Minute)
		}()
		story(r)
	})
}

func (r *rig) client() *driver.Driver { return driver.NewDriver(r.bucket, driver.DriverOptions{}) }

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) change(plan catalog.Plan) {
	r.must(r.catalog.Change(r.Context(), plan))
	if n := len(r.owners); n > 0 {
		r.owners[n-1].place()
	}
}

// topic makes a topic, with settings as name, value, name, value, and returns its partitions.
func (r *rig) topic(count int32, settings ...string) (partitions []format.Partition) {
	name, overrides := fmt.Sprint("topic", r.catalog.Snapshot().Slots()), map[string]string{}
	for i := 0; i < len(settings); i += 2 {
		overrides[settings[i]] = settings[i+1]
	}
	r.change(catalog.Create(name, format.NewNonce(), count, overrides, nil))
	for index := range count {
		partitions = append(partitions, format.Partition{Topic: r.catalog.Snapshot().TopicByName(name).ID, Index: index})
	}
	return partitions
}

func (r *rig) keys(prefix string) (keys []string) {
	objects, _ := r.bucket.List(r.Context(), prefix, "", math.MaxInt)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func (r *rig) verify() *verify.Report {
	report, err := verify.Run(r.Context(), r.client(), func(verify.Progress) {})
	r.must(err)
	return report
}

// wantTidy checks an idle bucket: nothing damaged, and nothing but packs that are needed, two
// checkpoints, the closing seals, and the empty segment between the checkpoints.
func (r *rig) wantTidy() {
	r.Helper()
	report := r.verify()
	slots, checkpoints := r.keys(format.SlotsPrefix(0)), r.keys(format.CheckpointsPrefix(0))
	if len(report.Problems)+report.DeadPacks > 0 || len(slots) != len(r.keys(format.OpensPrefix(0))) || len(checkpoints) != 2 {
		r.Fatalf("%+v in %q", report, r.keys(""))
	}
}

// A link is one node's way to the bucket. Once it is frozen, as by a pause, whatever is on it
// stays there until it is thawed, and then goes on however late that is.
type link struct {
	*driver.Memory
	mu sync.Mutex
	// freezes is asked about each request on its way to the store and on its way back.
	freezes func(op store.Op, key string) bool
	// delay, if set, is added to a request.
	delay func(op store.Op, key string) time.Duration
	// fault, if set, lasts until it is taken away.
	fault    *fault
	frozen   chan struct{}
	requests []string
	// dateError is how wrong the next reading of the store's clock is.
	dateError time.Duration
}

func (l *link) Time() (now time.Time) {
	l.set(func() { now, l.dateError = time.Now().Add(l.dateError), 0 })
	return now
}

func (l *link) pass(op store.Op, key string) {
	time.Sleep(latency / 2)
	l.mu.Lock()
	if l.frozen == nil && l.freezes != nil && l.freezes(op, key) {
		l.frozen, l.freezes = make(chan struct{}), nil
	}
	frozen := l.frozen
	l.mu.Unlock()
	if frozen != nil {
		<-frozen
	}
}

func (l *link) set(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *link) freeze() { l.set(func() { l.freezes = func(store.Op, string) bool { return true } }) }

func (l *link) isFrozen() (frozen bool) {
	l.set(func() { frozen = l.frozen != nil })
	return frozen
}

func (l *link) thaw() {
	l.set(func() {
		if l.freezes = nil; l.frozen != nil {
			close(l.frozen)
			l.frozen = nil
		}
	})
}

// count is how many requests of a kind there have been below a prefix.
func (l *link) count(op store.Op, prefix string) (n int) {
	l.set(func() {
		for _, request := range l.requests {
			if strings.HasPrefix(request, fmt.Sprint(op, " ", prefix)) {
				n++
			}
		}
	})
	return n
}

func (l *link) carry(op store.Op, key string) (back func()) {
	var delay time.Duration
	l.set(func() {
		if l.requests = append(l.requests, fmt.Sprint(op, " ", key)); l.delay != nil {
			delay = l.delay(op, key)
		}
	})
	time.Sleep(delay)
	l.pass(op, key)
	return func() { l.pass(op, key) }
}

func (l *link) Put(ctx context.Context, key string, body [][]byte) error {
	defer l.carry(store.Put, key)()
	if err := l.suffer(ctx, store.Put, key); err != nil {
		return err
	}
	return l.Memory.Put(ctx, key, body)
}

func (l *link) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	defer l.carry(store.Claim, key)()
	return l.Memory.PutIfAbsent(ctx, key, body)
}

func (l *link) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	defer l.carry(store.Get, key)()
	if err := l.suffer(ctx, store.Get, key); err != nil {
		return nil, err
	}
	return l.Memory.Get(ctx, key, r)
}

func (l *link) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	defer l.carry(store.List, prefix)()
	if err := l.suffer(ctx, store.List, prefix); err != nil {
		return nil, err
	}
	return l.Memory.List(ctx, prefix, after, limit)
}

func (l *link) Delete(ctx context.Context, keys []string) error {
	defer l.carry(store.Delete, keys[0])()
	if err := l.suffer(ctx, store.Delete, keys...); err != nil {
		return err
	}
	return l.Memory.Delete(ctx, keys)
}

// An owner is a fresh node that has taken the lane over.
type owner struct {
	*laneio.Lane
	config  laneio.Config
	rig     *rig
	link    *link
	metrics *prometheus.Registry
	tail    *tail.Tail
	catalog *catalog.Catalog // its own, which may be behind
	// enlisted has the last Enlist of each producer.
	enlisted sync.Map
}

func (r *rig) takeOver() *owner { return r.takeOverDespite(nil) }

func (r *rig) takeOverDespite(f *fault) *owner { return r.takeOverLane(0, f) }

func (r *rig) takeOverLane(id format.LaneID, f *fault) *owner {
	o := &owner{rig: r, metrics: prometheus.NewRegistry(), link: &link{Memory: r.bucket, fault: f}, catalog: catalog.New(r.client(), func() catalog.Layout { return catalog.Layout{} }, func() {})}
	// These tests count what a takeover asks, and not the twins that each question leaves with.
	driver, logger := driver.NewDriver(o.link, driver.DriverOptions{Twins: store.TwinsLate}), slog.New(slog.NewTextHandler(r.Output(), nil))
	follower := fold.NewFollower(driver, id)
	state, err := follower.TakeOver(r.Context(), 1, format.NewNonce())
	r.must(err)
	o.tail = tail.New(driver, tailBytes, logger)
	cold := archive.NewReader(r.Context(), archive.Index{Client: driver, Cache: archive.NewIndexCache(1 << 20)}, tailBytes)
	o.config = laneio.Config{
		Recaller: laneio.NewRecaller(driver, 1<<20), Cleaner: laneio.NewCleaner(passBytes),
		Store: driver, Tail: o.tail, Cold: cold, Topics: o,
		Metrics: laneio.NewMetrics(o.metrics, o.tail, cold), Limits: lane.DefaultLimits, Logger: logger, Send: o.enlist,
		RootBytes: r.rootBytes,
	}
	o.Lane = laneio.New(o.config, state, o)
	r.owners = append(r.owners, o)
	o.Start()
	o.place()
	return o
}

func (o *owner) Committed(*laneio.Lane, lane.Commit)     {}
func (o *owner) Ended(*laneio.Lane, chain.End)           {}
func (o *owner) RefreshTopics(ctx context.Context) error { return o.catalog.Refresh(ctx) }

func (o *owner) TopicDeleted(id format.TopicID) bool { return o.rig.catalog.Snapshot().Deleted(id) }

func (o *owner) Retention(id format.TopicID) archive.Retention {
	return o.catalog.Snapshot().Retention(id)
}

func (o *owner) place() {
	o.rig.must(o.catalog.Refresh(o.rig.Context()))
	o.Place(o.catalog.Snapshot())
	o.Lookup(o.rig.Context(), nil)
}

type waiter func()

func (w waiter) Done() { w() }

// send appends a batch of random values, one for each timestamp, and does not wait.
func (o *owner) send(p format.Partition, valueBytes int, timestamps ...int64) <-chan error {
	a := new(lane.Append)
	answered := o.prepare(a, p, valueBytes, timestamps...)
	o.Append([]*lane.Append{a})
	return answered
}

func (o *owner) prepare(a *lane.Append, p format.Partition, valueBytes int, timestamps ...int64) <-chan error {
	values := make([][]byte, max(1, len(timestamps)))
	for i := range values {
		values[i] = fmt.Appendf(nil, "%*d", valueBytes, rand.Uint32())
	}
	events := batchtest.Events(values...)
	for i, at := range timestamps {
		events[i].TimestampDelta64 = at - batchtest.FirstTimestamp
	}
	b, _, err := batch.Validate(batchtest.Seal(batchtest.Draft(events...)), math.MaxInt32)
	o.rig.must(err)
	answered := make(chan error, 1)
	*a = lane.Append{Partition: p, Batch: b, Waiter: waiter(func() {
		if a.Err == nil {
			o.rig.acknowledge(p, a.Offset, b)
		}
		answered <- a.Err
	})}
	return answered
}

func (o *owner) append(p format.Partition, valueBytes int, timestamps ...int64) {
	o.rig.must(<-o.send(p, valueBytes, timestamps...))
}

func (r *rig) acknowledge(p format.Partition, offset int64, b batch.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.acked[p] == nil {
		r.acked[p] = map[int64]batch.Batch{}
	}
	if r.acked[p][offset] != nil {
		r.Errorf("offset %d of %v is acknowledged twice", offset, p)
	}
	r.acked[p][offset] = b
}

func (o *owner) lookup(p format.Partition, question lane.Question, argument int64) lane.Lookup {
	q := lane.Lookup{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Question: question, Argument: argument}
	o.Lookup(o.rig.Context(), []*lane.Lookup{&q})
	o.rig.must(q.Err)
	return q
}

func (o *owner) start(p format.Partition) int64 { return o.lookup(p, lane.Earliest, 0).Offset }

// fetch waits for some batches, which it checks against what was acknowledged, and returns their end.
func (o *owner) fetch(p format.Partition, offset int64, maxBytes int) (next int64, err error) {
	for {
		changed := o.tail.ChangedOrLoaded.Next()
		reads := []lane.Read{{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Offset: offset, MaxBytes: maxBytes, Consumer: uint64(p.Topic)<<32 | uint64(p.Index)}}
		read := &reads[0]
		if o.Read(o.rig.Context(), reads, maxBytes, true); read.Cold() {
			o.config.ReadCold(o.ID, []*lane.Read{read}, maxBytes, true)
		}
		if read.Err != nil {
			return offset, read.Err
		} else if read.Bytes > 0 {
			return o.rig.compare(p, offset, bytes.Join(read.Batches, nil))
		}
		<-changed
	}
}

func (r *rig) compare(p format.Partition, offset int64, data []byte) (next int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	const placedBytes = 16 // the base offset and leader epoch are the lane's
	for b := batch.First(data); b != nil; b = batch.First(data) {
		sent := r.acked[p][b.BaseOffset()]
		if b.BaseOffset() > offset || b.NextOffset() <= offset || sent != nil && !bytes.Equal(sent[placedBytes:], b[placedBytes:]) {
			return offset, fmt.Errorf("the wrong batch for offset %d of %v", offset, p)
		}
		data, offset = data[len(b):], b.NextOffset()
	}
	if len(data) > 0 {
		err = errors.New("part of a batch")
	}
	return offset, err
}

// wantAll reads partitions from offset 0 to their ends, which must be past all that was acknowledged.
func (o *owner) wantAll(partitions ...format.Partition) {
	o.rig.Helper()
	for _, p := range partitions {
		end := o.lookup(p, lane.Latest, 0).Offset
		for offset, err := int64(0), error(nil); offset < end; o.rig.must(err) {
			offset, err = o.fetch(p, offset, 1<<20)
		}
		o.rig.mu.Lock()
		for offset := range o.rig.acked[p] {
			if offset >= end {
				o.rig.Errorf("offset %d of %v is lost", offset, p)
			}
		}
		o.rig.mu.Unlock()
	}
}
