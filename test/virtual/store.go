package virtual

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A request takes between these two times, as on the store that the project's figures are measured on.
const minLatency, maxLatency = 30 * time.Millisecond, 150 * time.Millisecond

// ErrInternal is a 500 from the store.
var ErrInternal = errors.New("the store had an internal error")

// A Store is the cluster's bucket. A request takes effect halfway to its answer, even if its sender has given up or died.
type Store struct {
	// Objects is the content, with no latency and no faults.
	Objects *driver.Memory

	mu     sync.Mutex
	faults map[*Fault]bool
	others sync.Map // the further buckets, by URL
}

// A Request is one attempt by a node. The key of a listing is its prefix, and that of a deletion is its first.
type Request struct {
	Node *Node
	Op   store.Op
	Key  string
	// Bytes are those of a put, or those that a get would find now.
	Bytes int
}

// A Fate is what becomes of a request.
type Fate struct {
	Latency time.Duration
	// Lost says that it has no effect and gets no answer.
	Lost bool
	// Err is given in place of the answer. The request then has no effect, unless it Lands.
	Err   error
	Lands bool
	// Queue, if set, is waited for first. It reports false if the sender has given up meanwhile, and the request then has no effect.
	Queue func(context.Context) bool
}

// A Fault changes the fate of any requests that it likes. Several may be in force at once.
type Fault func(Request, *Fate)

// Outage loses every request.
func Outage(_ Request, fate *Fate) { fate.Lost = true }

// Flaky spoils a share of the requests. They are throttled, fail, take effect and then fail, or take seconds.
func Flaky(share float64) Fault {
	return func(_ Request, fate *Fate) {
		if rand.Float64() >= share {
			return
		}
		switch rand.N(4) {
		case 0:
			fate.Err = store.ErrThrottled
		case 1:
			fate.Err = ErrInternal
		case 2:
			fate.Err, fate.Lands = ErrInternal, true
		case 3:
			fate.Latency += rand.N(4 * time.Second)
		}
	}
}

// OneWriteASecond refuses a change to a key within a second of the last, as Google does.
func OneWriteASecond() Fault {
	var mu sync.Mutex
	last := map[string]time.Time{}
	return func(r Request, fate *Fate) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case r.Op == store.Get || r.Op == store.List:
		case time.Since(last[r.Key]) < time.Second:
			fate.Err, fate.Lands = store.ErrKeyBusy, false
		default:
			last[r.Key] = time.Now()
		}
	}
}

func newStore() *Store { return &Store{Objects: driver.NewMemory(), faults: map[*Fault]bool{}} }

// NewBucket adds an empty bucket with the same latency and faults, and returns the option that puts a node on it.
func (s *Store) NewBucket(name string) (*driver.Memory, Option) {
	objects, url := driver.NewMemory(), "s3://"+name
	s.others.Store(url, objects)
	return objects, func(c *node.Config) { c.Store = url }
}

// ForATool is a further bucket, with the store's latency and faults. Its requests have no node.
func (s *Store) ForATool(objects *driver.Memory) store.Bucket {
	return &bucket{store: s, objects: objects}
}

func (s *Store) named(url string) *driver.Memory {
	if objects, has := s.others.Load(url); has {
		return objects.(*driver.Memory)
	}
	return s.Objects
}

// Fault applies to the requests that are sent until it is healed. It is called from many goroutines.
func (s *Store) Fault(f Fault) (heal func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults[&f] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.faults, &f)
	}
}

func (s *Store) fateOf(r Request) Fate {
	s.mu.Lock()
	faults := slices.Collect(maps.Keys(s.faults))
	s.mu.Unlock()
	fate := Fate{Latency: minLatency + rand.N(maxLatency-minLatency)}
	if r.Node != nil && r.Node.killed.Load() {
		return Fate{Latency: fate.Latency, Err: errors.New("this process has ended")}
	}
	for _, fault := range faults {
		(*fault)(r, &fate)
	}
	return fate
}

// A bucket is one node's way to the store.
type bucket struct {
	store   *Store
	objects *driver.Memory
	node    *Node
	date    atomic.Pointer[time.Time]
}

func attempt[T any](ctx context.Context, b *bucket, op store.Op, key string, size int, apply func() (T, error)) (none T, _ error) {
	b.node.awaitThaw()
	defer b.node.awaitThaw()
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	fate := b.store.fateOf(Request{b.node, op, key, size})
	if fate.Queue != nil && !fate.Queue(ctx) {
		return none, ctx.Err()
	}
	if fate.Lost {
		sleep(ctx, time.Minute)
		return none, cmp.Or(ctx.Err(), errors.New("the connection to the store timed out"))
	}
	var value T
	var err error
	applied := make(chan struct{})
	time.AfterFunc(fate.Latency/2, func() {
		if fate.Err == nil || fate.Lands {
			value, err = apply()
		}
		close(applied)
	})
	if !sleep(ctx, fate.Latency) {
		return none, ctx.Err()
	}
	<-applied
	b.date.Store(new(time.Now().Truncate(time.Second))) // as in HTTP's Date
	if fate.Err != nil {
		return none, fate.Err
	}
	return value, err
}

func (b *bucket) change(ctx context.Context, op store.Op, key string, size int, apply func() error) error {
	_, err := attempt(ctx, b, op, key, size, func() (struct{}, error) { return struct{}{}, apply() })
	return err
}

func (b *bucket) Put(ctx context.Context, key string, body [][]byte) error {
	sent := [][]byte{bytes.Join(body, nil)}
	return b.change(ctx, store.Put, key, len(sent[0]), func() error { return b.objects.Put(ctx, key, sent) })
}

func (b *bucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	sent := [][]byte{bytes.Join(body, nil)}
	return b.change(ctx, store.Claim, key, len(sent[0]), func() error { return b.objects.PutIfAbsent(ctx, key, sent) })
}

func (b *bucket) Delete(ctx context.Context, keys []string) error {
	sent := slices.Clone(keys)
	return b.change(ctx, store.Delete, cmp.Or(sent...), 0, func() error { return b.objects.Delete(ctx, sent) })
}

func (b *bucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	var from, to int64
	if found, _ := b.objects.List(ctx, key, "", 1); len(found) > 0 && found[0].Key == key { // a list in memory cannot fail
		from, to = r.Within(found[0].Size)
	}
	return attempt(ctx, b, store.Get, key, int(to-from), func() ([]byte, error) { return b.objects.Get(ctx, key, r) })
}

func (b *bucket) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	return attempt(ctx, b, store.List, prefix, 0, func() ([]store.Object, error) { return b.objects.List(ctx, prefix, after, limit) })
}

func (b *bucket) Time() time.Time { return *cmp.Or(b.date.Load(), new(time.Time)) }
