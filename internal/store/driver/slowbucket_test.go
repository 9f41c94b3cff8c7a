package driver_test

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// roundTrip is a slowBucket's usual latency, in the virtual time of testing/synctest.
const roundTrip = 100 * time.Millisecond

var errInternal = errors.New("internal error")

// A fate is what happens to one attempt. The zero fate is to succeed in the usual time.
type fate struct {
	before, after time.Duration // extra waits, around the moment that it is applied
	refusal       error         // in place of applying it
	lostAnswer    bool
}

var hang = fate{before: 1000 * time.Hour}

// A slowBucket is memory behind a latency and a script of fates.
type slowBucket struct {
	*driver.Memory
	latency time.Duration

	mu         sync.Mutex
	fateOf     func(op store.Op, nth int) fate
	attempts   map[store.Op]int
	stuckKey   string
	stuckUntil time.Time
	underWay   int
	peak       int
}

func newSlowBucket(latency time.Duration) *slowBucket {
	b := &slowBucket{Memory: driver.NewMemory(), latency: latency}
	b.heal()
	return b
}

// script sets the fates of attempts from now on, which it counts by op from zero.
func (b *slowBucket) script(fateOf func(op store.Op, nth int) fate) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fateOf, b.attempts = fateOf, map[store.Op]int{}
}

// first scripts the fates of the next attempts of one op.
func (b *slowBucket) first(op store.Op, fates ...fate) {
	b.script(func(o store.Op, nth int) fate {
		if o == op && nth < len(fates) {
			return fates[nth]
		}
		return fate{}
	})
}

func (b *slowBucket) heal() { b.first(store.Get) }

// stickKey makes the attempts at one key hang.
func (b *slowBucket) stickKey(key string) { b.queueKey(key, time.Now().Add(hang.before)) }

// queueKey holds them until a time.
func (b *slowBucket) queueKey(key string, until time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stuckKey, b.stuckUntil = key, until
}

func (b *slowBucket) count(op store.Op) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.attempts[op]
}

// load is how many attempts are under way, and the most that ever were.
func (b *slowBucket) load() (now, peak int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.underWay, b.peak
}

func (b *slowBucket) attempt(ctx context.Context, op store.Op, key string, apply func() error) error {
	b.mu.Lock()
	f := b.fateOf(op, b.attempts[op])
	if key != "" && key == b.stuckKey {
		f = fate{before: time.Until(b.stuckUntil)}
	}
	b.attempts[op]++
	b.underWay++
	b.peak = max(b.peak, b.underWay)
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.underWay--
	}()

	if !sleep(ctx, b.latency/2+f.before) {
		return ctx.Err()
	}
	err := f.refusal
	if err == nil {
		err = apply()
	}
	if !sleep(ctx, b.latency/2+f.after) {
		return ctx.Err()
	}
	if f.lostAnswer {
		return errInternal
	}
	return err
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (b *slowBucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil { // a put is held on this side of the latency
		return err
	}
	return b.attempt(ctx, store.Claim, key, func() error { return b.Memory.PutIfAbsent(ctx, key, body) })
}

func (b *slowBucket) Get(ctx context.Context, key string, r store.Range) (data []byte, err error) {
	err = b.attempt(ctx, store.Get, key, func() error {
		data, err = b.Memory.Get(ctx, key, r)
		return err
	})
	return data, err
}

func (b *slowBucket) List(ctx context.Context, prefix, after string, limit int) (objects []store.Object, err error) {
	err = b.attempt(ctx, store.List, prefix, func() error {
		objects, err = b.Memory.List(ctx, prefix, after, limit)
		return err
	})
	return objects, err
}

func (b *slowBucket) Delete(ctx context.Context, keys []string) error {
	return b.attempt(ctx, store.Delete, "", func() error { return b.Memory.Delete(ctx, keys) })
}
