package feed

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

const (
	// bufferBytes is a few TLS records.
	bufferBytes = 64 << 10
	// stallDoubt is how long a stall that was no pause counts for. By then a lane's own put or probe has been decided, or is too old to vouch for anything.
	stallDoubt = 2 * time.Second
)

// A Source feeds the lanes that a node owns. It is the shell around their [Supply]s.
type Source struct {
	// IsFar, if it is set before the first use, reports whether a node is in another zone.
	IsFar func(format.NodeID) bool

	pauses  *pause.Watch
	metrics *Metrics
	began   time.Time
	// imaging is held while an image is made, which takes several times the memory of the image itself.
	imaging sync.Mutex

	mu sync.Mutex
	// Budget may be set before the first use.
	Budget Budget
	lanes  map[format.LaneID]*outlets
}

// outlets are the feeds of one epoch, the oldest first, which is the order in which they get the budget.
type outlets struct {
	lane *laneio.Lane
	open []*outlet
	// nextImage is shared by the feeds that open before it is begun. After a takeover a whole crew's come at once.
	nextImage func() []byte
}

type outlet struct {
	Supply
	wake mesh.Bell
	// doubting says that it has asked whether the lane has outlasted a pause.
	doubting atomic.Bool
}

func NewSource(pauses *pause.Watch, metrics *Metrics) *Source {
	return &Source{pauses: pauses, metrics: metrics, began: time.Now(), lanes: map[format.LaneID]*outlets{}}
}

// Begin takes a lane that has not started yet.
func (s *Source) Begin(l *laneio.Lane) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lanes[l.ID] = &outlets{lane: l}
}

// Committed and Ended make it a [laneio.Observer].
func (s *Source) Committed(l *laneio.Lane, c lane.Commit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	open := s.lanes[l.ID].open
	supplies := make([]*Supply, len(open))
	for i, o := range open {
		supplies[i] = &o.Supply
	}
	s.metrics.withheld.Add(float64(Deal(time.Since(s.began), c, supplies, &s.Budget)))
	for _, o := range open {
		o.wake.Ring()
	}
}

func (s *Source) Ended(l *laneio.Lane, end chain.End) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.lanes[l.ID].open {
		o.End(end)
		o.wake.Ring()
	}
	delete(s.lanes, l.ID)
}

// Serve is the handler of [mesh.Feed].
func (s *Source) Serve(ctx context.Context, caller format.NodeID, conn net.Conn) {
	asks := bufio.NewReader(conn)
	conn.SetReadDeadline(time.Now().Add(timing.PeerGone))
	ask, err := ReadAsk(asks)
	if err != nil {
		return
	}
	o := &outlet{Supply: Supply{To: caller, Far: s.IsFar != nil && s.IsFar(caller)}, wake: mesh.NewBell()}
	from, image := s.open(ask.Lane, o)
	if from == nil {
		return
	}
	defer s.change(o, func() { from.open = slices.DeleteFunc(from.open, func(other *outlet) bool { return other == o }) })
	s.take(from.lane, o, ask)

	receive := func(context.Context, net.Conn) {
		for {
			conn.SetReadDeadline(time.Now().Add(timing.PeerGone))
			ask, err := ReadAsk(asks)
			if err != nil {
				return
			}
			s.take(from.lane, o, ask)
		}
	}
	mesh.Converse(ctx, conn, receive, func(ctx context.Context, conn net.Conn) {
		s.send(ctx, conn, o, Message{Kind: Image, Number: Shares, Head: image()})
	})
}

// open returns nil unless this node owns the lane.
func (s *Source) open(id format.LaneID, o *outlet) (from *outlets, image func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if from = s.lanes[id]; from == nil {
		return nil, nil
	}
	if from.open = append(from.open, o); from.nextImage == nil {
		from.nextImage = sync.OnceValue(func() []byte { return s.makeImage(from) })
	}
	return from, from.nextImage
}

func (s *Source) makeImage(from *outlets) []byte {
	s.imaging.Lock()
	defer s.imaging.Unlock()
	s.mu.Lock()
	from.nextImage = nil // a feed that opens from now on may miss a commit that this one lacks
	s.mu.Unlock()
	var bare *fold.State
	from.lane.Inspect(func(state *fold.State) { bare = state.Bare() })
	return bare.Lend()
}

func (s *Source) change(o *outlet, event func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	event()
	o.wake.Ring()
}

func (s *Source) take(l *laneio.Lane, o *outlet, ask Ask) {
	undecided, since := l.Unvouched(), s.pauses.WokeAt()
	if stalled := s.pauses.StalledAt(); time.Since(stalled) < stallDoubt {
		since = stalled
	}
	// A successor may have written any amount during a pause or a stall, and a member would deny all that.
	if !l.ConfirmedSince(since) {
		if undecided = UnknownAge; o.doubting.CompareAndSwap(false, true) {
			l.ConfirmLane(func(error) { o.doubting.Store(false) })
		}
	}
	var confirm bool
	if s.change(o, func() { confirm = o.Asked(time.Since(s.began), ask, undecided) }); confirm {
		l.ConfirmLane(func(err error) { s.change(o, func() { o.Confirmed(ask.Ticket, err) }) })
	}
}

// send writes a first message, and then all that the outlet is given.
func (s *Source) send(ctx context.Context, conn net.Conn, o *outlet, m Message) {
	w := bufio.NewWriterSize(conn, bufferBytes)
	for ready, over := true, false; ; m, ready, over = s.next(o) {
		conn.SetWriteDeadline(time.Now().Add(timing.PeerGone))
		if ready {
			written, err := m.WriteTo(w)
			if s.metrics.fed.Add(float64(written)); err != nil {
				return
			}
			continue
		}
		if w.Flush() != nil || over || !o.wake.Await(ctx) {
			return
		}
	}
}

func (s *Source) next(o *outlet) (m Message, ready, over bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, ready = o.Next()
	return m, ready, o.Over()
}
