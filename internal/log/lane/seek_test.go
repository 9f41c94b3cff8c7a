package lane

import (
	"context"
	"testing"

	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
)

// lapsing has every body in memory, and ends the context at the first that is asked for.
type lapsing struct {
	asked
	lapse  func()
	bodies int
}

func (*lapsing) Search(context.Context, []archive.Search) {}

func (l *lapsing) Body(context.Context, fold.Load) ([]byte, error) {
	l.bodies++
	l.lapse()
	return nil, nil
}

func TestSeeksEndWithTheirContextThoughAllIsInMemory(t *testing.T) {
	owner := newStage(t).found()
	owner.commit(0)
	ctx, cancel := context.WithCancel(t.Context())
	stored := &lapsing{asked: asked{owner}, lapse: cancel}
	var seeks []*Lookup
	for range 100 {
		seeks = append(seeks, &Lookup{Partition: payments, LeaderEpoch: AnyLeaderEpoch, Question: AtTime})
	}
	if seekTimes(ctx, stored, seeks, owner.Sight); stored.bodies != 1 || seeks[99].Err == nil {
		t.Errorf("it read %d bodies, and the last seek gave %v", stored.bodies, seeks[99].Err)
	}
}
