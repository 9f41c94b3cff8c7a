package driver

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
	"driftlog/internal/timing"
)

// DriverOptions tune a Driver. The zero value is what a node uses, without metrics or a log.
type DriverOptions struct {
	Twins   store.TwinPolicy
	Metrics prometheus.Registerer
	// Check may refuse a Put or a Claim, which is then never sent, and has that error as its result.
	Check func(store.Request) error
	// Hold is called before a request that writes or deletes. It may wait, and may refuse it as Check does.
	Hold func(context.Context) error
	// WonTwice hears, on a goroutine of its own, of a key that two puts-if-absent have created. That is sound only if it was deleted in between.
	WonTwice func(key string)
	// Logger hears of requests that are overdue.
	Logger *slog.Logger
}

// A Driver is the real Client: the shell that gives a [store.Call] its attempts. The decisions are
// made by pure types: a resender says when to send a twin, and a scheduler whose turn it is.
// A Driver runs nothing while it has no requests, and needs no closing.
type Driver struct {
	bucket   store.Bucket
	marked   atomic.Pointer[markedBucket]
	metrics  metrics
	check    func(store.Request) error
	hold     func(context.Context) error
	wonTwice func(key string)
	logger   *slog.Logger
	places   [classes]chan struct{} // semaphores of maxRequests
	billed   atomic.Int64
	moved    atomic.Int64
	// attempts and lost are those of [store.Health].
	attempts, lost atomic.Int64

	mu             sync.Mutex
	clock          awakeClock
	resender       resender
	ration         ration
	puts           store.PutMeter
	scheduler      scheduler[*job]
	dispatchTimer  *time.Timer
	silences       [directions]silence
	smallLatency   latencyBand // of reads and writes together
	claims         int64
	lastClaim      time.Duration
	lingeringBytes int64
	limitsKeys     bool
	reachedAt      time.Time
	undecided      [classes]map[*job]struct{}
	nextComplaint  [classes][store.Delete + 1]instant
}

// NewDriver returns a Client for bucket.
func NewDriver(bucket store.Bucket, opts DriverOptions) *Driver {
	d := &Driver{
		bucket:    bucket,
		check:     opts.Check,
		hold:      opts.Hold,
		wonTwice:  opts.WonTwice,
		logger:    orDiscard(opts.Logger),
		clock:     awakeClock{wall: time.Now()},
		resender:  resender{policy: opts.Twins},
		scheduler: newScheduler[*job](),
	}
	for c, limit := range maxRequests {
		d.places[c] = make(chan struct{}, limit)
		d.undecided[c] = map[*job]struct{}{}
	}
	d.metrics = newMetrics(opts.Metrics, d)
	return d
}

// Go begins a request and returns at once. It calls done exactly once, on another goroutine.
func (d *Driver) Go(ctx context.Context, r store.Request, done func(store.Result)) {
	go func() { done(d.decide(ctx, r)) }()
}

func (d *Driver) decide(ctx context.Context, r store.Request) store.Result {
	if d.check != nil && (r.Op == store.Put || r.Op == store.Claim) {
		if err := d.check(r); err != nil {
			return store.Result{Err: err}
		}
	}
	if d.hold != nil && r.Op != store.Get && r.Op != store.List {
		if err := d.hold(ctx); err != nil {
			return store.Result{Err: err}
		}
	}
	f := newJob(d, r)
	if f.tap = tapFor(ctx, r); f.tap != nil && f.tap.drip.Patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.tap.drip.Patience)
		defer cancel()
	}
	d.locked(f.begin)
	defer d.locked(f.end)
	if r.Class == store.Flush {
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

// dispatch gives the jobs their turns, and sees that it is called again while any wait.
// The lock is held.
func (d *Driver) dispatch(now instant) {
	for _, f := range d.scheduler.dispatch(now) {
		f.turn <- struct{}{}
	}
	if d.scheduler.idle() || d.dispatchTimer != nil {
		return
	}
	d.dispatchTimer = time.AfterFunc(min(max(d.scheduler.wait(now), time.Millisecond), timing.Tick), func() {
		d.locked(func(now instant) {
			d.dispatchTimer = nil
			d.dispatch(now)
		})
	})
}

// Start implements [store.Client].
func (d *Driver) Start(ctx context.Context, r store.Request) store.Pending {
	p := &pending{decided: make(chan struct{})}
	d.Go(ctx, r, func(result store.Result) {
		p.result = result
		close(p.decided)
	})
	return p
}

type pending struct {
	decided chan struct{}
	result  store.Result
}

func (p *pending) Wait() store.Result {
	<-p.decided
	return p.result
}

// Absent makes one attempt, and reports whether that has shown a key to have no object. It is for a caller that asks many times a second.
// The Driver learns nothing from it, or such gets would crowd the few puts of a quiet node out of its [store.Health].
func (d *Driver) Absent(ctx context.Context, key string) bool {
	r, asked := store.Request{Op: store.Get, Class: store.Flush, Key: key, Range: store.Range{Length: 1}}, time.Now()
	answer := ask(ctx, d.objects(), r)
	d.metrics.count(r, answer, time.Since(asked))
	return errors.Is(answer.Err, store.ErrNotFound)
}

// Billed counts the attempts so far at puts and lists, which cost twelve times what a get does.
func (d *Driver) Billed() int64 { return d.billed.Load() }

// Forwarded is how long an append has just taken, at a node that makes no flushes. Catching up gives
// way to such appends as it would to flushes. It is to be called about as often as those are made.
func (d *Driver) Forwarded(took time.Duration) {
	d.locked(func(now instant) {
		d.scheduler.advance(now)
		d.scheduler.window.flushed(now - took)
	})
}

// Health is cheap enough to ask on every tick.
func (d *Driver) Health() (h store.Health) {
	d.locked(func(now instant) {
		h.Puts, h.Throttling = d.puts.Profile(), now < d.resender.twinsFrom
		h.Rationed, h.Refused = d.ration.holds(now), d.ration.refused
		h.Latency, h.Reached = cmp.Or(d.smallLatency.high, assumedLatency), d.reachedAt
		h.ReadLatency = min(h.Latency, d.resender.latencies[reading].high(0))
		h.LimitsKeys = d.limitsKeys
		h.LatestLatency = d.smallLatency.latest()
		h.Claims, h.LastClaim, h.Moved = d.claims, d.lastClaim, d.moved.Load()
		h.Attempts, h.Lost = d.attempts.Load(), d.lost.Load()
		for dir := range directions {
			h.Silence = max(h.Silence, d.silences[dir].unexcused(d.clock))
		}
		if silence := d.silences[reading].unexcused(d.clock); silence >= minSilence {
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
func (d *Driver) exchange(ctx context.Context, objects store.Bucket, r store.Request, a *attempt) store.Answer {
	if r.Op != store.Get && r.Op != store.Delete {
		d.billed.Add(1)
	}
	if !paced(r.Class) && r.Op != store.Delete && bandOf(a.size) == 0 {
		d.attempts.Add(1)
		defer time.AfterFunc(lostAttempt.AtLeast, func() { d.lost.Add(1) }).Stop()
	}
	var trip remote.Trip
	asked := time.Now()
	answer := ask(remote.WithTrip(ctx, &trip), objects, r)
	if store.Decisive(answer.Err) {
		d.moved.Add(store.BodyBytes(r.Body) + int64(len(answer.Data)))
	}
	var took time.Duration
	d.locked(func(now instant) {
		sent := a.sent + a.tap.held()
		took, a.answeredAt = now-sent, now
		d.learn(now, unanswered{op: r.Op, class: r.Class, size: a.size, sent: sent}, trip.Within(took), answer.Err)
		if store.Decisive(answer.Err) && asked.After(d.reachedAt) {
			d.reachedAt = asked
		}
	})
	d.metrics.count(r, answer, took)
	return answer
}

// learn is called with the lock held. It takes the part of the attempt's time that was not this node's own.
func (d *Driver) learn(now instant, a unanswered, trip time.Duration, err error) {
	if errors.Is(err, store.ErrKeyBusy) { // the store is there, and has room for other keys
		d.limitsKeys = true
		d.silences[writing].refused(d.clock)
	}
	throttled := errors.Is(err, store.ErrThrottled)
	if !throttled && !store.Decisive(err) {
		return
	}
	d.scheduler.advance(now)
	d.scheduler.pacer.observe(a.sent, throttled)
	d.ration.touched(d.scheduler.pacer.cutAt)
	if a.class == store.Flush && a.op == store.Claim {
		d.ration.flushed(now, throttled)
	}
	if throttled {
		d.resender.throttled(now)
		d.silences[directionOf(a.op)].refused(d.clock)
		return
	}
	d.resender.answered(now, a)
	if bandOf(a.size) == 0 {
		d.smallLatency.add(trip)
	}
	if a.op == store.Claim && err == nil && (a.class == store.Flush || a.class == store.Live) {
		d.claims, d.lastClaim = d.claims+1, now-a.sent
	}
	if a.class == store.Flush {
		d.silences[directionOf(a.op)].answered(d.clock)
	}
	if a.class == store.Flush && a.op == store.Claim {
		d.scheduler.window.flushed(a.sent)
		d.puts.Answered(now - a.sent)
	}
}

func ask(ctx context.Context, b store.Bucket, r store.Request) (a store.Answer) {
	switch r.Op {
	case store.Get:
		a.Data, a.Err = b.Get(ctx, r.Key, r.Range)
	case store.Put:
		a.Err = b.Put(ctx, r.Key, r.Body)
	case store.Claim:
		a.Err = b.PutIfAbsent(ctx, r.Key, r.Body)
	case store.List:
		a.Objects, a.Err = b.List(ctx, r.Key, r.After, r.Limit)
	case store.Delete:
		a.Err = b.Delete(ctx, r.Keys)
	}
	return a
}

// distrustConnections is for when nothing is answered. A broken path can leave connections that
// look open and lead nowhere, and each idle one would swallow a scout.
func (d *Driver) distrustConnections() {
	if pool, ok := d.bucket.(interface{ CloseIdleConnections() }); ok {
		pool.CloseIdleConnections()
	}
}
