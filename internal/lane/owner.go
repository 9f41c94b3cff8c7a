package lane

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Limits are an owner's bounds and intervals.
type Limits struct {
	// FlushInterval is the time between a busy lane's segments, unless one is full.
	FlushInterval time.Duration
	// SavedFlushes is how many flushes a lane may save up while it is quiet, to make without
	// waiting for the interval.
	SavedFlushes int
	// Window is how many slots may be put and not yet committed.
	Window int
	// SegmentBytes is the size at which a segment is put without waiting for the interval. While
	// the window is full it goes on growing, up to the Bounds.
	SegmentBytes int
	Bounds       format.Bounds
	Spills       SpillLimits
}

// DefaultLimits keep a node's flushes under 44 a second, which leaves room for its other
// puts in a budget of 50.
var DefaultLimits = Limits{
	FlushInterval: 23 * time.Millisecond,
	SavedFlushes:  16,
	Window:        64,
	SegmentBytes:  8 << 20,
	Bounds:        format.DefaultBounds,
	Spills:        SpillLimits{IdleFor: 15 * time.Minute, KeepFor: 7 * 24 * time.Hour, Producers: 1 << 15},
}

const (
	// pulseInterval is how often a pulsing owner writes, even with nothing to say.
	pulseInterval = 100 * time.Millisecond
	// idleProbeInterval is how often an idle owner looks for a seal in its next slot.
	idleProbeInterval = time.Second
	// A lane that holds nothing, as many do after a cluster has shrunk, keeps no client waiting.
	EmptyPulseInterval, emptyProbeInterval = time.Second, 10 * time.Second
	// maxClockStep is the most that one segment advances the lane's clock, so that neither a
	// pause nor a jump of this node's clock can make producers look idle.
	maxClockStep = 10 * time.Second
	// Never is the deadline of an owner that waits only for the store.
	Never = time.Duration(1<<63 - 1)
)

// An Owner is one epoch of a lane, as a pure state machine. Its methods are events; what should
// happen as a result collects in [Effects]. Times are readings of any clock that does not go back,
// and only ever decide when to write, never what is committed.
type Owner struct {
	state   *State // committed
	limits  Limits
	cursors map[format.Partition]*cursor
	draft   *draft    // the segment being filled
	flights []*flight // those cut and not yet committed, in slot order
	// sent is how many of the flights have been put. The rest were full, and wait for the window.
	sent    int
	effects Effects

	// catalogSlots and dropped run ahead of the state, by the placements not yet committed.
	catalogSlots int64
	dropped      map[format.TopicID]bool
	// recalling has the appends that wait for the store to tell of their producer, in order.
	recalling map[producerOf][]*Append

	// packed are runs that packs have replaced in the state. Live readers are served from them
	// for as long as their segments are in memory.
	packed map[format.Partition][]format.StoredRun
	// frozen and frozenShards are about to be released.
	frozen       map[format.Partition]bool
	frozenShards []format.Shard
	// turnedAway says that batches were refused for a reason that has passed: their partition was
	// frozen and then not released.
	turnedAway bool
	// parked are the appends that came while throttled, in order.
	parked    []*Append
	throttled bool

	phase              phase
	pulsing            bool
	clockMillis        int64
	lastPut, lastProbe time.Duration
	// probingSince is when the first probe since the last put or answer was sent, or Never.
	probingSince time.Duration
	// nextFlush is when the interval allows another segment, and deferred when the node's budget does.
	nextFlush, deferred time.Duration
}

type phase uint8

const (
	owning    phase = iota
	releasing       // takes nothing new, and will seal its own next slot
	sealing         // the seal is in flight
	ended
)

// A flight is a slot that takes nothing more.
type flight struct {
	at       format.Position
	draft    *draft          // that it was cut from
	segment  *format.Segment // nil for the owner's own seal
	head     []byte
	body     []byte
	waiters  []Outcome
	sentAt   time.Duration
	decision *store.Result
}

// NewOwner takes the state that [Follower.TakeOver] returned.
func NewOwner(state *State, limits Limits, now time.Duration) *Owner {
	return &Owner{
		state:        state,
		limits:       limits,
		cursors:      map[format.Partition]*cursor{},
		draft:        &draft{at: state.Next},
		catalogSlots: state.CatalogSlots,
		dropped:      map[format.TopicID]bool{},
		recalling:    map[producerOf][]*Append{},
		packed:       map[format.Partition][]format.StoredRun{},
		clockMillis:  state.clockMillis,
		lastPut:      now - pulseInterval,
		nextFlush:    now,
		probingSince: Never,
		lastProbe:    now - limits.FlushInterval,
	}
}

// State is the committed state. It changes with the next event.
func (o *Owner) State() *State { return o.state }

// Ended reports whether the epoch is over for this owner.
func (o *Owner) Ended() bool { return o.phase == ended }

// Effects returns what has collected since it was last called.
func (o *Owner) Effects() Effects {
	effects := o.effects
	o.effects = Effects{}
	return effects
}

// Pulse makes the owner keep the chain advancing, to show nodes that cannot hear it that it lives.
func (o *Owner) Pulse(on bool) { o.pulsing = on }

// Defer puts off the next flush, unless its segment is full or the last.
func (o *Owner) Defer(until time.Duration) { o.deferred = until }

// Write commits records of one shard, all or none. If no segment could hold them the epoch ends,
// because the shard's later records would rest on them.
func (o *Owner) Write(records []format.GroupRecord, done func(error)) {
	if len(records) > 0 && !o.holdsShard(records[0].Shard) || o.phase != owning {
		o.answer(Outcome{done: done, err: ErrNotOwner})
		return
	}
	headBytes := format.RecordsHeadBytes(records)
	if err := o.makeRoom(headBytes, 0); err != nil {
		o.answer(Outcome{done: done, err: err})
		o.Release()
		return
	}
	o.draft.groups, o.draft.headBytes = append(o.draft.groups, records...), o.draft.headBytes+headBytes
	o.draft.wait(Outcome{done: done})
}

// Confirm calls done once the store has shown that the lane was still ours at some moment after
// this call: a segment cut later is committed, or a probe begun later found the next slot empty.
// Until then, what is in memory may be a zombie's.
func (o *Owner) Confirm(done func(error)) {
	if o.phase != owning {
		o.answer(Outcome{done: done, err: ErrNotOwner})
		return
	}
	o.draft.wait(Outcome{done: done})
}

// ConfirmShard is Confirm, for a shard that may have been frozen or released.
func (o *Owner) ConfirmShard(shard format.Shard, done func(error)) {
	if !o.holdsShard(shard) {
		o.answer(Outcome{done: done, err: ErrNotOwner})
		return
	}
	o.Confirm(done)
}

// Release ends the epoch in good order: what was accepted is flushed, unless it is a backlog, and the next slot sealed.
func (o *Owner) Release() {
	if o.phase == owning {
		o.phase = releasing
	}
}

// Abandon ends the epoch at once. Puts in flight may still land, and a successor may count them.
func (o *Owner) Abandon() { o.end(End{}) }

// Deadline is when Tick next has something to do.
func (o *Owner) Deadline() time.Duration { return min(o.nextPut(), o.nextProbe()) }

// Tick puts a segment or probes the next slot, if either is due.
func (o *Owner) Tick(now time.Duration) {
	for now >= o.nextPut() {
		switch {
		case o.phase == releasing && (o.sent < len(o.flights) || o.draft.empty()):
			o.sealOwnSlot()
		case o.sent == len(o.flights):
			o.cut()
		}
		o.put(o.flights[o.sent], now)
	}
	if now >= o.nextProbe() {
		o.probe(now)
	}
}

func (o *Owner) nextPut() time.Duration {
	switch {
	case o.phase >= sealing || o.sent >= o.limits.Window:
		return Never
	case o.sent < len(o.flights) || o.phase == releasing || o.draft.bytes >= o.limits.SegmentBytes:
		return o.lastPut
	case o.draft.changesLane():
		return max(o.nextFlush, o.deferred)
	case o.pulsing && o.state.empty():
		return o.lastPut + EmptyPulseInterval
	case o.pulsing:
		return o.lastPut + max(pulseInterval, o.limits.FlushInterval)
	}
	return Never
}

// nextProbe is never while a put is in flight or about to be: a probe of the slot after it
// would not see a seal that beats that put.
func (o *Owner) nextProbe() time.Duration {
	switch {
	case o.phase != owning || len(o.flights) > 0 || o.draft.changesLane():
		return Never
	case o.draft.probed < o.draft.arrived:
		return o.lastProbe + o.limits.FlushInterval
	case o.state.empty():
		return max(o.lastPut, o.lastProbe) + emptyProbeInterval
	}
	return max(o.lastPut, o.lastProbe) + idleProbeInterval
}

// makeRoom sees that the draft can take so many more bytes of head and of body, by cutting it if it
// is full. So whatever is accepted keeps its order, and no backlog makes a segment too large.
// What waits for the window is bounded by its callers, who each wait for their outcomes.
func (o *Owner) makeRoom(headBytes, bodyBytes int) error {
	headRoom, bodyRoom := o.limits.Bounds.HeadRoom(), o.limits.Bounds.BodyBytes
	if headBytes > headRoom || bodyBytes > bodyRoom {
		return cmp.Or(format.Within("a record", headBytes, headRoom), format.Within("a batch", bodyBytes, bodyRoom))
	}
	if o.draft.headBytes+headBytes > headRoom || o.draft.bytes+bodyBytes > bodyRoom {
		o.cut()
	}
	return nil
}

func (o *Owner) cut() {
	segment, body := o.draft.assemble(o.state)
	o.enqueue(&flight{segment: segment, body: body})
}

// sealOwnSlot takes the first slot that has not been put. A hand-over does not wait for a backlog:
// those who wait on that are refused when the epoch ends, and retry at the next owner.
func (o *Owner) sealOwnSlot() {
	backlog := &draft{at: format.Position{Epoch: o.draft.at.Epoch, Slot: o.state.Next.Slot + format.Slot(o.sent)}}
	for _, f := range o.flights[o.sent:] {
		backlog.waiters = append(backlog.waiters, f.waiters...)
	}
	backlog.waiters = append(backlog.waiters, o.draft.waiters...)
	o.phase, o.flights, o.draft = sealing, o.flights[:o.sent], backlog
	o.enqueue(&flight{head: format.Seal{Lane: o.state.Lane, At: backlog.at}.Encode()})
}

func (o *Owner) enqueue(f *flight) {
	f.at, f.draft, f.waiters = o.draft.at, o.draft, o.draft.waiters
	o.flights = append(o.flights, f)
	o.draft = o.draft.successor()
}

// put sends the oldest flight that waits, under a head that is as of now. That gives the slot its
// content for good: whatever the store answers, no other bytes are ever put there by this owner.
func (o *Owner) put(f *flight, now time.Duration) {
	if segment := f.segment; segment != nil {
		o.clockMillis += min(now-o.lastPut, maxClockStep).Milliseconds()
		savings := time.Duration(o.limits.SavedFlushes) * o.limits.FlushInterval
		o.lastPut, o.nextFlush = now, min(max(o.nextFlush, now-savings), now)+o.limits.FlushInterval
		segment.Committed, segment.ClockMillis = o.state.Next.Slot, o.clockMillis
		f.head = segment.Head()
	}
	f.sentAt, o.probingSince = now, Never
	o.sent++
	o.request(f.at, Request{Request: store.Request{Op: store.Claim, Body: [][]byte{f.head, f.body}}, draft: f.draft})
}

func (o *Owner) probe(now time.Duration) {
	o.lastProbe, o.probingSince = now, min(o.probingSince, now)
	o.draft.probed = o.draft.arrived
	o.request(o.draft.at, Request{Request: store.Request{Op: store.Get}, confirms: o.draft.probed})
}

func (o *Owner) request(at format.Position, r Request) {
	r.Class, r.Key, r.Range = store.Flush, format.SlotKey(o.state.Lane, at), store.Range{Length: format.EnvelopeBytes}
	r.slot = at.Slot
	o.effects.Requests = append(o.effects.Requests, r)
}

// Decided takes the result of a request. It is rule 1: a segment is committed only when it and
// every earlier slot are known to hold this owner's segments.
func (o *Owner) Decided(r Request, result store.Result) {
	switch {
	case o.phase == ended:
		return
	case result.Err != nil:
		o.Abandon()
		return
	case r.Op == store.Get:
		o.probed(r, result.Found)
		return
	}
	o.flights[r.slot-o.state.Next.Slot].decision = &result
	for len(o.flights) > 0 && o.flights[0].decision != nil {
		switch f := o.flights[0]; {
		case !f.decision.Won:
			o.Abandon()
		case f.segment == nil:
			o.end(End{Seal: f.head})
		default:
			o.flights[0], o.flights, o.sent = nil, o.flights[1:], o.sent-1
			o.commit(f)
		}
	}
}

func (o *Owner) probed(r Request, sealed bool) {
	o.probingSince = Never
	switch {
	case r.slot != o.draft.at.Slot:
		// The slot has been cut since, and its put decides.
	case sealed:
		o.Abandon()
	default:
		o.effects.Outcomes = append(o.effects.Outcomes, o.draft.confirm(r.confirms)...)
	}
}

func (o *Owner) commit(f *flight) {
	o.rememberPacked(f.segment)
	if err := o.state.Apply(f.segment); err != nil {
		panic(fmt.Sprintf("lane %d: own segment %v does not fold: %v", o.state.Lane, f.at, err))
	}
	o.retireCursors(f.segment)
	if release := f.segment.Upkeep.Release; release != nil {
		o.forgetReleased(release)
	}
	commit := Commit{Segment: f.segment, Head: f.head, Body: f.body}
	if changesHoldings(f.segment) {
		commit.Holdings = o.state.Holdings()
	}
	o.effects.Commits = append(o.effects.Commits, commit)
	o.effects.Outcomes = append(o.effects.Outcomes, f.waiters...)
}

func (o *Owner) end(end End) {
	if o.phase == ended {
		return
	}
	refuse := func(waiters []Outcome) {
		for _, w := range waiters {
			w.err = ErrNotOwner
			o.answer(w)
		}
	}
	for _, f := range o.flights {
		refuse(f.waiters)
	}
	refuse(o.draft.waiters)
	o.phase, o.flights, o.draft, o.cursors = ended, nil, &draft{}, nil
	for _, producer := range slices.SortedFunc(maps.Keys(o.recalling), producerOf.compare) {
		o.parked = append(o.parked, o.recalling[producer]...)
	}
	clear(o.recalling)
	o.Throttle(false) // which refuses what is parked
	o.effects.End = &end
}

func (o *Owner) answer(outcome Outcome) { o.effects.Outcomes = append(o.effects.Outcomes, outcome) }
