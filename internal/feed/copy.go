package feed

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

const (
	// PingInterval is how often a copy expects Ask, at least.
	PingInterval = 100 * time.Millisecond
	// MaxStaleness is for how long a copy is current, from when it sent a ping that has been echoed. That
	// leaves its readers time to be served from the store, or by another node, within two seconds.
	MaxStaleness = 600 * time.Millisecond
	// maxLag is how long a ping may go unanswered before bodies, which it waits behind, are declined.
	maxLag = 250 * time.Millisecond
	// readersStay is for how long after a live read more are expected.
	readersStay = 10 * time.Second
	// crossZoneBodyBytes cost as much to send to another zone, at $0.02 a GB, as a get does at $0.40 a million.
	crossZoneBodyBytes = 20_000

	longAgo = -time.Hour
)

// Memory is where a copy's bodies go. It is a [tail.Tail].
type Memory interface {
	lane.Memory
	Keep(format.LaneSlot, []byte)
	Oldest(lane format.LaneID, otherwise format.Position) format.Position
}

// A Copy is what a node has of a lane that it does not own, as a pure state machine. It outlasts its feeds, and
// never goes back. Times are readings of any clock that does not go back. Only Opened, Ask, Take and NewTicket
// need it to themselves.
type Copy struct {
	id     format.LaneID
	memory Memory
	log    *lane.Log // nil until there is an image
	began  time.Duration
	// echoed is the last ping that came back, and unanswered about the first that has not, or lane.Never.
	echoed, unanswered time.Duration
	// A question that was given a ticket may be answered once that, or a later one, is confirmed.
	ticket, confirmed int64
	// readAt is when a reader last wanted something that is not only in packs.
	readAt atomic.Int64
}

func NewCopy(id format.LaneID, memory Memory, now time.Duration) *Copy {
	c := &Copy{id: id, memory: memory, began: now, echoed: longAgo, unanswered: lane.Never}
	c.readAt.Store(int64(longAgo))
	return c
}

// State is bare, and nil until there is an image. It changes with the next message.
func (c *Copy) State() *fold.State {
	if c.log == nil {
		return nil
	}
	return c.log.State()
}

// Has reports whether the copy has all that its owner had acknowledged at some time.
func (c *Copy) Has(at time.Duration) bool { return c.echoed >= at }

// Current reports whether the copy may serve readers.
func (c *Copy) Current(now time.Duration) bool { return c.Has(now - MaxStaleness) }

// HasReaders reports whether any has lately wanted recent events.
func (c *Copy) HasReaders(now time.Duration) bool {
	return now-time.Duration(c.readAt.Load()) < readersStay
}

// NewTicket is for a question that has just come. An Ask should follow.
func (c *Copy) NewTicket() int64 {
	c.ticket++
	return c.ticket
}

// Confirmed reports whether the copy has all that any node had committed when a ticket was given.
func (c *Copy) Confirmed(ticket int64) bool { return c.confirmed >= ticket }

// Opened says that there is a new feed, which owes no echo yet.
func (c *Copy) Opened() { c.unanswered = lane.Never }

// Ask is what to send the owner now.
func (c *Copy) Ask(now time.Duration, view *cluster.View, owner *format.Member) Ask {
	a := Ask{Lane: c.id, Ping: now}
	if c.ticket > c.confirmed {
		a.Ticket = c.ticket
	}
	standsBy := slices.ContainsFunc(owner.Claims, func(claim format.Claim) bool { return claim.Lane == c.id && claim.Standby == view.Self.ID })
	switch c.unanswered = min(c.unanswered, now); {
	case now-c.unanswered > maxLag:
	case CrossesZones(view.Self, owner):
		if c.HasReaders(now) {
			a.MaxBodyBytes = crossZoneBodyBytes
		}
	case c.HasReaders(now) || standsBy:
		a.MaxBodyBytes = format.MaxObjectBytes
	}
	return a
}

var errBehind = errors.New("the owner is behind this node's copy, and so a zombie")

// Take takes a feed's next message, and reports whether a waiting reader should look again.
// After an error that feed must not be used.
func (c *Copy) Take(now time.Duration, m *Message) (changed bool, err error) {
	switch {
	case m.Kind == Image:
		return true, c.takeImage(m.Head)
	case c.log == nil:
		return false, format.Damaged("a feed that begins with no image")
	case m.Kind == Segment:
		return c.takeSegment(now, m)
	case m.Kind == Echo:
		was := c.Current(now)
		c.echoed = max(c.echoed, time.Duration(m.Number))
		c.unanswered = c.echoed + PingInterval
		return c.Current(now) != was, nil
	case m.Kind == Confirmed:
		c.confirmed = max(c.confirmed, m.Number)
		return false, nil
	}
	c.echoed = longAgo
	return true, nil
}

func (c *Copy) takeImage(lent []byte) error {
	state, err := fold.Borrow(c.id, lent)
	switch {
	case err != nil:
		return err
	case c.log == nil:
		c.log = lane.NewLog(state)
	case state.Next.Before(c.State().Next):
		return errBehind
	default:
		c.log = c.log.Followed(state)
	}
	return nil
}

func (c *Copy) takeSegment(now time.Duration, m *Message) (changed bool, err error) {
	segment, err := format.DecodeSegment(m.Head)
	if err != nil {
		return false, err
	}
	load := fold.Load{Segment: format.LaneSlot{Lane: c.id, At: segment.At}, Class: store.Live}
	for i := range segment.Runs {
		load.Bytes += int64(segment.Runs[i].Bytes)
	}
	if len(m.Body) > 0 && int64(len(m.Body)) != load.Bytes {
		return false, format.Damaged("a body of %d bytes for runs of %d", len(m.Body), load.Bytes)
	}
	if fold.Strip(segment); !segment.At.Before(c.State().Next) {
		if err := c.log.Fold(segment); err != nil {
			c.log, c.echoed, c.confirmed = nil, longAgo, 0
			return true, err
		}
	}
	if len(m.Body) > 0 {
		c.memory.Keep(load.Segment, m.Body)
	} else if load.Bytes > 0 && c.HasReaders(now) {
		_ = c.memory.Load(load) // its readers will hear of a failure
	}
	if len(segment.Upkeep.Packs) > 0 {
		c.log.ForgetPacked(c.memory.Oldest(c.id, segment.At))
	}
	return len(segment.Runs) > 0 || fold.ChangesHoldings(segment), nil
}

// Admits reports whether a node that does not own a lane serves a reader of it. Outside the crew it refuses
// one whose leader epoch is older than a partition's, since a hint will take that one to the right node at once.
func Admits(view *cluster.View, place cluster.Place, leaderEpoch int32) bool {
	return Copying(view) && (leaderEpoch == lane.AnyLeaderEpoch || leaderEpoch >= place.LeaderEpoch || view.InCrew(place.Lane))
}

// Copying reports whether a node keeps any copies.
func Copying(view *cluster.View) bool { return view.Crews && view.Self.Condition == format.Ready }

// Superseded reports whether a feed that was opened on a route should be given up. While a lane is
// being handed over it has no Owner, and the last one still has segments to send.
func Superseded(opened, now cluster.Route) bool {
	return now.Epoch > opened.Epoch || now.Owner != nil && now.Owner.ID != opened.Owner.ID
}

// A Way is how a lane's readers are served.
type Way uint8

const (
	FromCopy Way = iota
	// Awaiting keeps them waiting for the first image.
	Awaiting
	// FromMirror is for a copy that is stale, if its readers have nowhere better to go.
	FromMirror
	Refused
)

func (c *Copy) Way(now time.Duration, view *cluster.View) Way {
	route, seat := view.Lane(c.id), view.Self.Seat
	switch {
	case route.Reader != nil:
		return FromMirror
	case c.Current(now):
		return FromCopy
	case now-c.began < MaxStaleness && c.echoed == longAgo:
		return Awaiting
	case route.Owner == nil || seat.Serving && seat.Lane == c.id:
		return FromMirror
	}
	return Refused
}

// Read is [lane.Log.Read] for a copy that is current. It refuses nothing, since the feed may be just
// behind the client. What it cannot serve is out of range, and is to be judged again once the copy [Copy.Has]
// the present. What is then still out of range needs a ticket.
func (c *Copy) Read(now time.Duration, reads []lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	bytes = c.log.Read(c.memory, reads, maxBytes, atLeastOne)
	live := false
	for i := range reads {
		r := &reads[i]
		if r.Err == lane.ErrNotOwner || r.Err == lane.ErrNewLeaderEpoch {
			r.Err = lane.ErrOutOfRange
		}
		live = live || !r.Cold()
	}
	if live {
		c.Expect(now)
	}
	return bytes
}

// Expect says that a reader is waiting for recent events.
func (c *Copy) Expect(now time.Duration) { c.readAt.Store(int64(now)) }

// Sight is a [lane.Finder]. It may be late, unless a ticket has been confirmed.
func (c *Copy) Sight(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	if c.log == nil {
		return fold.Sighting{}, lane.ErrNotOwner
	}
	return c.log.Sight(p, leaderEpoch)
}
