package sim

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/roles"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// An ownership is one node's epoch of a lane. It stands in for laneio.Lane: it is a [lane.Host] and a [roles.OwnedLane].
type ownership struct {
	*laneLoop
	epoch     format.Epoch
	ownedFrom time.Duration
	owner     *lane.Owner
	decisions *roles.Ownership
	ctx       context.Context
	cancel    context.CancelFunc
	over      signal
	// These are for [lane.Signs].
	visited     bool
	checkpoints lane.Checkpoints

	stepper *lane.Stepper
	// timers counts those that have been set. Only the last is in force.
	timers int
	// overflowing is set while chores are taken to have fallen behind, and roomMade raised when that ends.
	overflowing bool
	roomMade    signal
	bodies      map[format.Position][]byte
	loading     []format.LaneSlot
	streams     []*stream

	chores *chores.Chores
	// checkpointDue cuts short the wait for the next checkpoint.
	checkpointDue signal
	// These do so for the next merge, the next collection, and the burial of what a pass has freed.
	packWritten, checkpointWritten, packsFreed signal
	// packing is held by the chore that may write packs, and packed raised when it is let go.
	packing bool
	packed  signal

	// whim is a move to make for no reason, and lastAdoption one to make again.
	whim         order
	lastAdoption *format.Adoption
}

// own serves the lane until the epoch ends.
func (laneLoop *laneLoop) own(state *fold.State) {
	t := &ownership{laneLoop: laneLoop, ownedFrom: laneLoop.now, epoch: state.Next.Epoch, bodies: map[format.Position][]byte{}}
	t.tracef("%v owns lane %d in epoch %d", t.node, t.lane, t.epoch)
	t.owner = lane.NewOwner(state, t.scenario.limits, t.clock())
	t.owner.Date = func() format.Date { return format.Date{Millis: t.index.Client.Time().UnixMilli()} }
	t.owner.Merging = func(id format.TopicID) batch.Merging { return t.catalog.Snapshot().Merging(id) }
	t.ctx, t.cancel = context.WithCancel(background)
	t.stepper = lane.NewStepper(t.owner, shell{t}, t.budget, clockZero)
	t.stepper.Start()
	holdings := state.Holdings()
	t.decisions = t.shared.Begin(t.lane, t, holdings)
	t.ownerships[t.lane] = t
	t.update(func(c *cluster.Core) { c.Own(t.lane, holdings) })
	t.place()
	t.startChores()
	t.spawn(t.measure)
	t.spawn(func() { t.whileOwner(t.sendMoves) })
	t.spawn(func() { t.whileOwner(func(v *routing.View) { t.pauseIfHeldUp(t.decisions.Receive(v)) }) })
	t.whileOwner(t.decisions.Obey)
}

// whileOwner calls f for each new view, until the epoch ends.
func (t *ownership) whileOwner(f func(*routing.View)) {
	for !t.owner.Ended() {
		view := t.view()
		if f(view); view == t.view() && !t.owner.Ended() {
			t.wait(lane.Never, &t.changed)
		}
	}
}

func (t *ownership) measure() {
	for !t.waitFor(placement.MeterInterval, &t.over, t.owner.Ended) {
		t.decisions.Measure()
	}
}

func (t *ownership) state() *fold.State { return t.owner.State() }

// superseded reports whether this is a zombie's ownership. Only the simulator can know.
func (t *ownership) superseded() bool { return t.truth.chain(t.lane).next.Epoch > t.epoch }

// wokeSuperseded reports whether it was one already when its node last woke from a long pause.
func (t *ownership) wokeSuperseded() bool {
	return t.superseded() && t.truth.chain(t.lane).openedAt[t.epoch+1] < t.wokeAt
}

func (t *ownership) place() {
	t.step(func(o *lane.Owner) { o.Place(o.Untaken(t.catalog.Snapshot())) })
}

func (t *ownership) Inspect(f func(*fold.State)) { f(t.state()) }
func (t *ownership) Pulse(on bool)               { t.step(func(o *lane.Owner) { o.Pulse(on) }) }
func (t *ownership) Refuse(on bool)              { t.step(func(o *lane.Owner) { o.Refuse(on) }) }
func (t *ownership) CheckpointSoon()             { t.checkpointDue.raise() }
func (t *ownership) HandOver()                   { t.step((*lane.Owner).HandOver) }
func (t *ownership) Abandon()                    { t.step((*lane.Owner).Abandon) }

func (t *ownership) Write(records []format.ShardRecord, done func(error)) {
	t.step(func(o *lane.Owner) {
		o.Write(records, func(err error) {
			t.count(recordsTooLarge, errors.Is(err, format.ErrTooLarge))
			done(err)
		})
	})
}

func (t *ownership) Confirm(shard format.Shard, done func(error)) {
	t.step(func(o *lane.Owner) { o.ConfirmShard(shard, done) })
}

func (t *ownership) commit(_ context.Context, upkeep format.Upkeep) error {
	t.count(upkeepDivided, upkeep.HeadBytes() > t.scenario.limits.Bounds.HeadRoom())
	return t.call(func(o *lane.Owner, done func(error)) { o.Keep(upkeep, done) })
}

// call gives the owner an event, and waits for its outcome.
func (t *ownership) call(event func(o *lane.Owner, done func(error))) error {
	return t.await(func(done func(error)) { t.step(func(o *lane.Owner) { event(o, done) }) })
}

func (t *ownership) step(event func(*lane.Owner)) { t.stepper.Step(event) }

// A shell is an ownership as a [lane.Shell]. It needs no lock, since a step never waits.
type shell struct{ *ownership }

func (shell) Lock()                        {}
func (shell) Unlock()                      {}
func (shell) Stepped(lane.Effects)         {}
func (s shell) Now() time.Duration         { return s.clock() }
func (s shell) Overflowing() bool          { return s.overflowing }
func (shell) PackRoom() int64              { return math.MaxInt64 }
func (s shell) Recall(r *producers.Recall) { s.spawn(func() { s.recall(r) }) }

func (s shell) SetTimer(d time.Duration) {
	s.timers++
	timer := s.timers
	s.after(d, func() {
		if s.timers == timer {
			s.stepper.Wake()
		}
	})
}

func (s shell) AwaitRoom() {
	s.count(appendsThrottled, true)
	s.spawn(func() {
		s.waitFor(lane.Never, &s.roomMade, func() bool { return !s.overflowing })
		s.stepper.Resume()
	})
}

func (s shell) Send(r store.Request, decided func(store.Result)) {
	s.store.begin(s.ctx, r, func(result store.Result) {
		s.count(zombieFenced, r.Op == store.Claim && result.Err == nil && !result.Won && s.superseded())
		decided(result)
	})
}

func (s shell) Deliver(effects lane.Effects) {
	t := s.ownership
	for _, c := range effects.Commits {
		t.committed(c)
	}
	for _, m := range effects.Messages {
		t.tell(m)
	}
	effects.Conclude(t.ended)
	if len(effects.Outcomes) > 0 || effects.End != nil {
		t.answered.raise()
	}
}

func (t *ownership) committed(c lane.Commit) {
	t.bodies[c.Segment.At] = c.Body
	t.deal(c)
	if len(c.Segment.Upkeep.Packs) > 0 && t.chance(0.3) {
		t.evictPacked()
	}
	weighted := *c.Segment
	weighted.Runs = slices.Repeat(weighted.Runs, t.weightOfLoad())
	c.Segment = &weighted
	t.decisions.Committed(c)
}

func (t *ownership) ended(end chain.End) {
	t.tracef("%v no longer owns lane %d", t.node, t.lane)
	t.cancel()
	t.replicas.Offer(t.state())
	delete(t.ownerships, t.lane)
	t.feed(func(s *stream) { s.End(end) })
	t.decisions.Ended(end)
	t.over.raise()
}

func (t *ownership) RaiseLeaderEpochs(done func(error)) {
	t.step(func(o *lane.Owner) { o.RaiseLeaderEpochs(done) })
}
