package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
	"driftlog/internal/timing"
)

const (
	// A request has at most this many attempts under way, beside the twins that left with its first. To make room for another, the second
	// oldest is dropped: the oldest stays, in case the store is merely slow.
	maxAttempts = 4
	// urgentTwins take a round trip from 90 ms to 55 at the median, on a store of 30 to 150 ms.
	urgentTwins = 2
	// Even the oldest is dropped in the end.
	maxAttemptAge         = 2 * time.Minute
	slowestBytesPerSecond = 100e3

	// After its first failure a request is retried at once. The wait then doubles up to MaxBackoff, which
	// bounds how long the end of an outage goes unnoticed.
	MaxBackoff = 200 * time.Millisecond

	// Attempts that outlive their request get this long to finish, since cancelling one closes
	// its connection. They hold their bodies meanwhile, so there is a limit to them all.
	lingerTime        = 3 * time.Second
	maxLingeringBytes = 32 << 20
	// connectionBytes is what a lingering attempt is charged beyond its body.
	connectionBytes = 128 << 10
)

var errNoAnswer = errors.New("the store has not answered")

// A job is one request on its way to a decision. One goroutine runs it, and one more runs
// each of its attempts.
type job struct {
	driver *Driver
	// objects is the same for all attempts. A twin of the put of a mark may start after [Driver.UseMark], and must not take that mark.
	objects  store.Bucket
	call     store.Call
	attempts []*attempt // under way, oldest first
	answers  chan *attempt
	over     chan struct{}
	// A paced class's job is queued with the scheduler before it sends, until it gets its turn.
	queued bool
	turn   chan struct{}
	// vacate gives up its place among its class's requests, if it has one.
	vacate func()
	// tap is for its first attempt. It may be nil.
	tap     *tap
	winners winners
	// room is how many attempts it may have beyond maxAttempts.
	room   int
	digest remote.Digest
	// firstSent is set once resent[needed] is.
	firstSent instant

	// awaited is the newest attempt of the kind that the Call wants. While it is nil, the next
	// one is sent at retryAt.
	awaited  *attempt
	retryAt  instant
	failures int
	refused  bool // the last of those was a 503
	resent   [reasons]int
	// neededAt is when it last sent an attempt that was no twin. overlaps counts the 409s since.
	neededAt instant
	overlaps int
	// lastErr and the copy of the Call's keys are changed only with the Driver's lock held, since others read them.
	lastErr error
	key     string
	keys    []string

	began, overdueAt instant
}

type attempt struct {
	kind       store.Attempt
	step       int
	op         store.Op
	size       int64
	sent       instant
	previous   instant
	tap        *tap
	ended      context.Context // done once it is answered or cancelled
	cancel     context.CancelFunc
	answer     store.Answer
	answeredAt instant
	// movedAt is when its motion was last seen.
	motion  remote.Motion
	movedAt instant
}

func newJob(d *Driver, r store.Request) *job {
	return &job{
		driver:  d,
		objects: d.objects(),
		call:    store.Call{Request: r},
		answers: make(chan *attempt),
		over:    make(chan struct{}),
		turn:    make(chan struct{}, 1),
		lastErr: errNoAnswer,
		key:     r.Key,
		keys:    r.Keys,
	}
}

// begin and end are called with the Driver's lock held.
func (f *job) begin(now instant) {
	d := f.driver
	f.began, f.overdueAt = now, now+overdueAfter
	d.undecided[f.call.Class][f] = struct{}{}
	if f.showsSilence() {
		d.silences[directionOf(f.call.Op)].begin(d.clock)
	}
}

func (f *job) end(instant) {
	d := f.driver
	delete(d.undecided[f.call.Class], f)
	if f.showsSilence() {
		d.silences[directionOf(f.call.Op)].end(d.clock)
	}
}

// showsSilence leaves out listings, which can hang by themselves. One would then make each gap between two gets a silence.
func (f *job) showsSilence() bool { return f.call.Class == store.Flush && f.call.Op != store.List }

func (f *job) run(ctx context.Context) store.Result {
	defer f.leave()
	timer := time.NewTimer(timing.Tick)
	defer timer.Stop()
	for ctx.Err() == nil {
		if f.spent() {
			return f.abandon(store.ErrGivenUp)
		}
		f.complainIfOverdue(f.driver.now())
		timer.Reset(f.step())
		select {
		case a := <-f.answers:
			if result, decided := f.observe(a); decided {
				if result.Won && f.call.Class == store.Flush {
					f.driver.locked(func(instant) { f.driver.puts.Won(f.call.Twins, a.answeredAt-f.firstSent) })
				}
				f.letLinger()
				return result
			}
		case <-f.turn:
			f.queued = false
			f.send(f.driver.now(), needed)
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return f.giveUp(ctx)
}

// spent is [store.Call.Spent]. Long before that, a job that seems to be failing makes room for others.
func (f *job) spent() bool {
	if !f.call.Impatient || f.resent[needed] == 0 {
		return false
	}
	if f.vacate != nil && (f.call.Failures() > 1 || f.resent[timeout] > 0) {
		f.vacate()
	}
	return f.call.Spent(f.driver.now() - f.firstSent)
}

func (f *job) giveUp(ctx context.Context) store.Result { return f.abandon(ctx.Err()) }

func (f *job) abandon(why error) store.Result {
	for _, a := range f.attempts {
		a.cancel()
	}
	f.complainIfHopeless(why)
	return store.Result{Err: fmt.Errorf("%v %s: %w (%w)", f.call.Op, f.call.Key, f.lastErr, why)}
}

func (f *job) leave() {
	close(f.over)
	if d := f.driver; paced(f.call.Class) {
		d.locked(func(now instant) {
			d.scheduler.advance(now)
			d.scheduler.withdraw(f.call.Class, f)
			d.dispatch(now)
		})
	}
}

// step sends what is due, and returns how long to wait for an answer before the next step.
func (f *job) step() time.Duration {
	switch {
	case f.queued:
		return overdueAfter
	case f.awaited == nil:
		return f.sendNext()
	}
	return f.resend()
}

func (f *job) sendNext() time.Duration {
	d := f.driver
	var now instant
	d.locked(func(t instant) { now = t })
	switch {
	case now < f.retryAt:
		return min(f.retryAt-now, timing.Tick)
	case paced(f.call.Class):
		f.queued = true
		d.locked(func(now instant) {
			d.scheduler.enqueue(f.call.Class, f, f.call.Request.Size())
			d.dispatch(now)
		})
	default:
		f.send(now, needed)
		for range f.twinsAtOnce() {
			f.launch(now, f.call.Next(), atOnce)
		}
	}
	return f.step()
}

// twinsAtOnce is for the attempt that has just been sent.
func (f *job) twinsAtOnce() (twins int) {
	first := f.resent[needed] == 1
	if first {
		twins = f.call.Twins
	}
	if d := f.driver; f.call.Urgent && (first || f.resent[needed] == 2 && f.call.Next() == store.ReadBack) {
		d.locked(func(now instant) {
			worthwhile := d.smallLatency.high > store.Late.AtLeast
			if worthwhile && d.resender.policy.AtOnce() && now >= d.resender.twinsFrom && !d.ration.holds(now) {
				twins = urgentTwins
			}
		})
	}
	if f.call.Rank == store.Takeover {
		f.driver.locked(func(now instant) {
			if f.presses(now) {
				twins = urgentTwins
			}
		})
	}
	if twins > 0 && f.putsIfAbsent() && f.driver.claimsAlone() {
		twins, f.call.Twins = 0, 0
	}
	f.room += twins
	return twins
}

// resend does not queue for a turn, since the first attempt had one, but it is charged for it.
func (f *job) resend() time.Duration {
	d := f.driver
	var now, dueAt instant
	var why reason
	var due bool
	d.locked(func(t instant) {
		if a := f.awaited; a.motion.Seen() {
			// A store that is still taking a body is not silent. One that fails each attempt takes its body at once.
			if a.movedAt = t; f.call.Class == store.Flush && t-a.sent >= minSilence {
				d.silences[directionOf(a.op)].answered(d.clock)
			}
		}
		now, dueAt = t, d.resender.dueAt(f.unanswered())
		if why, due = d.resender.resend(now, f.unanswered()); due && paced(f.call.Class) {
			d.scheduler.pacer.take()
		}
		if why == timeout {
			d.scheduler.endTurn(f) // or one object that is never served could hold the window for ever
		}
	})
	switch {
	case due:
		f.send(now, why)
		return f.step()
	case now < dueAt:
		return min(dueAt-now, timing.Tick)
	}
	return timing.Tick
}

func (f *job) putsIfAbsent() bool { return f.call.Op == store.Claim && f.call.Next() == store.Send }

func (f *job) unanswered() unanswered {
	a := f.awaited
	return unanswered{op: a.op, class: f.call.Class, size: a.size, sent: max(a.sent+a.tap.held(), a.movedAt), previous: a.previous, resent: f.resent}
}

func (f *job) send(now instant, why reason) {
	if f.resent[needed] == 0 {
		f.firstSent = now
	}
	if f.resent[why]++; why == needed {
		f.neededAt, f.overlaps = now, 0
	}
	if why == scout && now-f.attempts[0].sent >= lostAttempt.AtLeast {
		f.driver.distrustConnections()
	}
	// A late put may have been applied, and then its twin only learns that the key is taken.
	// A read-back beside the twin saves the round trip that would follow.
	if why != needed && f.putsIfAbsent() {
		f.launch(now, store.ReadBack, why)
	}
	next := f.launch(now, f.call.Next(), why)
	if f.awaited != nil {
		next.previous = f.awaited.sent
	}
	f.awaited = next
}

func (f *job) launch(now instant, kind store.Attempt, why reason) *attempt {
	f.makeRoom(now)
	asked := f.call.Request // which the Call may narrow while this attempt is under way
	r := asked
	if kind == store.ReadBack {
		r = store.Request{Op: store.Get, Class: r.Class, Key: r.Key, Range: f.call.ReadBackRange()}
	}
	if why != needed {
		f.driver.metrics.twins.WithLabelValues(r.Op.String(), r.Class.String(), why.String()).Inc()
	}
	// Not the caller's context, which usually ends with the decision: see letLinger.
	ctx, cancel := context.WithCancel(remote.WithDigest(context.Background(), &f.digest))
	a := &attempt{kind: kind, step: f.call.Step(), op: r.Op, size: r.Size(), sent: now, ended: ctx, cancel: cancel}
	a.tap, f.tap = f.tap, nil
	f.attempts = append(f.attempts, a)
	go func() {
		growStack(0)
		a.answer = f.driver.exchange(remote.WithMotion(withTap(ctx, a.tap), &a.motion), f.objects, r, a)
		cancel()
		if f.winners.note(asked, kind, a.answer) && f.driver.wonTwice != nil {
			go f.driver.wonTwice(r.Key)
		}
		select {
		case f.answers <- a:
		case <-f.over:
		}
	}()
	return a
}

func (f *job) makeRoom(now instant) {
	if len(f.attempts) < maxAttempts+f.room {
		return
	}
	dropped := f.attempts[1]
	if oldest := f.attempts[0]; now-oldest.sent > maxAttemptAge+store.TransferTime(oldest.size, slowestBytesPerSecond) {
		dropped = oldest
	}
	dropped.cancel()
	f.forget(dropped)
}

func (f *job) forget(a *attempt) {
	f.attempts = slices.DeleteFunc(f.attempts, func(other *attempt) bool { return other == a })
}

func (f *job) observe(a *attempt) (store.Result, bool) {
	f.forget(a)
	if a.step != f.call.Step() {
		return store.Result{}, false
	}
	wanted := f.call.Next()
	if result, decided := f.call.Observe(a.kind, a.answer); decided {
		return result, true
	}
	if err := a.answer.Err; !store.Decisive(err) && !errors.Is(err, context.Canceled) {
		f.driver.locked(func(instant) { f.lastErr = err })
	}
	if errors.Is(a.answer.Err, store.ErrOverlap) && f.awaitRival(a) {
		return store.Result{}, false
	}
	switch next := f.call.Next(); {
	case a.step != f.call.Step():
		f.takeNextStep()
	case next == store.ReadBack && wanted == store.Send:
		f.awaited, f.retryAt = nil, 0
	case a == f.awaited || next != wanted:
		f.awaited, f.retryAt = nil, f.driver.now()+f.backoff(a)
		f.failures++
	}
	return store.Result{}, false
}

// takeNextStep treats what is left of the request as a new one, with its own patience and twins.
func (f *job) takeNextStep() {
	f.letLinger()
	f.attempts, f.awaited, f.retryAt, f.failures, f.resent = nil, nil, 0, 0, [reasons]int{}
	f.driver.locked(func(now instant) {
		f.began, f.overdueAt, f.key, f.keys = now, now+overdueAfter, f.call.Key, f.call.Keys
	})
}

// letLinger leaves the attempts that lost to finish by themselves, if there is room for them.
func (f *job) letLinger() {
	d := f.driver
	for _, a := range f.attempts {
		charge, room := max(a.size, 0)+connectionBytes, false
		d.locked(func(instant) {
			if room = d.lingeringBytes+charge <= maxLingeringBytes; room {
				d.lingeringBytes += charge
			}
		})
		if !room {
			a.cancel()
			continue
		}
		deadline := time.AfterFunc(lingerTime, a.cancel)
		context.AfterFunc(a.ended, func() {
			deadline.Stop()
			d.locked(func(instant) { d.lingeringBytes -= charge })
		})
	}
}
