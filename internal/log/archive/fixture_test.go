package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

var errCrashed = errors.New("crashed")

// A testStore is a Client over memory. A request takes effect when it is started.
type testStore struct {
	*driver.Memory
	mu  sync.Mutex
	now time.Time
	// latency, if set, is slept in Wait.
	latency func(store.Request) time.Duration
	// survives is how many more requests get through, if it is not negative.
	survives int
	requests map[store.Op]int
	// trips counts round trips in series: requests started before any of them is waited for share one.
	trips   int
	waiting bool
}

func newTestStore() *testStore {
	return &testStore{Memory: driver.NewMemory(), now: time.Unix(1e9, 0), survives: -1, requests: map[store.Op]int{}}
}

func (s *testStore) Time() time.Time { return s.now }

func (s *testStore) Start(ctx context.Context, r store.Request) store.Pending {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &testPending{store: s}
	if s.survives == 0 {
		p.result.Err = errCrashed
		return p
	}
	s.survives--
	s.requests[r.Op]++
	if !s.waiting {
		s.trips, s.waiting = s.trips+1, true
	}
	if s.latency != nil {
		p.ready = time.Now().Add(s.latency(r))
	}
	switch r.Op {
	case store.Get:
		if data, err := s.Get(ctx, r.Key, r.Range); err == nil {
			p.result = store.Got(data)
		}
	case store.Put:
		p.result.Err = s.Put(ctx, r.Key, r.Body)
	case store.List:
		objects, err := s.List(ctx, r.Key, r.After, r.Limit)
		p.result = store.Listed(objects)
		p.result.Err = err
	case store.Delete:
		p.result.Err = s.Delete(ctx, r.Keys)
	}
	return p
}

type testPending struct {
	store  *testStore
	ready  time.Time
	result store.Result
	waited bool
}

func (p *testPending) Wait() store.Result {
	time.Sleep(time.Until(p.ready))
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	if !p.waited {
		p.waited, p.store.waiting = true, false
	}
	return p.result
}

func (s *testStore) keys() (keys []string) {
	objects, _ := s.List(context.Background(), "", "", math.MaxInt)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func (s *testStore) bytes() (sum int64) {
	objects, _ := s.List(context.Background(), "", "", math.MaxInt)
	for _, object := range objects {
		sum += object.Size
	}
	return sum
}

// appendBatch appends a batch of events with the given timestamps and values of valueBytes.
func appendBatch(data []byte, base int64, valueBytes int, timestamps ...int64) []byte {
	start := len(data)
	data = append(data, make([]byte, batch.HeaderBytes)...)
	greatest := int64(math.MinInt64)
	for i, at := range timestamps {
		head := binary.AppendVarint(binary.AppendVarint([]byte{0}, at-timestamps[0]), int64(i))
		head = binary.AppendVarint(binary.AppendVarint(head, -1), int64(valueBytes))
		data = append(binary.AppendVarint(data, int64(len(head)+valueBytes+1)), head...)
		data = append(data, make([]byte, valueBytes+1)...)
		greatest = max(greatest, at)
	}
	b := data[start:]
	binary.BigEndian.PutUint64(b, uint64(base))
	binary.BigEndian.PutUint32(b[8:], uint32(len(b)-12))
	binary.BigEndian.PutUint32(b[23:], uint32(len(timestamps)-1))
	binary.BigEndian.PutUint64(b[27:], uint64(timestamps[0]))
	binary.BigEndian.PutUint64(b[35:], uint64(greatest))
	binary.BigEndian.PutUint32(b[57:], uint32(len(timestamps)))
	return data
}

// A testLane does what package lane does around this one, committing at once.
type testLane struct {
	testing.TB
	store     *testStore
	history   History
	packer    *Packer
	keeper    Keeper
	retention map[format.TopicID]Retention
	starts    map[format.Partition]int64
	ends      map[format.Partition]int64
	unpacked  []Run
	// These are for readers. A getInterval is a throttle.
	seed, consumers uint64
	getInterval     time.Duration
	sparse          []*format.Pack
}

func newTestLane(t testing.TB) *testLane {
	l := &testLane{
		TB: t, store: newTestStore(),
		retention: map[format.TopicID]Retention{},
		starts:    map[format.Partition]int64{},
		ends:      map[format.Partition]int64{},
	}
	l.takeOver(0)
	return l
}

// takeOver keeps only what a checkpoint does.
func (l *testLane) takeOver(epoch format.Epoch) {
	var e format.Encoder
	e.History(l.history.Save())
	d := format.NewDecoder(e.Buf)
	l.history = Restore(d.History())
	l.must(d.Finish())
	l.packer = NewPacker(Index{Client: l.store, Cache: NewIndexCache(0)}, 0, epoch)
	l.keeper = Keeper{Index: Index{Client: l.store, Cache: NewIndexCache(IndexCacheBytes)}, Epoch: epoch, Retention: l.retentionOf}
}

func (l *testLane) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

func part(index int) format.Partition { return format.Partition{Topic: 1, Index: int32(index)} }

func (l *testLane) retentionOf(p format.Partition) Retention {
	if r, set := l.retention[p.Topic]; set {
		return r
	}
	return Retention{Millis: -1, Bytes: -1}
}

func (l *testLane) append(p format.Partition, valueBytes int, timestamps ...int64) {
	l.unpacked = append(l.unpacked, Run{Partition: p, Batches: appendBatch(nil, l.ends[p], valueBytes, timestamps...)})
	l.ends[p] += int64(len(timestamps))
}

func (l *testLane) commit(notices ...format.PackNotice) {
	for _, notice := range notices {
		l.history.AddPack(notice, func(format.Partition) bool { return true })
	}
}

func (l *testLane) pack(targetBytes int64) error {
	notices, err := l.packer.Pack(l.Context(), &l.history, l.unpacked, l.retentionOf, targetBytes)
	if err == nil {
		l.commit(notices...)
		l.unpacked = nil
	}
	return err
}

func (l *testLane) merge() error {
	for {
		merger, err := l.packer.Gather(l.Context(), &l.history, l.retentionOf)
		if err != nil {
			return err
		}
		notice, sources, err := l.packer.Merge(l.Context(), &l.history, l.retentionOf, merger)
		if err != nil || sources == nil {
			return err
		}
		l.commit(notice)
		if _, err := l.keeper.Bury(l.Context(), &l.history, sources); err != nil {
			return err
		}
	}
}

func (l *testLane) expire() error {
	for {
		var logs []Log
		for _, root := range l.history.Roots() {
			logs = append(logs, Log{Partition: root.Partition, Start: l.starts[root.Partition], Retention: l.retentionOf(root.Partition)})
		}
		trims, freed, err := l.keeper.Expire(l.Context(), &l.history, logs, l.store.now)
		if err != nil || trims == nil {
			return err
		}
		for _, trim := range trims {
			l.starts[trim.Partition] = trim.Start
			l.history.Free(trim.Partition, trim.KeptFrom)
		}
		if _, err := l.keeper.Bury(l.Context(), &l.history, freed); err != nil {
			return err
		}
	}
}

func (l *testLane) sweep() (err error) {
	const step = 256
	swept, err := l.keeper.Sweep(l.Context(), &l.history, "", step)
	for l.sparse = swept.Sparse; swept.To != "" && err == nil; l.sparse = append(l.sparse, swept.Sparse...) {
		swept, err = l.keeper.Sweep(l.Context(), &l.history, swept.To, step)
	}
	return err
}

// rewrite does so to the packs that the last sweep found sparse.
func (l *testLane) rewrite() error {
	for _, old := range l.sparse {
		runs, _, err := l.keeper.Salvage(l.Context(), &l.history, old, func(format.Partition) bool { return true })
		if err != nil {
			return err
		}
		notice, err := l.packer.Rewrite(l.Context(), &l.history, old, runs)
		if err != nil {
			return err
		} else if len(notice.Entries) > 0 {
			l.commit(notice)
		}
	}
	return nil
}

// checkReadable reads every retained event through the index, and returns the packs that hold them.
func (l *testLane) checkReadable() map[string]bool {
	l.Helper()
	packs := map[string]bool{}
	for _, root := range l.history.Roots() {
		var next int64
		l.must(Index{Client: l.store, Cache: NewIndexCache(0)}.run(l.Context(), store.Live, func(w *walk) {
			next = l.starts[root.Partition]
			w.visit(root, next, func(ref format.Ref) step {
				if packs[ref.Pack.Key()] = true; ref.Level > format.ChunkLevel {
					return enter
				}
				data, _ := l.store.Get(l.Context(), ref.Pack.Key(), store.Range{Offset: ref.At, Length: ref.Length})
				l.must(ref.Check(data))
				next = checkBatches(l, batch.From(data, next), next)
				return pass
			})
		}))
		if next != root.End() {
			l.Fatalf("partition %v can be read up to %d of %d", root.Partition, next, root.End())
		}
	}
	return packs
}

// checkBatches checks that batches are dense from the one that holds offset, and returns their end.
func checkBatches(t testing.TB, data []byte, offset int64) int64 {
	for len(data) > 0 {
		b := batch.First(data)
		if b == nil || b.BaseOffset() > offset || b.NextOffset() <= offset {
			t.Errorf("no batch for offset %d", offset)
			return math.MaxInt64
		}
		data, offset = data[len(b):], b.NextOffset()
	}
	return offset
}

// zipfShares are the shares of 512 partitions under a million Zipf keys, of which a lane has every third.
var zipfShares = sync.OnceValue(func() []float64 {
	shares, random := make([]float64, 512), rand.New(rand.NewPCG(1, 1))
	for key := range 1_000_000 {
		shares[random.IntN(len(shares))] += math.Pow(float64(key+1), -0.99)
	}
	shares = shares[:len(shares)/3]
	var sum float64
	for _, share := range shares {
		sum += share
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
})

// packZipf writes packs of one-event batches of 1 KB.
func (l *testLane) packZipf(packs int, packBytes int64) {
	const valueBytes = 1000
	for range packs {
		for i, share := range zipfShares() {
			data := make([]byte, 0, int(share*float64(packBytes))+2*valueBytes)
			for ; float64(len(data)) < share*float64(packBytes); l.ends[part(i)]++ {
				data = appendBatch(data, l.ends[part(i)], valueBytes, 0)
			}
			l.unpacked = append(l.unpacked, Run{Partition: part(i), Batches: data})
		}
		l.must(l.pack(packBytes))
		l.store.now = l.store.now.Add(4 * time.Second)
	}
}
