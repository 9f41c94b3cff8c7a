package lane

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/test/known"
)

func TestTheKeyOfALostSegmentStaysFreeForItsCopy(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	key := format.SlotKey(0, owner.State().Next)
	owner.commitAndLose(2, 1)
	s.wantNoTakeover(fold.NewFollower(s, 0))
	if !store.Do(t.Context(), s, store.Request{Op: store.Get, Key: key}).Absent() {
		known.Shows(t, "sealed-loss", "%s has another object", key)
	}
}
