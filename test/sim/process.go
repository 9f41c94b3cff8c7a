package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
)

// A process has a clock of its own, and may be paused or killed between any two of its events.
type process struct {
	*world
	name string
	// Its clock reads skew + rate * the true time.
	skew time.Duration
	rate float64

	paused, dead bool
	// wokeAt is the true time at which its last long pause ended.
	wokeAt time.Duration
	held   []func() // the events that came while it was paused
	tasks  []*task
	// Its processor has been booked for so long in all, and is taken until busyUntil.
	booked, busyUntil time.Duration
}

func (w *world) newProcess(name string) *process {
	p := &process{world: w, name: name, rate: 1}
	if w.scenario.has(badClocks) {
		p.rate = oneOf(w, 0.8, 0.99, 1, 1.01, 1.25)
	}
	if p.skew = -p.clock(); w.copies != nil {
		p.skew = w.between(0, 2*time.Second) // the date, within what a recovery allows
	}
	w.processes = append(w.processes, p)
	return p
}

func (p *process) String() string { return p.name }

func (p *process) clock() time.Duration { return p.skew + time.Duration(p.rate*float64(p.now)) }

// after sets a timer by the process's clock.
func (p *process) after(d time.Duration, do func()) {
	p.schedule(time.Duration(float64(max(0, d))/p.rate)+time.Microsecond, p, do)
}

func (p *process) pause(d time.Duration) {
	if p.paused || p.dead {
		return
	}
	p.tracef("FAULT %v pauses for %v", p, d)
	p.paused = true
	clockStops := p.scenario.has(badClocks) && p.chance(0.5) // as when a machine is suspended
	reading := p.clock()
	p.world.after(d, func() {
		p.tracef("%v wakes", p)
		if d > pause.Long {
			p.wokeAt = p.now
		}
		if p.paused = false; clockStops {
			p.skew += reading - p.clock()
		}
		// Each event, and all that follows from it, may overtake any other.
		for _, do := range p.held {
			p.schedule(p.between(0, time.Millisecond), p, do)
		}
		p.held = nil
	})
}

// permit is for a request that was sent at some true time. Its watch has a clock that only a pause since then moves.
func (p *process) permit(sentAt time.Duration) *pause.Permit {
	var began time.Time
	var begun bool
	watch := pause.NewWatch(func() time.Time {
		if begun && p.wokeAt > sentAt {
			return began.Add(2 * pause.Long)
		}
		return began
	})
	begun = true
	return watch.Permit(began)
}

// kill must not be called from one of the process's own tasks.
func (p *process) kill() {
	p.dead = true
	for _, t := range p.tasks {
		t.stop()
	}
	p.tasks, p.held = nil, nil
}

// A task is a sequential procedure, run as a coroutine where a node would use a goroutine.
type task struct {
	process *process
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	stop    func()
	// waits counts those that have ended, so that a second reason to wake from one is ignored.
	waits int
}

// killed unwinds a task whose process has died.
type killed struct{}

func (p *process) spawn(procedure func()) {
	t := &task{process: p}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() { rethrow(recover()) }()
		t.yield = yield
		procedure()
	})
	p.tasks = append(p.tasks, t)
	t.waker()()
}

// rethrow keeps the stack of a panic in production code, which leaving a coroutine would lose.
func rethrow(cause any) {
	if _, unwound := cause.(killed); cause != nil && !unwound {
		panic(asViolation(cause))
	}
}

func asViolation(cause any) violation {
	if v, ok := cause.(violation); ok {
		return v
	}
	return violation(fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
}

// waker returns what ends the task's next wait.
func (t *task) waker() func() {
	p, wait := t.process, t.waits
	return func() {
		if t.waits == wait {
			t.waits++
			p.schedule(p.lag(), p, t.run)
		}
	}
}

// lag is how long a goroutine that could run does not.
func (p *process) lag() time.Duration {
	if p.strikes(slowTasks, 0.01) {
		return p.upTo(2 * time.Second)
	}
	return 0
}

func (t *task) run() {
	p := t.process
	p.running = t
	if _, more := t.resume(); !more {
		p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
	}
	p.running = nil
}

// A signal wakes the tasks that wait for something to change.
type signal struct{ wakers []func() }

func (s *signal) raise() {
	for _, wake := range s.wakers {
		wake()
	}
	s.wakers = s.wakers[:0]
}

// wait suspends the running task until a signal is raised or the timeout has passed.
func (p *process) wait(timeout time.Duration, signals ...*signal) {
	t := p.running
	wake := t.waker()
	for _, s := range signals {
		s.wakers = append(s.wakers, wake)
	}
	if timeout < lane.Never/2 {
		p.after(timeout, wake)
	}
	if !t.yield(struct{}{}) {
		panic(killed{})
	}
}

// waitFor reports whether a condition came to hold in time. Only the signal may announce it.
func (p *process) waitFor(timeout time.Duration, s *signal, holds func() bool) bool {
	for began := p.clock(); !holds(); p.wait(timeout-(p.clock()-began), s) {
		if p.clock()-began >= timeout {
			return false
		}
	}
	return true
}

// await turns a call that takes a callback into one that waits for it.
func (p *process) await(call func(done func(error))) (err error) {
	var answered signal
	finished := false
	call(func(outcome error) {
		err, finished = outcome, true
		answered.raise()
	})
	p.waitFor(lane.Never, &answered, func() bool { return finished })
	return err
}

// A contendedLock protects nothing, since only one task runs at a time. It lets the lane move on
// between any two looks that a chore takes at it.
type contendedLock struct{ *process }

func (l contendedLock) Lock() {
	if l.strikes(slowTasks, 0.1) {
		l.wait(l.upTo(time.Second))
	}
}

func (contendedLock) Unlock() {}
