package roles

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// An OwnedLane is what an [Ownership] needs of a [laneio.Lane].
type OwnedLane interface {
	shard.Chain
	Inspect(func(*fold.State))

	Pulse(on bool)
	Refuse(on bool)
	CheckpointSoon()
	RaiseLeaderEpochs(done func(error))
	HandOver()
	Abandon()

	Send(to format.LaneID, cargo fold.Cargo, starting func()) (rest fold.Cargo, err error)
	Adopt(from format.LaneSlot, sent []byte, catalog func() lane.Catalog) error
	Finish(outgoing format.LaneSlot) error
}

// Ownerships is what the ownerships of one node share.
type Ownerships struct {
	Update func(func(*cluster.Core))
	// Offer and SendRelease are those of [cluster.Cluster].
	Offer, SendRelease func(format.LaneID, []byte)
	Shards             *shard.Host
	Catalog            func() lane.Catalog
	Now                func() time.Duration
	Logger             *slog.Logger

	// sent is the last release that a source has sent, until an ownership takes it.
	sent atomic.Pointer[[]byte]

	mu sync.Mutex // held to open and close shards
	// openIn has the ownership in which each shard was last opened, until it is closed.
	openIn [format.Shards]*Ownership
}

// An Ownership carries out a node's role on a lane that it owns, for one epoch. It passes on to the lane
// what the cluster wants, and to the cluster and the shards what the lane commits.
//
// It has no goroutine or timer. Its shell calls Obey, Send and Receive with each new view and
// Measure every [placement.MeterInterval], each from a task of its own, and passes on what the lane tells its observer.
type Ownership struct {
	shared *Ownerships
	id     format.LaneID
	lane   OwnedLane

	// spoilt asks for the lane to be handed over, because only a new epoch will open its shards afresh.
	spoilt atomic.Bool
	// behind is the last view's, for the meter.
	behind atomic.Bool
	// raiseDue asks for new leader epochs, and raiseFrom is the earliest time for that.
	raiseDue  atomic.Bool
	raiseFrom atomic.Int64
	// aliasedUntil is for how long clients that were sent on may be at any node. Only Obey touches it.
	aliasedUntil time.Duration
	// head is the newest committed segment's.
	head atomic.Pointer[[]byte]

	// shards has a bit for each that is open. Only the lane's calls touch it.
	shards uint64
	// Only Obey touches these.
	pulsing, refusing bool
	followers         []format.NodeID
	obeyed            *routing.View
	// cargo is what is still to be sent. Only Send's task touches these.
	cargo fold.Cargo
	to    format.LaneID

	mu    sync.Mutex
	meter *placement.Meter
}

// Begin opens the shards of a lane that has just been taken over, and has not started yet.
func (ts *Ownerships) Begin(id format.LaneID, l OwnedLane, holdings *format.Holdings) *Ownership {
	t := &Ownership{shared: ts, id: id, lane: l}
	t.hold(holdings, true)
	ts.Update(func(c *cluster.Core) { t.meter.Inherit(c.Inheritance(id)) })
	return t
}

// TakeRelease keeps what [cluster.Cluster.SendRelease] has sent, for the ownership that is about to adopt it.
func (ts *Ownerships) TakeRelease(head []byte) { ts.sent.Store(&head) }

// Obey does what the view asks of the lane, but for moves. It does not wait.
func (t *Ownership) Obey(v *routing.View) {
	if v.Pulse != t.pulsing {
		t.pulsing = v.Pulse
		t.lane.Pulse(t.pulsing)
	}
	t.behind.Store(v.Fitness.Behind)
	role := v.Lane(t.id).Role
	if v.Fitness.Refusing != t.refusing {
		t.refusing = v.Fitness.Refusing
		t.lane.Refuse(t.refusing)
	}
	for id := range role.Followers {
		if !slices.Contains(t.followers, id) {
			t.greetFollower(id != role.Inherited || t.obeyed != nil)
		}
	}
	t.followers = slices.AppendSeq(t.followers[:0], role.Followers)
	if now := t.shared.Now(); t.obeyed != nil && sendsClientsOn(v, t.obeyed, t.id) {
		t.raiseDue.Store(true)
		t.aliasedUntil = now + timing.AliasLife
	} else if t.obeyed != nil && now < t.aliasedUntil && peerLosesStore(v, t.obeyed) {
		t.raiseDue.Store(true)
	}
	t.obeyed = v
	t.raiseIfDue()
	switch {
	case role.Action == routing.Abandon:
		t.lane.Abandon()
	case role.Action == routing.HandOver || t.spoilt.Load():
		t.lane.HandOver()
	}
}

// minRaiseInterval bounds the leader epochs that flapping nodes can cause. Each has consumers check their positions.
const minRaiseInterval = 500 * time.Millisecond

// sendsClientsOn reports whether a broker has fallen silent or died since an earlier view, or a member of a lane's crew has begun
// to leave. Any lane's partition may be the one by which a client is told of a silent node.
func sendsClientsOn(v, earlier *routing.View, id format.LaneID) bool {
	leaves := func(member *format.Statement) bool {
		i, known := slices.BinarySearchFunc(v.Nodes, member.ID, format.CompareID)
		return known && v.Nodes[i].Condition == format.Leaving
	}
	falls := func(broker *format.Statement) bool {
		listed := slices.ContainsFunc(v.Brokers, func(m *format.Statement) bool { return m.Broker == broker.Broker })
		return (slices.Contains(v.Silent, broker.Broker) || !listed && !leaves(broker)) && !slices.Contains(earlier.Silent, broker.Broker)
	}
	return slices.ContainsFunc(earlier.Brokers, falls) || slices.ContainsFunc(earlier.Lane(id).Crew, leaves)
}

// peerLosesStore reports whether another node has become storeless since an earlier view. It turns its readers away, and
// franz-go heeds that only if the leader epoch is new.
func peerLosesStore(v, earlier *routing.View) bool {
	return slices.ContainsFunc(v.Nodes, func(m *format.Statement) bool {
		i, known := slices.BinarySearchFunc(earlier.Nodes, m.ID, format.CompareID)
		return m.Condition == format.Storeless && m.ID != v.Self.ID && known && earlier.Nodes[i].Condition == format.Ready
	})
}

func (t *Ownership) raiseIfDue() {
	if now := t.shared.Now(); int64(now) >= t.raiseFrom.Load() && t.raiseDue.Swap(false) {
		t.raiseFrom.Store(int64(now + minRaiseInterval))
		t.lane.RaiseLeaderEpochs(func(err error) {
			if err != nil {
				t.raiseDue.Store(true)
			}
		})
	}
}

// greetFollower spares a new owner its first checkpoint if it can. That has all producers, and would compete with the clients' backlog.
func (t *Ownership) greetFollower(hasToLoad bool) {
	// A standby that has been away learns only from an offer that it is behind, and a quiet lane makes none.
	if head := t.head.Load(); head != nil {
		t.shared.Offer(t.id, *head)
	}
	if hasToLoad {
		t.lane.CheckpointSoon()
	}
}

// Measure tells the cluster the lane's load.
func (t *Ownership) Measure() {
	t.raiseIfDue()
	// Under the lock, so that a load is never stated for holdings that have replaced its own.
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meter.Roll(t.shared.Now(), t.behind.Load())
	t.shared.Update(func(c *cluster.Core) {
		c.Measured(t.id, t.meter.Load(), t.meter.Steady())
		c.SetPace(t.id, t.meter.Pace())
	})
}

// Send takes the source's next step in a move, if one is due: a release, or once that is adopted,
// its finish. It returns how many partitions it released.
func (t *Ownership) Send(v *routing.View) (released int, err error) {
	route := v.Lane(t.id)
	if outgoing := route.Holdings.Moves.Outgoing; outgoing != nil {
		if v.Delivered(t.id) {
			err = t.lane.Finish(*outgoing)
		}
		return 0, err
	}
	if shed := route.Shed; t.cargo.Empty() && !shed.None() {
		t.mu.Lock()
		t.Order(shed.To[0], t.meter.Choose(shed))
		t.mu.Unlock()
	}
	cargo, ownerless := t.cargo, func(id format.LaneID) bool { return v.Lane(id).Owner == nil }
	if t.cargo = (fold.Cargo{}); cargo.Empty() || ownerless(t.to) || slices.ContainsFunc(cargo.Detours(), ownerless) {
		return 0, nil
	}
	return t.release(cargo)
}

// Order says what Send is to move next, in as many releases as that takes. It belongs to Send's task.
func (t *Ownership) Order(to format.LaneID, cargo fold.Cargo) { t.to, t.cargo = to, cargo }

// release sends shards after all partitions, and apart from them. They then wait for no pack, and a
// pack that fails does not cost the lane its epoch.
func (t *Ownership) release(cargo fold.Cargo) (released int, err error) {
	var later []format.Shard
	if len(cargo.Partitions) > 0 {
		later, cargo.Shards = cargo.Shards, nil
	}
	began, frozenAt := t.shared.Now(), time.Duration(0)
	rest, err := t.lane.Send(t.to, cargo, func() {
		frozenAt = t.shared.Now()
		t.shared.Update(func(c *cluster.Core) { c.SetMoving(t.id, true) })
	})
	t.shared.Update(func(c *cluster.Core) { c.SetMoving(t.id, false) })
	if err != nil {
		if len(cargo.Shards) > 0 && !errors.Is(err, chores.ErrNotFrozen) {
			t.spoilt.Store(true) // a shard that has had a write refused stays closed
		}
		return 0, err
	}
	t.cargo = fold.Cargo{Partitions: rest.Partitions, Shards: slices.Concat(rest.Shards, later), Itinerary: cargo.Itinerary}
	released = len(cargo.Partitions) - len(rest.Partitions)
	t.shared.Logger.Info("partitions released", "lane", t.id, "to", t.to, "also", cargo.Detours(), "partitions", released, "shards", len(cargo.Shards)-len(rest.Shards),
		"ahead", (frozenAt - began).Round(time.Millisecond), "frozen", (t.shared.Now() - frozenAt).Round(time.Millisecond))
	return released, nil
}

// Receive does the destination's part of the moves that are due. One that fails holds up no other.
func (t *Ownership) Receive(v *routing.View) (err error) {
	for _, from := range v.Arrivals(t.id) {
		var sent []byte
		if head := t.shared.sent.Swap(nil); head != nil {
			sent = *head
		}
		err = errors.Join(err, t.lane.Adopt(from, sent, t.shared.Catalog))
	}
	return err
}

// Committed takes what [laneio.Observer] is told.
func (t *Ownership) Committed(c lane.Commit) {
	t.head.Store(&c.Head)
	t.shared.Offer(t.id, c.Head)
	if release := c.Segment.Upkeep.Release; release != nil {
		for _, to := range release.Destinations() {
			t.shared.SendRelease(to, c.Head) // ahead of the statement that makes it due
		}
	}
	t.mu.Lock()
	t.meter.Add(c.Segment)
	t.mu.Unlock()
	if c.Holdings != nil {
		t.hold(c.Holdings, len(c.Segment.Upkeep.Adoptions) > 0)
	}
}

// Ended takes what [laneio.Observer] is told.
func (t *Ownership) Ended(end chain.End) {
	if end.Seal != nil {
		t.shared.Offer(t.id, end.Seal)
	}
	t.openShards(0)
	t.shared.Update(func(c *cluster.Core) { c.Disown(t.id) })
}

// hold makes the shards, the meter and the cluster follow the lane's holdings. Some may be unmeasured.
func (t *Ownership) hold(holdings *format.Holdings, unmeasured bool) {
	t.openShards(holdings.Shards)
	t.mu.Lock()
	defer t.mu.Unlock()
	if unmeasured {
		t.meter = placement.NewMeter(holdings, t.shared.Now())
	}
	t.meter.Hold(holdings)
	t.shared.Update(func(c *cluster.Core) {
		c.Hold(t.id, holdings)
		c.Measured(t.id, t.meter.Load(), t.meter.Steady())
	})
}

// openShards closes all others.
func (t *Ownership) openShards(shards uint64) {
	t.shared.mu.Lock()
	defer t.shared.mu.Unlock()
	gained, lost := shards&^t.shards, t.shards&^shards
	for shard := range format.Shard(format.Shards) {
		switch bit := uint64(1) << shard; {
		case gained&bit != 0:
			t.openShard(shard)
		case lost&bit != 0 && t.shared.openIn[shard] == t:
			t.shared.openIn[shard] = nil
			t.shared.Shards.Close(shard)
		}
	}
	t.shards = shards
}

func (t *Ownership) openShard(shard format.Shard) {
	if other := t.shared.openIn[shard]; other != nil {
		// One of the two is a zombie. The other's next epoch will have the shard to itself.
		other.spoilt.Store(true)
		t.spoilt.Store(true)
	}
	var records map[string][]byte
	t.lane.Inspect(func(s *fold.State) { records = s.Records(shard) })
	t.shared.openIn[shard] = t
	t.shared.Shards.Open(shard, records, t.lane)
}
