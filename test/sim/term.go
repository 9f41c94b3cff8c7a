package sim

import (
	"context"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

// A term is one node's epoch of a lane. It stands in for [lane.Lane] and its observer.
type term struct {
	*tender
	epoch  format.Epoch
	owner  *lane.Owner
	ctx    context.Context
	cancel context.CancelFunc
	over   signal

	deadline    time.Duration // that the timer is set for
	undelivered []lane.Effects
	bodies      map[format.Position][]byte
	head        []byte // of the newest committed segment
	standby     format.NodeID
	shards      uint64 // a bit for each that is open
	// spoilt asks for the lane to be released, because only a new epoch opens its shards afresh.
	spoilt bool

	chores *lane.Chores
	// packing is held by the chore that may write packs, and packed raised when it is let go.
	packing bool
	packed  signal

	meter *cluster.Meter
	// whim is a move to make for no reason, and lastAdoption one to make again.
	whim         order
	lastAdoption *format.Adoption
}

// own serves the lane until the epoch ends.
func (tender *tender) own(state *lane.State) {
	t := &term{tender: tender, epoch: state.Next.Epoch, deadline: lane.Never, bodies: map[format.Position][]byte{}}
	t.tracef("%v owns lane %d in epoch %d", t.node, t.lane, t.epoch)
	t.owner = lane.NewOwner(state, t.scenario.limits, t.clock())
	t.ctx, t.cancel = context.WithCancel(background)
	holdings := state.Holdings()
	t.hold(holdings)
	t.terms[t.lane] = t
	t.update(func(c *cluster.Core) { c.Own(t.lane, holdings) })
	t.place()
	t.startChores()
	t.spawn(t.measure)
	t.spawn(func() { t.whileOwner(t.sendMoves) })
	t.spawn(func() { t.whileOwner(t.receiveMoves) })
	t.whileOwner(t.obey)
}

func (t *term) obey(v *cluster.View) {
	if standby := v.Lane(t.lane).Duty.Standby; standby != t.standby {
		t.standby = standby
		t.offer(t.head)
	}
	t.step(func(o *lane.Owner) {
		o.Pulse(v.Alert)
		switch role := v.Lane(t.lane).Duty.Role; {
		case role == cluster.Abandon:
			o.Abandon()
		case role == cluster.Release || t.spoilt:
			o.Release()
		}
	})
}

func (t *term) state() *lane.State { return t.owner.State() }

// superseded reports whether this is a zombie's term. Only the simulator can know.
func (t *term) superseded() bool { return t.truth.chain(t.lane).next.Epoch > t.epoch }

func (t *term) place() {
	t.step(func(o *lane.Owner) { o.Place(t.catalog.Snapshot().Placement(t.lane, o.CatalogSlots())) })
}

// Write and Confirm implement [group.Chain].

func (t *term) Write(records []format.GroupRecord, done func(error)) {
	t.step(func(o *lane.Owner) { o.Write(records, done) })
}

func (t *term) Confirm(shard format.Shard, done func(error)) {
	t.step(func(o *lane.Owner) { o.ConfirmShard(shard, done) })
}

func (t *term) commit(_ context.Context, upkeep format.Upkeep) error {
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
	if effects.End != nil {
		t.ended(*effects.End)
	}
	for _, outcome := range effects.Outcomes {
		outcome.Deliver()
	}
	if len(effects.Outcomes) > 0 || effects.End != nil {
		t.answered.raise()
	}
}

func (t *term) committed(c lane.Commit) {
	t.bodies[c.Segment.At] = c.Body
	t.head = c.Head
	t.offer(c.Head)
	if c.Holdings != nil {
		t.hold(c.Holdings)
		return
	}
	for range t.scenario.loadWeight {
		t.meter.Add(c.Segment)
	}
}

func (t *term) ended(end lane.End) {
	t.tracef("%v no longer owns lane %d", t.node, t.lane)
	t.cancel()
	t.offer(end.Seal)
	delete(t.terms, t.lane)
	t.openShards(0)
	t.update(func(c *cluster.Core) { c.Disown(t.lane) })
	t.over.raise()
}

func (t *term) offer(object []byte) {
	if standby := t.view().Lane(t.lane).Duty.Standby; standby != 0 && object != nil {
		t.send(cluster.Envelope{To: standby, Message: cluster.Message{Lane: t.lane, Offer: object}})
	}
}

// hold makes the groups, the meter and the cluster follow the lane's holdings.
func (t *term) hold(holdings *format.Holdings) {
	t.openShards(holdings.Shards)
	t.meter = cluster.NewMeter(holdings, t.clock())
	t.update(func(c *cluster.Core) { c.Hold(t.lane, holdings) })
}

// openShards closes all others.
func (t *term) openShards(shards uint64) {
	for shard := range format.Shard(format.Shards) {
		switch bit, other := uint64(1)<<shard, t.shardTerms[shard]; {
		case t.shards&^shards&bit != 0 && other == t:
			t.shardTerms[shard] = nil
			t.groups.Close(shard)
		case shards&^t.shards&bit != 0:
			if other != nil {
				other.spoilt, t.spoilt = true, true
			}
			t.shardTerms[shard] = t
			t.groups.Open(shard, t.state().Records(shard), t)
		}
	}
	t.shards = shards
}
