package forward

import (
	"testing"

	"driftlog/internal/log/lane"
)

// appendOn adds a batch without idempotence for each connection.
func (r *rig) appendOn(connections ...*lane.Refusals) {
	for _, refusals := range connections {
		s := &sent{Append: numbered(len(r.sent), plain)}
		s.Waiter, s.Refusals, r.sent = s, refusals, append(r.sent, s)
		r.core.Append(&s.Append)
	}
	r.settle()
}

func TestNoBatchGoesToTheNextOwnerPastARefusedOneOfItsConnection(t *testing.T) {
	r, broken, other := newRig(t, routes{owner: alice}), new(lane.Refusals), new(lane.Refusals)
	r.appendOn(broken)
	r.follow(routes{owner: bob, leaderEpoch: 1})
	r.appendOn(broken, other)
	r.wait(linkSilence)
	r.appendOn(broken, other)
	r.wantAt(bob, 2, 4)
	r.answer(bob, nil, nil)
	r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner, nil, lane.ErrNotOwner, nil)
}

func TestNoBatchIsStoredPastOneThatWaitedTooLongForAnOwner(t *testing.T) {
	r, connection := newRig(t, routes{}), new(lane.Refusals)
	r.appendOn(connection)
	r.wait(holdFor / 2)
	r.appendOn(connection)
	r.wait(holdFor * 3 / 4)
	r.follow(routes{owner: bob})
	r.wantAt(bob)
	r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner)
}

func TestAnOwnerIsToldWhichBatchesFollowAnUnansweredOne(t *testing.T) {
	r, one, other := newRig(t, routes{owner: alice}), new(lane.Refusals), new(lane.Refusals)
	r.appendOn(one, other, one)
	for i, want := range []bool{false, false, true} {
		if got := r.owners[alice].got[i].Follows; got != want {
			t.Errorf("batch %d has Follows %v", i, got)
		}
	}
}
