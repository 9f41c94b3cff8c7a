package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

const (
	// maxGuestFeeds bounds the lanes that a node follows for clients whose maps are out of date.
	maxGuestFeeds = 4
	// keepUnused is how long a replica, its feed and that feed's bodies each outlast their last use.
	keepUnused = 10 * time.Second
)

// A Shell is all that a node's replicas need of the world. A node has one, and so has the simulator.
type Shell interface {
	// Now is the time on a clock that does not go back.
	Now() time.Duration
	View() *routing.View
	StoreLatency() time.Duration
	// InspectOwned shows a lane's committed state, if this node owns it.
	InspectOwned(format.LaneID, func(*fold.State))
	// Drive takes a new replica.
	Drive(*Replica) Driver
	// Changed wakes the fetches that may wait for a lane's replica, and Grew only those that wait for some runs. Tend has [Set.Tend] called soon.
	Changed(format.LaneID)
	Grew([]format.Run)
	Tend()
	// SetFed is [cluster.Core.SetFed].
	SetFed(format.LaneID, bool)
}

// Memory is where replicas' bodies go. It is a [tail.Tail].
type Memory interface {
	lane.SharedMemory
	Keep(format.LaneSlot, []byte)
}

// A Set is a node's replicas. Its methods may be called side by side.
type Set struct {
	// KeepUnused may be changed before the first use.
	KeepUnused time.Duration
	// Invited may be set then too. It reports whether a door has led a lane's clients here, as it does if it can reach no better node.
	Invited func(format.LaneID) bool
	// Room may be set then too.
	Room Room

	shell      Shell
	memory     Memory
	zones      atomic.Pointer[Zones]
	insistence insistence
	// needed is [Config.Needed], or nil.
	needed func(context.Context, format.LaneID) (format.Position, error)
	// background counts the looks under way that no reader waits for.
	background    atomic.Int32
	maxBackground int32
	// tended is the last view that Tend saw.
	tended *routing.View

	mu sync.Mutex // held to replace all, and to start or stop a feed
	// all is by lane. It is replaced, never changed.
	all atomic.Pointer[[]*Replica]
	// dropped is how far the replicas that are gone had come.
	dropped map[format.LaneID]format.Position
}

// NewSet lets so many looks run at once that no reader waits for.
func NewSet(shell Shell, memory Memory, maxBackground int) *Set {
	s := &Set{KeepUnused: keepUnused, shell: shell, memory: memory, maxBackground: int32(maxBackground), dropped: map[format.LaneID]format.Position{}}
	s.all.Store(&[]*Replica{})
	return s
}

// Zones are those of the newest view.
func (s *Set) Zones() *Zones {
	zones, view := s.zones.Load(), s.shell.View()
	if zones == nil || zones.View != view {
		zones = NewZones(view)
		s.zones.Store(zones)
	}
	return zones
}

// Follows reports whether a node takes any feeds.
func Follows(view *routing.View) bool { return view.Self.Condition == format.Ready }

func mayFollow(view *routing.View, id format.LaneID) bool {
	owner := view.Lane(id).Owner
	return Follows(view) && (owner == nil || owner.ID != view.Self.ID)
}

func (s *Set) get(id format.LaneID) *Replica {
	if all := *s.all.Load(); int(id) < len(all) {
		return all[id]
	}
	return nil
}

// put is called with the lock held.
func (s *Set) put(id format.LaneID, r *Replica) {
	old := *s.all.Load()
	all := make([]*Replica, max(len(old), int(id)+1))
	copy(all, old)
	all[id] = r
	s.all.Store(&all)
}

// use returns a lane's replica, which it begins if need be.
func (s *Set) use(id format.LaneID) *Replica {
	now := s.shell.Now()
	r := s.get(id)
	if r == nil || r.usedAt.age(now) > s.KeepUnused/2 { // or else it is not about to be dropped
		s.mu.Lock()
		defer s.mu.Unlock()
		if r = s.get(id); r == nil {
			r = newReplica(s, id)
			s.put(id, r)
		}
	}
	r.usedAt.set(now)
	return r
}

// follow is use for a replica with a feed. It returns nil if the node may not have one, or has enough as a guest.
func (s *Set) follow(id format.LaneID) *Replica {
	now := s.shell.Now()
	if r := s.get(id); r != nil && r.following.Load() {
		r.followedAt.set(now)
		r.usedAt.set(now)
		return r
	}
	zones := s.Zones()
	if !mayFollow(zones.View, id) || !s.hasRoom(zones, id) {
		return nil
	}
	r := s.use(id)
	if !s.reserve(r) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.followedAt.set(now); !r.following.Load() && s.hasRoom(zones, id) {
		r.change(func() { r.feed.since = now })
		r.following.Store(true)
		r.driver.Follow(true)
	}
	return r
}

// hasRoom does not count the lanes that clients are meant to read here.
func (s *Set) hasRoom(zones *Zones, id format.LaneID) bool {
	guests := 0
	for _, r := range *s.all.Load() {
		if r != nil && r.following.Load() && !zones.Meant(r.Lane) {
			guests++
		}
	}
	return zones.Meant(id) || guests < maxGuestFeeds || s.Invited != nil && s.Invited(id)
}

// Ahead reports whether this node owns a lane, and its replica has more: puts that have landed and
// are not decided yet, or a successor's. Answers may have counted those, so the replica must serve the readers.
func (s *Set) Ahead(id format.LaneID) (ahead bool) {
	if r := s.get(id); r != nil {
		next := r.log.Next()
		s.shell.InspectOwned(id, func(owned *fold.State) { ahead = owned.Next.Before(next) })
	}
	return ahead
}

// Offer takes a committed state that this node had anyway, in case its lane's readers come. It keeps nothing of it but a copy.
func (s *Set) Offer(state *fold.State) { s.use(state.Lane).offer(state) }

// Reached is the furthest that any replica of a lane has come here.
func (s *Set) Reached(id format.LaneID) format.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reached(id)
}

// noteReached is for a state that there was no room to keep.
func (s *Set) noteReached(id format.LaneID, next format.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped[id] = format.Later(s.reached(id), next)
}

func (s *Set) reached(id format.LaneID) format.Position {
	next, was := s.dropped[id]
	if !was {
		next = chain.Nowhere
	}
	if r := s.get(id); r != nil {
		return format.Later(next, r.log.Next())
	}
	return next
}

// Age is how long ago a lane's replica last had everything.
func (s *Set) Age(id format.LaneID) time.Duration {
	r := s.get(id)
	if r == nil {
		return -timing.LongAgo
	}
	_, age := r.stand(s.shell.Now(), s.shell.View())
	return age
}

// Lend encodes a lane's replica for another node's [fold.Borrow], if it is under some age.
func (s *Set) Lend(id format.LaneID, maxAge time.Duration) []byte {
	var bare *fold.State
	if r := s.get(id); r == nil || s.Age(id) >= maxAge || !r.log.Inspect(func(state *fold.State) { bare = state.Bare() }) {
		return nil
	}
	return bare.Lend()
}

// Borrow has a lane's replica go on at once from what another node has lent, and not read the slots that this has.
func (s *Set) Borrow(id format.LaneID, lent []byte) error {
	r := s.use(id)
	if !s.reserve(r) {
		return ErrNoRoom
	}
	bare, err := fold.Borrow(id, lent)
	if err == nil {
		r.log.Offer(bare)
		r.driver.Interrupt()
	}
	return err
}

// Tend is called for each new view, and every timing.Tick, one call at a time. It keeps the replicas that are
// wanted, begins the looks that have come due, and makes known what has changed with time.
func (s *Set) Tend() {
	now, view := s.shell.Now(), s.shell.View()
	if seat := view.Self.Seat; seat.Taken {
		s.follow(seat.Lane)
	}
	for i := 0; i < len(view.Lanes) && view != s.tended; i++ {
		if view.Lanes[i].Prepare {
			s.use(format.LaneID(i)).want()
		}
	}
	s.tended = view
	s.keepUp(now, view.Stale)
	for _, r := range *s.all.Load() {
		if r != nil {
			s.tend(r, now, view)
		}
	}
}

func (s *Set) tend(r *Replica, now time.Duration, view *routing.View) {
	unused := r.usedAt.age(now) > s.KeepUnused && !s.Ahead(r.Lane)
	s.mu.Lock()
	if r.following.Load() && (!mayFollow(view, r.Lane) || r.followedAt.age(now) > s.KeepUnused) {
		r.following.Store(false)
		r.driver.Follow(false)
	}
	dropped := unused && r.questions.Load() == 0 && r.usedAt.age(now) > s.KeepUnused && !r.following.Load()
	if dropped {
		s.dropped[r.Lane] = s.reached(r.Lane)
		s.put(r.Lane, nil)
		s.release(r)
	}
	s.mu.Unlock()

	var stands standing
	if !dropped {
		stands, _ = r.stand(now, view)
		stands.fed = stands.fed && r.following.Load()
		r.consider()
	}
	if stands.fed != r.told.fed {
		s.shell.SetFed(r.Lane, stands.fed)
	}
	if stands != r.told {
		r.told = stands
		s.shell.Changed(r.Lane)
	}
}

// keepUp follows the lanes that have no recent checkpoint for a new replica to start from. They take turns.
func (s *Set) keepUp(now time.Duration, stale []format.LaneID) {
	due := func(r *Replica) bool { return now-r.asOf >= cluster.KeepUpInterval && now >= r.looks.retryAt }
	var next *Replica
	lookedAt := lane.Never
	for _, id := range slices.Sorted(slices.Values(stale)) {
		r := s.use(id)
		r.holds(func() bool {
			if !r.looks.underWay && due(r) && r.looks.beganAt < lookedAt {
				next, lookedAt = r, r.looks.beganAt
			}
			return true
		})
	}
	if next != nil && s.background.Load() < s.maxBackground && !next.wanted.Load() {
		next.begin(now, true, func() bool { return due(next) })
	}
}
