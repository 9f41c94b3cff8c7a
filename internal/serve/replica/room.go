package replica

import (
	"errors"

	"driftlog/internal/admission"
	"driftlog/internal/format"
)

// A replica of a wide lane takes tens of megabytes, and readers whose maps are stale can ask a node for every lane.
// Unlike a lane that the node owns or stands by, it can do without. So it has only those that it has room for, and
// the others' readers are turned away until they find an owner or a member.

// ErrNoRoom refuses a replica its log.
var ErrNoRoom = errors.New("this node has no room for one more lane's partitions, so their readers must wait for its owner: raise --memory")

// A Room bounds the memory of a node's replicas. The zero Room sets no bound.
type Room struct {
	Account *admission.Account
	// BytesOf is about what a lane's replica takes.
	BytesOf func(format.LaneID) int64
}

// reserve reports whether a replica may have a log. One whose clients are meant to come here always may.
func (s *Set) reserve(r *Replica) bool {
	if s.Room.Account == nil {
		return true
	}
	bytes, meant := s.Room.BytesOf(r.Lane), s.Zones().Meant(r.Lane) || s.Invited != nil && s.Invited(r.Lane)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.get(r.Lane) != r {
		return r.admitted // it has been dropped, and goes with its last user
	}
	if more := bytes - r.charged; more <= 0 {
		r.admitted = true
	} else if s.Room.Account.TryTake(more) {
		r.admitted, r.charged = true, bytes
	}
	r.admitted = r.admitted || meant
	return r.admitted
}

// release is for a replica that is being dropped. The lock is held.
func (s *Set) release(r *Replica) {
	if r.charged > 0 {
		s.Room.Account.Give(r.charged)
		r.charged = 0
	}
}
