package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// DriverOptions tune a Driver. The zero value is what a node uses, without metrics or a log.
type DriverOptions struct {
	Twins   TwinPolicy
	Metrics prometheus.Registerer
	// Check may refuse a Put or a Claim, which is then never sent, and has that error as its result.
	Check func(Request) error
	// Logger hears of requests that are overdue.
	Logger *slog.Logger
}

// A Driver is the real Client: the shell that gives a [Call] its attempts. The decisions are
// made by pure types: a resender says when to send a twin, and a scheduler whose turn it is.
// A Driver runs nothing while it has no requests, and needs no closing.
type Driver struct {
	bucket  Bucket
	metrics metrics
	check   func(Request) error
	logger  *slog.Logger
	places  [classes]chan struct{} // semaphores of maxRequests
	billed  atomic.Int64

	mu             sync.Mutex
	clock          awakeClock
	resender       resender
	scheduler      scheduler[*flight]
	releaseTimer   *time.Timer
	silences       [directions]silence
	smallLatency   latencyBand // of reads and writes together
	lingeringBytes int64
	reachedAt      time.Time
	undecided      [classes]map[*flight]struct{}
	nextComplaint  [classes][Delete + 1]instant
}

// NewDriver returns a Client for bucket.
func NewDriver(bucket Bucket, opts DriverOptions) *Driver {
	d := &Driver{
		bucket:    bucket,
		check:     opts.Check,
		logger:    orDiscard(opts.Logger),
		clock:     awakeClock{wall: time.Now()},
		resender:  resender{policy: opts.Twins},
		scheduler: newScheduler[*flight](),
	}
	for c, limit := range maxRequests {
		d.places[c] = make(chan struct{}, limit)
		d.undecided[c] = map[*flight]struct{}{}
	}
	d.metrics = newMetrics(opts.Metrics, d)
	return d
}

// Go begins a request and returns at once. It calls done exactly once, on another goroutine.
func (d *Driver) Go(ctx context.Context, r Request, done func(Result)) {
	go func() { done(d.decide(ctx, r)) }()
}

func (d *Driver) decide(ctx context.Context, r Request) Result {
	if d.check != nil && (r.Op == Put || r.Op == Claim) {
		if err := d.check(r); err != nil {
			return Result{Err: err}
		}
	}
	f := newFlight(d, r)
	d.locked(f.begin)
	defer d.locked(f.end)
	if r.Class == Flush {
		return f.run(ctx)
	}
	select {
	case d.places[r.Class] <- struct{}{}:
		f.vacate = sync.OnceFunc(func() { <-d.places[r.Class] })
		defer f.vacate()
		return f.run(ctx)
	case <-ctx.Done():
		return f.giveUp(ctx)
	}
}

// release gives the flights their turns, and sees that it is called again while any wait.
// The lock is held.
func (d *Driver) release(now instant) {
	for _, f := range d.scheduler.release(now) {
		f.turn <- struct{}{}
	}
	if d.scheduler.idle() || d.releaseTimer != nil {
		return
	}
	d.releaseTimer = time.AfterFunc(min(max(d.scheduler.wait(now), time.Millisecond), pollInterval), func() {
		d.locked(func(now instant) {
			d.releaseTimer = nil
			d.release(now)
		})
	})
}

// Start implements [Client].
func (d *Driver) Start(ctx context.Context, r Request) Pending {
	p := &pending{decided: make(chan struct{})}
	d.Go(ctx, r, func(result Result) {
		p.result = result
		close(p.decided)
	})
	return p
}

type pending struct {
	decided chan struct{}
	result  Result
}

func (p *pending) Wait() Result {
	<-p.decided
	return p.result
}

// Time implements [Client].
func (d *Driver) Time() time.Time { return d.bucket.Time() }

// Billed counts the attempts so far at puts and lists, which cost twelve times what a get does.
func (d *Driver) Billed() int64 { return d.billed.Load() }

// AllowsPairs reports whether a [Request] that is Paired and Serial would be sent as a pair.
func (d *Driver) AllowsPairs() (allowed bool) {
	d.locked(func(now instant) { allowed = d.resender.allowsPairs(now) })
	return allowed
}

// WantsPairs reports whether a [Request] should be Paired, by a caller that can afford it.
func (d *Driver) WantsPairs() (wanted bool) {
	d.locked(func(now instant) { wanted = d.resender.wantsPairs(now) })
	return wanted
}

// Health is cheap enough to ask on every tick.
func (d *Driver) Health() (h Health) {
	d.locked(func(instant) {
		h.Latency, h.Reached = cmp.Or(d.smallLatency.high, assumedLatency), d.reachedAt
		for dir := range directions {
			h.Silence = max(h.Silence, d.silences[dir].length(d.clock))
		}
		if silence := d.silences[reading].length(d.clock); silence >= minSilence {
			h.ReadSilence = silence
		}
	})
	if h.Silence < minSilence {
		h.Silence = 0
	}
	return h
}

// locked runs f with the Driver's state and the time.
func (d *Driver) locked(f func(now instant)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(d.clock.read(time.Now()))
}

func (d *Driver) now() (now instant) {
	d.locked(func(t instant) { now = t })
	return now
}

// exchange makes one attempt, and learns from it even if its request has been decided meanwhile.
func (d *Driver) exchange(ctx context.Context, r Request, sent instant) Answer {
	if r.Op != Get && r.Op != Delete {
		d.billed.Add(1)
	}
	asked := time.Now()
	answer := ask(ctx, d.bucket, r)
	var took time.Duration
	d.locked(func(now instant) {
		took = now - sent
		d.learn(now, r, sent, answer.Err)
		if decisive(answer.Err) && asked.After(d.reachedAt) {
			d.reachedAt = asked
		}
	})
	d.metrics.count(r, answer, took)
	return answer
}

// learn is called with the lock held.
func (d *Driver) learn(now instant, r Request, sent instant, err error) {
	throttled := errors.Is(err, ErrThrottled)
	if !throttled && !decisive(err) {
		return
	}
	d.scheduler.advance(now)
	d.scheduler.pacer.observe(sent, throttled)
	if throttled {
		d.resender.throttled(now)
		return
	}
	size := sizeOf(r)
	d.resender.answered(now, unanswered{op: r.Op, class: r.Class, size: size, sent: sent})
	if bandOf(size) == 0 {
		d.smallLatency.add(now - sent)
	}
	if r.Class == Flush {
		d.silences[directionOf(r.Op)].answered(d.clock)
	}
	if r.Class == Flush && r.Op == Claim {
		d.scheduler.window.flushed(sent)
	}
}

func ask(ctx context.Context, b Bucket, r Request) (a Answer) {
	switch r.Op {
	case Get:
		a.Data, a.Err = b.Get(ctx, r.Key, r.Range)
	case Put:
		a.Err = b.Put(ctx, r.Key, r.Body)
	case Claim:
		a.Err = b.PutIfAbsent(ctx, r.Key, r.Body)
	case List:
		a.Objects, a.Err = b.List(ctx, r.Key, r.After, r.Limit)
	case Delete:
		a.Err = b.Delete(ctx, r.Keys)
	}
	return a
}

// decisive reports whether the store has said what it holds.
func decisive(err error) bool {
	return err == nil || errors.Is(err, ErrExists) || errors.Is(err, ErrNotFound)
}

// sizeOf is about how many bytes an attempt at r moves.
func sizeOf(r Request) int64 {
	const bytesPerKey = 256 // in a listing, or in a request to delete
	switch {
	case r.Op == Get && r.Range.Length == 0:
		return unknownSize
	case r.Op == Get:
		return r.Range.Length
	case r.Op == List:
		return int64(min(r.Limit, MaxListKeys)) * bytesPerKey
	}
	return bodyBytes(r.Body) + int64(len(r.Keys))*bytesPerKey
}

// distrustConnections is for when nothing is answered. A broken path can leave connections that
// look open and lead nowhere, and each idle one would swallow a scout.
func (d *Driver) distrustConnections() {
	if pool, ok := d.bucket.(interface{ closeIdleConnections() }); ok {
		pool.closeIdleConnections()
	}
}
