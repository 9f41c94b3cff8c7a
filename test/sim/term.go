package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftlog/internal/chain"
	"driftlog/internal/chores"
	"driftlog/internal/cluster"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

// A term is one node's epoch of a lane. It stands in for [laneio.Lane], as a [cluster.OwnedLane].
type term struct {
	*tender
	epoch  format.Epoch
	owner  *lane.Owner
	duty   *cluster.Term
	ctx    context.Context
	cancel context.CancelFunc
	over   signal
	// visited is for [lane.Signs].
	visited bool

	deadline    time.Duration // that the timer is set for
	undelivered []lane.Effects
	bodies      map[format.Position][]byte

	chores *chores.Chores
	// checkpointDue cuts short the wait for the next checkpoint.
	checkpointDue signal
	// These do so for the next merge and the next collection.
	packWritten, checkpointWritten signal
	// packing is held by the chore that may write packs, and packed raised when it is let go.
	packing bool
	packed  signal

	// whim is a move to make for no reason, and lastAdoption one to make again.
	whim         order
	lastAdoption *format.Adoption
}

// own serves the lane until the epoch ends.
func (tender *tender) own(state *fold.State) {
	t := &term{tender: tender, epoch: state.Next.Epoch, deadline: lane.Never, bodies: map[format.Position][]byte{}}
	t.tracef("%v owns lane %d in epoch %d", t.node, t.lane, t.epoch)
	t.owner = lane.NewOwner(state, t.scenario.limits, t.clock())
	t.ctx, t.cancel = context.WithCancel(background)
	holdings := state.Holdings()
	t.duty = t.duties.Begin(t.lane, t, holdings)
	t.terms[t.lane] = t
	t.update(func(c *cluster.Core) { c.Own(t.lane, holdings) })
	t.place()
	t.startChores()
	t.spawn(t.measure)
	t.spawn(func() { t.whileOwner(t.sendMoves) })
	t.spawn(func() { t.whileOwner(func(v *cluster.View) { t.pauseIfHeldUp(t.duty.Receive(v)) }) })
	t.whileOwner(t.duty.Obey)
}

// whileOwner calls f for each new view, until the epoch ends.
func (t *term) whileOwner(f func(*cluster.View)) {
	for !t.owner.Ended() {
		view := t.view()
		if f(view); view == t.view() && !t.owner.Ended() {
			t.wait(lane.Never, &t.changed)
		}
	}
}

func (t *term) measure() {
	for !t.waitFor(cluster.MeterInterval, &t.over, t.owner.Ended) {
		t.duty.Measure()
	}
}

func (t *term) state() *fold.State { return t.owner.State() }

// superseded reports whether this is a zombie's term. Only the simulator can know.
func (t *term) superseded() bool { return t.truth.chain(t.lane).next.Epoch > t.epoch }

func (t *term) place() {
	t.step(func(o *lane.Owner) { o.Place(o.Untaken(t.catalog.Snapshot())) })
}

func (t *term) Inspect(f func(*fold.State)) { f(t.state()) }
func (t *term) Pulse(on bool)               { t.step(func(o *lane.Owner) { o.Pulse(on) }) }
func (t *term) CheckpointSoon()             { t.checkpointDue.raise() }
func (t *term) Release()                    { t.step((*lane.Owner).Release) }
func (t *term) Abandon()                    { t.step((*lane.Owner).Abandon) }

func (t *term) Write(records []format.GroupRecord, done func(error)) {
	t.step(func(o *lane.Owner) {
		o.Write(records, func(err error) {
			t.count(recordsTooLarge, errors.Is(err, format.ErrTooLarge))
			done(err)
		})
	})
}

func (t *term) Confirm(shard format.Shard, done func(error)) {
	t.step(func(o *lane.Owner) { o.ConfirmShard(shard, done) })
}

func (t *term) commit(_ context.Context, upkeep format.Upkeep) error {
	t.count(upkeepDivided, upkeep.HeadBytes() > t.scenario.limits.Bounds.HeadRoom())
	return t.call(func(o *lane.Owner, done func(error)) { o.Keep(upkeep, done) })
}

// call gives the owner an event, and waits for its outcome.
func (t *term) call(event func(o *lane.Owner, done func(error))) error {
	return t.await(func(done func(error)) { t.step(func(o *lane.Owner) { event(o, done) }) })
}

// step gives the owner one event, and carries out what follows from it.
func (t *term) step(event func(*lane.Owner)) {
	event(t.owner)
	t.owner.Tick(t.clock())
	if deadline := t.owner.Deadline(); deadline < t.deadline {
		t.deadline = deadline
		t.after(deadline-t.clock(), func() {
			if t.deadline == deadline {
				t.step(func(*lane.Owner) { t.deadline = lane.Never })
			}
		})
	}
	effects := t.owner.Effects()
	for _, r := range effects.Requests {
		t.store.begin(t.ctx, r.Request, func(result store.Result) {
			t.count(zombieFenced, r.Op == store.Claim && result.Found && t.superseded())
			t.step(func(o *lane.Owner) { o.Decided(r, result) })
		})
	}
	for _, r := range effects.Recalls {
		t.spawn(func() { t.recall(r) })
	}
	if t.undelivered = append(t.undelivered, effects); len(t.undelivered) > 1 {
		return // to a step further up the stack, which is delivering
	}
	for i := 0; i < len(t.undelivered); i++ {
		t.deliver(t.undelivered[i])
	}
	t.undelivered = t.undelivered[:0]
}

func (t *term) deliver(effects lane.Effects) {
	for _, c := range effects.Commits {
		t.committed(c)
	}
	effects.Conclude(t.ended)
	if len(effects.Outcomes) > 0 || effects.End != nil {
		t.answered.raise()
	}
}

func (t *term) committed(c lane.Commit) {
	t.bodies[c.Segment.At] = c.Body
	weighted := *c.Segment
	weighted.Runs = slices.Repeat(weighted.Runs, t.scenario.loadWeight)
	c.Segment = &weighted
	t.duty.Committed(c)
}

func (t *term) ended(end chain.End) {
	t.tracef("%v no longer owns lane %d", t.node, t.lane)
	t.cancel()
	delete(t.terms, t.lane)
	t.duty.Ended(end)
	t.over.raise()
}
