package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

const (
	// dripSlack is how much lost time a drip makes up, so that late timers do not lower its rate.
	dripSlack = 5 * time.Millisecond
)

// A Drip lets bodies out at a steady rate, which they share. A large body that is sent as fast as
// it can go fills the queues of the network and the store, and flushes wait behind it.
type Drip struct {
	// Patience, if it is set before the first put, is how long each may take. One that takes longer ends with [context.DeadlineExceeded].
	Patience time.Duration

	bytesPerSecond float64
	hurried        func() bool
	sent           atomic.Int64

	mu   sync.Mutex
	next time.Time
}

// NewDrip asks hurried before each drop, and holds nothing back while it says so.
func NewDrip(bytesPerSecond float64, hurried func() bool) *Drip {
	return &Drip{bytesPerSecond: bytesPerSecond, hurried: hurried}
}

type dripKey struct{}

// Over returns a context whose puts keep to the drip. Only a put's first attempt does: the next is late already.
func (d *Drip) Over(ctx context.Context) context.Context { return context.WithValue(ctx, dripKey{}, d) }

// Sent is how many bytes it has let out.
func (d *Drip) Sent() int64 { return d.sent.Load() }

// delay books a drop, and returns how long it must wait.
func (d *Drip) delay(now time.Time, bytes int64) time.Duration {
	if d.sent.Add(bytes); d.hurried() {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if earliest := now.Add(-dripSlack); d.next.Before(earliest) {
		d.next = earliest
	}
	wait := max(0, d.next.Sub(now))
	d.next = d.next.Add(store.TransferTime(bytes, d.bytesPerSecond))
	return wait
}

// A tap is one attempt's use of a Drip. A nil one holds nothing back.
type tap struct {
	drip   *Drip
	waited atomic.Int64
}

// tapFor takes the context of a request.
func tapFor(ctx context.Context, r store.Request) *tap {
	if drip, _ := ctx.Value(dripKey{}).(*Drip); drip != nil && r.Op == store.Put && r.Size() > remote.DropBytes {
		return &tap{drip: drip}
	}
	return nil
}

// withTap takes the context of an attempt.
func withTap(ctx context.Context, t *tap) context.Context {
	if t == nil {
		return ctx
	}
	return remote.WithPace(ctx, t.await)
}

// await returns when so many bytes may leave.
func (t *tap) await(bytes int64) {
	wait := t.drip.delay(time.Now(), bytes)
	t.waited.Add(int64(wait))
	time.Sleep(wait)
}

// held is the part of an attempt's time that was not the store's.
func (t *tap) held() time.Duration {
	if t == nil {
		return 0
	}
	return time.Duration(t.waited.Load())
}
