package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/feed"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file stands in for the shells of package feed.

const (
	// These are the real shells'.
	feedSilence, feedRedialInterval = 5 * time.Second, 100 * time.Millisecond

	// keepUnusedCopy is shorter than a node's, so that more copies are begun.
	keepUnusedCopy = 2 * time.Second
	zones          = 3
)

func zoneOf(at address) string { return fmt.Sprint("zone", at%zones) }

// A heldCopy is a node's copy of one lane, and its [feed.Memory].
type heldCopy struct {
	*feed.Copy
	node             *node
	lane             format.LaneID
	bodies           map[format.Position][]byte
	loading          []format.Position
	usedAt           time.Duration
	current, dropped bool
	// askNow cuts short the wait for the next ping, and answered is raised at each message.
	askNow, answered signal
}

// keepSeatCopied uses the copy of the lane where the node has its seat.
func (n *node) keepSeatCopied() {
	for ; ; n.wait(keepUnusedCopy/2, &n.changed) {
		if seat := n.view().Self.Seat; seat.Taken {
			n.useCopy(seat.Lane)
		}
	}
}

// useCopy returns nil if the node may not have one.
func (n *node) useCopy(id format.LaneID) *heldCopy {
	c := n.copies[id]
	if c == nil && n.mayCopy(id) {
		c = &heldCopy{node: n, lane: id, bodies: map[format.Position][]byte{}}
		c.Copy, n.copies[id] = feed.NewCopy(id, c, n.clock()), c
		n.spawn(c.follow)
	}
	if c != nil {
		c.usedAt = n.clock()
	}
	return c
}

func (n *node) mayCopy(id format.LaneID) bool {
	owner := n.view().Lane(id).Owner
	return feed.Copying(n.view()) && (owner == nil || owner.ID != n.id)
}

// check reports whether the copy is still wanted, and tells the cluster if it has become current or stale.
func (c *heldCopy) check() bool {
	n := c.node
	if !c.dropped && (!n.mayCopy(c.lane) || n.clock()-c.usedAt > keepUnusedCopy) {
		c.dropped = true
		defer delete(n.copies, c.lane)
	}
	if current := !c.dropped && c.Current(n.clock()); current != c.current {
		c.current = current
		n.update(func(core *cluster.Core) { core.SetFed(c.lane, current) })
	}
	return !c.dropped
}

func (c *heldCopy) follow() {
	for n := c.node; c.check(); {
		if route := n.view().Lane(c.lane); route.Owner != nil {
			c.followOwner(route)
		}
		n.wait(feedRedialInterval, &n.changed)
	}
}

// A stream is one feed's connection.
type stream struct {
	feed.Supply
	copy            *heldCopy
	owner           *ownership
	toOwner, toCopy pipe
	heardAt         time.Duration
	// slowBy is added to each message for a while, as behind a queue of bodies.
	slowBy, slowUpTo time.Duration
	// hungUp is the copy's doing. closed is known to it, and broken is not: nothing gets past a message that was lost.
	hungUp, closed, broken bool
	wake                   signal
}

func (c *heldCopy) followOwner(route cluster.Route) {
	n := c.node
	owner := n.reach(route.Owner)
	if owner == nil || owner.id != route.Owner.ID || owner.ownerships[c.lane] == nil {
		return
	}
	s := &stream{copy: c, owner: owner.ownerships[c.lane], heardAt: n.clock()}
	s.carry(&s.toOwner, n, owner, s.open)
	for c.Opened(); c.check() && !s.closed && !owner.dead && n.clock()-s.heardAt < feedSilence; n.wait(feed.PingInterval, &c.askNow) {
		if feed.Superseded(route, n.view().Lane(c.lane)) {
			break
		}
		stated := route.Owner
		if now := n.view().Lane(c.lane).Owner; now != nil {
			stated = now
		}
		ask := c.Ask(n.clock(), n.view(), stated).Encode()
		s.carry(&s.toOwner, n, owner, func() { s.asked(must(feed.ReadAsk(bytes.NewReader(ask)))) })
	}
	s.hungUp = true
}

func (s *stream) carry(p *pipe, from, to *node, arrive func()) {
	if s.broken = s.broken || from.isCut(from, to); !s.broken {
		if from.strikes(badPeerLinks, 0.002) {
			s.slowBy, s.slowUpTo = from.upTo(time.Second), from.now+from.upTo(4*time.Second)
		} else if from.now > s.slowUpTo || !from.faulty {
			s.slowBy = 0
		}
		p.send(from.world, from.peerDelay()+s.slowBy, to.process, arrive)
	}
}

func (s *stream) open() {
	if t := s.owner; t.owner.Ended() {
		s.carry(&s.toCopy, t.node, s.copy.node, func() { s.closed = true })
	} else {
		t.streams = append(t.streams, s)
		t.spawn(s.supply)
	}
}

func (s *stream) asked(ask feed.Ask) {
	if !slices.Contains(s.owner.streams, s) {
		return
	}
	if s.Asked(ask) {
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
			s.carry(&s.toCopy, t.node, s.copy.node, func() { s.take(must(feed.ReadMessage(&sent))) })
		} else if s.Over() {
			break
		} else {
			t.wait(feedSilence, &s.wake)
		}
	}
	t.streams = slices.DeleteFunc(t.streams, func(other *stream) bool { return other == s })
	s.carry(&s.toCopy, t.node, s.copy.node, func() { s.closed = true })
}

func (s *stream) take(m feed.Message) {
	c, n := s.copy, s.copy.node
	if s.hungUp || s.closed {
		return
	}
	s.heardAt = n.clock()
	n.count(copyOutlivesFeed, m.Kind == feed.Image && c.State() != nil)
	if _, err := c.Take(n.clock(), &m); errors.Is(err, format.ErrDamaged) {
		n.failf("%v cannot fold what %v feeds it of lane %d: %v", n, s.owner.node, c.lane, err)
	} else if err != nil {
		s.closed = true
	}
	c.answered.raise()
}

// feed gives each of the ownership's streams an event.
func (t *ownership) feed(event func(*stream)) {
	for _, s := range t.streams {
		event(s)
		s.wake.raise()
	}
}

func (c *heldCopy) Body(id format.LaneSlot) []byte { return c.bodies[id.At] }

func (c *heldCopy) Keep(id format.LaneSlot, body []byte) {
	c.node.count(bodyFed, true)
	c.bodies[id.At] = body
}

func (c *heldCopy) Load(load fold.Load) error {
	if n, at := c.node, load.Segment.At; c.bodies[at] == nil && !slices.Contains(c.loading, at) {
		c.loading = append(c.loading, at)
		n.spawn(func() {
			if body, err := (stored{node: n}).Body(background, load); n.count(bodyNotFed, err == nil) {
				c.bodies[at] = body
			}
			c.loading = slices.DeleteFunc(c.loading, func(other format.Position) bool { return other == at })
		})
	}
	return nil
}

// Oldest now and then drops every body first, as a tail that is short of room does.
func (c *heldCopy) Oldest(_ format.LaneID, otherwise format.Position) format.Position {
	if c.node.chance(0.3) {
		clear(c.bodies)
	}
	return slices.MinFunc(append(slices.Collect(maps.Keys(c.bodies)), otherwise), format.Position.Compare)
}

// await asks the owner at once, and reports whether an answer satisfied a condition in time.
func (c *heldCopy) await(timeout time.Duration, satisfied func() bool) bool {
	c.askNow.raise()
	return c.node.waitFor(timeout, &c.answered, satisfied)
}

// confirmed has no mirror to back it, since those are judged by themselves.
func (c *heldCopy) confirmed() (_ lane.Finder, ok bool) {
	ticket := c.NewTicket()
	return c.Sight, c.await(3*time.Second, func() bool { return c.Confirmed(ticket) })
}
