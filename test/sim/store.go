package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

const (
	// maxAttemptTimeout bounds the wait before an unanswered attempt is sent again.
	maxAttemptTimeout = time.Second
	// As in the real client, a shorter silence is only a request under way.
	minSilence = 300 * time.Millisecond
)

var (
	errConflict = errors.New("409")
	errInternal = errors.New("500")
)

// A storeClient is one node's [store.Client]. [store.Call] says what answers mean, as in a real
// node. When to retry and when to send a twin is chosen at random.
type storeClient struct {
	*node
	time time.Time
	// down counts the outages that it is in, of reads and of writes.
	down     [2]int
	silences [2]silence
	// blind counts those that it is in of each of the blindSpots.
	blind [len(blindSpots)]int
	// billed counts its urgent puts and lists. Chores are left out, since they are far busier here than in life.
	billed int64
	// claims and lastClaim are those of [store.Health].
	claims    int64
	lastClaim time.Duration
	puts      store.PutMeter
	// flushLeavesAt is when the last segment will have passed a link that has a capacity.
	flushLeavesAt time.Duration
}

// A silence is how long urgent reads, or writes, have gone without a decisive answer.
type silence struct {
	waiting int
	length  time.Duration
}

const reads, writes = 0, 1

func direction(op store.Op) int {
	if op == store.Get || op == store.List {
		return reads
	}
	return writes
}

func (c *storeClient) Time() time.Time { return c.time }

// Billed and Health make it a [budget.Spender].
func (c *storeClient) Billed() int64 { return c.billed }
func (c *storeClient) Health() store.Health {
	return store.Health{Puts: c.puts.Profile()}
}

// health is asked at every tick, which is what silences are measured in.
func (c *storeClient) health(tick time.Duration) store.Health {
	health := store.Health{Latency: c.scenario.latency.most + c.drag.store, Claims: c.claims, LastClaim: c.lastClaim}
	for i := range c.silences {
		s := &c.silences[i]
		if i == writes && c.now < c.flushLeavesAt {
			s.length = 0 // its bytes are still moving
		}
		if s.length += tick; s.waiting == 0 {
			s.length = 0
		} else if s.length >= minSilence {
			health.Silence = max(health.Silence, s.length)
			if i == reads {
				health.ReadSilence = s.length
			}
		}
	}
	return health
}

func (c *storeClient) Start(ctx context.Context, r store.Request) store.Pending {
	p := &pending{process: c.process}
	c.begin(ctx, r, func(result store.Result) {
		p.result = &result
		p.decided.raise()
	})
	return p
}

type pending struct {
	process *process
	result  *store.Result
	decided signal
}

func (p *pending) Wait() store.Result {
	p.process.waitFor(lane.Never, &p.decided, func() bool { return p.result != nil })
	return *p.result
}

// A flight is a request on its way to a decision.
type pendingSlot struct {
	*storeClient
	ctx    context.Context
	call   store.Call
	done   func(store.Result) // nil once it has been called
	rounds int
	began  time.Duration
	// leavesAt is when its last attempt will have passed the node's link.
	leavesAt time.Duration
}

func (c *storeClient) begin(ctx context.Context, r store.Request, done func(store.Result)) {
	if r.Class == store.Flush {
		c.silences[direction(r.Op)].waiting++
	}
	if r.Op == store.Put || r.Op == store.Claim {
		c.judgeBounds(r.Key, r.Body)
	}
	c.ambush(r)
	f := &pendingSlot{storeClient: c, ctx: ctx, call: store.Call{Request: r}, done: done, began: c.now}
	f.retryIn(0)
}

// retryIn replaces any retry that was planned.
func (f *pendingSlot) retryIn(d time.Duration) {
	f.rounds++
	round := f.rounds
	f.after(d, func() {
		switch {
		case f.done == nil || f.rounds != round:
		case f.ctx.Err() != nil:
			f.finish(store.Result{Err: f.ctx.Err()})
		case f.call.Spent(f.now - f.began):
			f.finish(store.Result{Err: fmt.Errorf("%s: %w", describe(f.call.Request), store.ErrGivenUp)})
		default:
			if f.send(); f.count(flushPaired, f.call.Twins > 0 && f.rounds == 1) {
				for range f.call.Twins {
					f.send()
				}
			}
			f.retryIn(max(0, f.leavesAt-f.now) + f.patience())
		}
	})
}

func (f *pendingSlot) patience() time.Duration {
	usual := f.scenario.latency.most + f.drag.store
	if f.scenario.has(twins) && f.rounds < 4 && f.chance(0.2) {
		return f.between(0, usual)
	}
	return min(maxAttemptTimeout, usual*time.Duration(f.rounds)) + usual
}

func (f *pendingSlot) send() {
	attempt, r := f.call.Next(), f.call.Request
	if attempt == store.ReadBack {
		r = store.Request{Op: store.Get, Key: r.Key, Range: f.call.ReadBackRange()}
	}
	if r.Class == store.Flush && r.Op != store.Get {
		f.billed++
	}
	b := f.blights.strike(r)
	if r.Impatient && r.Op == store.Get && (b != nil || f.isBlindTo(r)) {
		f.truth.unserved[r.Key] = true
	}
	if b != nil && (r.Impatient || b.total) {
		f.suffer(b, attempt, r)
		return
	}
	if direction(r.Op) == writes && f.strikes(lateWrites, 0.02) {
		f.world.after(f.faultLength(), func() { f.arrive(r) })
		if f.chance(0.5) {
			return // otherwise the late one is a duplicate
		}
	}
	sent := f.clock()
	f.leavesAt = f.now + f.upload(f.scenario.capacity.bulkOf(r))
	if kindOf(r) == format.KindSegment {
		f.flushLeavesAt = max(f.flushLeavesAt, f.leavesAt)
	}
	f.world.after(f.leavesAt-f.now+f.halfTrip()+f.drag.store, func() {
		if answer, answered := f.exchange(r); answered {
			at := f.bucket.Time()
			f.schedule(f.halfTrip(), f.process, func() {
				if r.Op == store.Claim && answer.Err == nil {
					f.claims, f.lastClaim = f.claims+1, f.clock()-sent
				}
				if r.Op == store.Claim && r.Class == store.Flush && store.Decisive(answer.Err) {
					f.puts.Answered(f.clock() - sent)
				}
				f.observe(attempt, answer, at)
			})
		}
	})
}

func (w *world) halfTrip() time.Duration {
	if w.strikes(heavyTail, 0.01) {
		return w.upTo(4 * time.Second)
	}
	return w.between(w.scenario.latency.least, w.scenario.latency.most) / 2
}

// exchange is the store's side of an attempt, with all that can go wrong there.
func (c *storeClient) exchange(r store.Request) (answer store.Answer, answered bool) {
	switch {
	case c.down[direction(r.Op)] > 0 || c.isBlindTo(r):
		return store.Answer{Err: errInternal}, c.chance(0.5)
	case c.strikes(refusals, 0.05):
		return store.Answer{Err: oneOf(c.world, store.ErrThrottled, errConflict, errInternal)}, true
	case c.strikes(lostAnswers, 0.04):
		c.arrive(r)
		return store.Answer{Err: errInternal}, c.chance(0.5)
	}
	return c.arrive(r), true
}

func (c *storeClient) arrive(r store.Request) store.Answer {
	answer := c.bucket.apply(r)
	c.fleet.asked(r)
	c.count(choreMissedObject, r.Impatient && answer.Err == store.ErrNotFound && strings.HasPrefix(r.Key, "packs/"))
	if c.tracer != nil {
		c.tracef("%v %s: %s", c.process, describe(r), describeAnswer(answer))
	}
	if r.Op == store.Delete && c.chance(c.scenario.auditChance) {
		c.audit()
	}
	return answer
}

func describe(r store.Request) string {
	if kind := kindOf(r); kind == format.KindSeal {
		return "seal " + r.Key
	}
	return fmt.Sprintf("%v %s", r.Op, r.Key)
}

func describeAnswer(a store.Answer) string {
	if a.Err != nil {
		return a.Err.Error()
	}
	return fmt.Sprintf("ok, %d bytes, %d keys", len(a.Data), len(a.Objects))
}

// kindOf returns zero for a request that puts nothing.
func kindOf(r store.Request) (kind format.Kind) {
	if len(r.Body) > 0 {
		kind, _, _ = format.Peek(r.Body[0])
	}
	return kind
}

func (f *pendingSlot) observe(attempt store.Attempt, answer store.Answer, at time.Time) {
	decisive := answer.Err == nil || answer.Err == store.ErrExists || answer.Err == store.ErrNotFound
	if decisive && at.After(f.time) {
		f.time = at
	}
	if f.done == nil {
		return
	}
	if decisive && f.call.Class == store.Flush {
		f.silences[direction(f.call.Op)].length = 0
	}
	result, decided := f.call.Observe(attempt, answer)
	f.count(ownPutReadBack, attempt == store.ReadBack && result.Won)
	f.count(emptyReadBack, attempt == store.ReadBack && answer.Err == store.ErrNotFound)
	switch {
	case decided:
		f.finish(result)
	case decisive:
		f.retryIn(0)
	default:
		f.retryIn(f.between(0, min(10*time.Millisecond*time.Duration(f.rounds), 200*time.Millisecond)))
	}
}

func (f *pendingSlot) finish(result store.Result) {
	if f.call.Class == store.Flush {
		f.silences[direction(f.call.Op)].waiting--
	}
	if result.Won && f.call.Class == store.Flush {
		f.puts.Won(f.call.Twins, f.now-f.began)
	}
	done := f.done
	f.done = nil
	done(result)
}
