package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
)

// This file stands in for the shells of package feed.

const (
	// feedSilence is the real shells'.
	feedSilence = 5 * time.Second
	zones       = 3
)

func zoneOf(at address) string { return fmt.Sprint("zone", at%zones) }

// follow is [feed.Link.Run], until the replica's feed is stopped or started again.
func (d *replicaDriver) follow(turn int) {
	for n := d.node; d.turn == turn; n.wait(links.PingInterval, &n.changed) {
		if route := n.view().Lane(d.Lane); route.Owner != nil && route.Owner.ID != n.id {
			d.followOwner(turn, route)
		}
	}
}

// A stream is one feed's connection.
type stream struct {
	feed.Supply
	replica            *replicaDriver
	owner              *ownership
	toOwner, toReplica pipe
	heardAt            time.Duration
	// slowBy is added to each message for a while, as behind a queue of bodies.
	slowBy, slowUpTo time.Duration
	// hungUp is the replica's doing. closed is known to it, and broken is not: nothing gets past a message that was lost.
	hungUp, closed, broken bool
	wake                   signal
}

func (d *replicaDriver) followOwner(turn int, route routing.Route) {
	n := d.node
	owner := n.reach(route.Owner)
	if owner == nil || owner.id != route.Owner.ID || owner.ownerships[d.Lane] == nil {
		return
	}
	s := &stream{Supply: feed.Supply{To: n.id, Far: format.CrossesZones(n.view().Self.Zone, route.Owner.Zone)}, replica: d, owner: owner.ownerships[d.Lane], heardAt: n.clock()}
	s.carry(&s.toOwner, n, owner, s.open)
	for d.Opened(); d.turn == turn && !s.closed && !owner.dead && n.clock()-s.heardAt < feedSilence; n.wait(links.PingInterval, &d.askNow) {
		if feed.Superseded(route, n.view().Lane(d.Lane)) {
			break
		}
		stated := route.Owner
		if now := n.view().Lane(d.Lane).Owner; now != nil {
			stated = now
		}
		ask := d.Replica.Ask(stated).Encode()
		s.carry(&s.toOwner, n, owner, func() { s.asked(must(feed.ReadAsk(bytes.NewReader(ask)))) })
	}
	s.hungUp = true
}

func (s *stream) carry(p *pipe, from, to *node, arrive func()) { s.carryBulk(0, p, from, to, arrive) }

func (s *stream) carryBulk(bytes int, p *pipe, from, to *node, arrive func()) {
	if s.broken = s.broken || from.isCut(from, to); !s.broken {
		if from.strikes(badPeerLinks, 0.002) {
			s.slowBy, s.slowUpTo = from.upTo(time.Second), from.now+from.upTo(4*time.Second)
		} else if from.now > s.slowUpTo || !from.faulty {
			s.slowBy = 0
		}
		p.send(from.world, from.peerDelay()+from.upload(from.scenario.capacity.weigh(bytes))+s.slowBy, to.process, arrive)
	}
}

func (s *stream) open() {
	if t := s.owner; t.owner.Ended() {
		s.carry(&s.toReplica, t.node, s.replica.node, func() { s.closed = true })
	} else {
		t.streams = append(t.streams, s)
		t.spawn(s.supply)
	}
}

func (s *stream) asked(ask feed.Ask) {
	if !slices.Contains(s.owner.streams, s) {
		return
	}
	since, _ := s.owner.owner.Undecided()
	undecided := max(0, s.owner.clock()-since)
	// A node that wakes vouches for nothing until its lane is confirmed, which this one never can be.
	// An owner that has kept its lane is spared that trip to the store, so it vouches whenever a node might.
	if s.owner.wokeSuperseded() {
		undecided = feed.UnknownAge
	}
	if s.Asked(s.owner.clock(), ask, undecided) {
		s.owner.step(func(o *lane.Owner) {
			o.Confirm(func(err error) {
				s.Confirmed(ask.Ticket, err)
				s.wake.raise()
			})
		})
	}
	s.wake.raise()
}

// supply takes its image a moment after it began to queue segments, as a node does.
func (s *stream) supply() {
	t := s.owner
	t.wait(t.upTo(oneOf(t.world, ms, 50*ms)))
	for m, ready := (feed.Message{Kind: feed.Image, Head: t.state().Bare().Lend()}), true; !s.hungUp; m, ready = s.Next() {
		if ready {
			var sent bytes.Buffer
			must(m.WriteTo(&sent))
			s.carryBulk(len(m.Body), &s.toReplica, t.node, s.replica.node, func() { s.take(must(feed.ReadMessage(&sent))) })
		} else if s.Over() {
			break
		} else {
			t.wait(feedSilence, &s.wake)
		}
	}
	t.streams = slices.DeleteFunc(t.streams, func(other *stream) bool { return other == s })
	s.carry(&s.toReplica, t.node, s.replica.node, func() { s.closed = true })
}

func (s *stream) take(m feed.Message) {
	d, n := s.replica, s.replica.node
	if s.hungUp || s.closed {
		return
	}
	s.heardAt = n.clock()
	n.count(replicaOutlivesFeed, m.Kind == feed.Image && d.Tip().Next != chain.Nowhere)
	if err := d.Take(&m); errors.Is(err, format.ErrDamaged) {
		n.failf("%v cannot fold what %v feeds it of lane %d: %v", n, s.owner.node, d.Lane, err)
	} else if err != nil {
		s.closed = true
	}
}

func (t *ownership) deal(c lane.Commit) {
	var supplies []*feed.Supply
	t.feed(func(s *stream) { supplies = append(supplies, &s.Supply) })
	feed.Deal(t.clock(), c, supplies, &t.feeding)
}

// Borrow is [feed.Mates.Borrow], with a lender that answers at once.
func (d *replicaDriver) Borrow(load fold.Load, from feed.Lender, done func()) {
	n := d.node
	n.spawn(func() {
		defer done()
		n.wait(2 * n.peerDelay())
		for _, mate := range n.nodes {
			if mate.id == from.Node && mate.listening() && !n.isCut(mate, n) && mate.replicaDrivers[d.Lane] != nil {
				if body := mate.replicaDrivers[d.Lane].memory.Body(load.Segment); n.count(bodyBorrowed, body != nil) {
					d.memory.bodies[load.Segment] = body
				}
			}
		}
		_ = d.memory.Load(load) // it never fails
	})
}

// feed gives each of the ownership's streams an event.
func (t *ownership) feed(event func(*stream)) {
	for _, s := range t.streams {
		event(s)
		s.wake.raise()
	}
}
