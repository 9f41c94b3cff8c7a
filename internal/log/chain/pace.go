package chain

import "time"

// Limits say how often an owner writes.
type Limits struct {
	// FlushInterval is the time between a busy lane's segments, unless one is full.
	FlushInterval time.Duration
	// SavedFlushes is how many flushes a lane may save up while it is quiet, to make without
	// waiting for the interval.
	SavedFlushes int
	// Window is how many slots may be put and not yet committed.
	Window int
	// SegmentBytes is the size at which a segment is put without waiting for the interval. While
	// the window is full it goes on growing, until its content has it cut.
	SegmentBytes int
}

const (
	// PulseInterval is how often a pulsing owner writes, even with nothing to say, and whatever its flush interval: watchers count on that.
	PulseInterval = 100 * time.Millisecond
	// idleProbeInterval is how often an idle owner looks for a seal in its next slot.
	idleProbeInterval = time.Second
	// A lane that holds nothing, as many do after a cluster has shrunk, keeps no client waiting.
	EmptyPulseInterval, emptyProbeInterval = time.Second, 10 * time.Second
	// MaxClockStep is the most that one segment advances the lane's clock, so that neither a
	// pause nor a jump of this node's clock can make producers look idle.
	MaxClockStep = 10 * time.Second
	// Never is the deadline of an owner that waits only for the store.
	Never = time.Duration(1<<63 - 1)
)

// A pace is when an owner last put and probed, and may next. No promise rests on it.
type pace struct {
	limits             *Limits
	pulsing            bool
	clockMillis        int64
	lastPut, lastProbe time.Duration
	// probingSince is when the first probe since the last put or answer was sent, or Never.
	probingSince time.Duration
	// nextFlush is when the interval allows another segment, and deferred when the node's budget does.
	nextFlush, deferred time.Duration
	// narrow is what [Owner.Narrow] last said.
	narrow int
}

// FirstClock is where a new owner takes up the lane's clock: at a second of its own, so that none has segments from both sides of an outage.
func FirstClock(clockMillis int64) int64 { return (clockMillis/1000 + 1) * 1000 }

func newPace(limits *Limits, clockMillis int64, now time.Duration) pace {
	return pace{
		limits: limits, clockMillis: FirstClock(clockMillis),
		lastPut: now - PulseInterval, nextFlush: now, probingSince: Never, lastProbe: now - limits.FlushInterval,
	}
}

func (p *pace) flushed(now time.Duration) {
	p.clockMillis += min(now-p.lastPut, MaxClockStep).Milliseconds()
	savings := time.Duration(p.limits.SavedFlushes) * p.limits.FlushInterval
	p.lastPut, p.nextFlush = now, min(max(p.nextFlush, now-savings), now)+p.limits.FlushInterval
}

// Pulse makes the owner keep the chain advancing, to show nodes that cannot hear it that it lives.
func (o *Owner) Pulse(on bool) { o.pulsing = on }

// Defer puts off the next flush, unless its segment is full or the last.
func (o *Owner) Defer(until time.Duration) { o.deferred = until }

// Narrow has the same flushes wait while so many slots are in flight. With 0, only the window holds them.
func (o *Owner) Narrow(slots int) { o.narrow = slots }

// Deadline is when Tick next has something to do.
func (o *Owner) Deadline() time.Duration { return min(o.nextPut(), o.nextProbe()) }

func (o *Owner) nextPut() time.Duration {
	changes, bytes := o.content.Drafted()
	switch {
	case o.phase >= sealing || o.WindowFull():
		return Never
	case o.sent < len(o.pending) || o.phase == handingOver || bytes >= o.limits.SegmentBytes:
		return o.lastPut
	case changes && o.pulsing:
		return min(max(o.nextFlush, o.deferred), o.lastPut+PulseInterval)
	case o.narrow > 0 && o.sent >= o.narrow:
		return Never
	case changes:
		return max(o.nextFlush, o.deferred)
	case o.pulsing && o.content.Empty():
		return o.lastPut + EmptyPulseInterval
	case o.pulsing:
		return o.lastPut + PulseInterval
	}
	return Never
}

// nextProbe is never while a put is in flight or about to be: a probe of the slot after it
// would not see a seal that beats that put.
func (o *Owner) nextProbe() time.Duration {
	switch {
	case o.phase != owning || len(o.pending) > 0 || o.changesLane():
		return Never
	case o.draft.probed < o.draft.arrived:
		return o.lastProbe + o.limits.FlushInterval
	case o.content.Empty():
		return max(o.lastPut, o.lastProbe) + emptyProbeInterval
	}
	return max(o.lastPut, o.lastProbe) + idleProbeInterval
}

func (o *Owner) changesLane() bool {
	changes, _ := o.content.Drafted()
	return changes
}

// WindowFull reports whether no more may be put until a slot is decided.
func (o *Owner) WindowFull() bool { return o.sent >= o.limits.Window }

// Undecided is when the oldest request that still matters was sent, or Never, and its size.
func (o *Owner) Undecided() (since time.Duration, bytes int64) {
	switch {
	case o.phase == ended:
		return Never, 0
	case o.sent > 0:
		f := o.pending[0]
		return f.sentAt, int64(len(f.head) + len(f.body))
	}
	return o.probingSince, 0
}

// Clock is the lane's own clock, and all the time since its last segment was put.
func (p *pace) Clock(now time.Duration) time.Duration {
	return time.Duration(p.clockMillis)*time.Millisecond + now - p.lastPut
}
