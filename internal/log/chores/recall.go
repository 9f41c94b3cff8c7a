package chores

import (
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// Search is [producers.Recall.Search]. The log stands in for a missing spill only if that has been lost. Any node sweeps a
// deleted topic's spills, perhaps before this owner has heard of the deletion, and a retry must not be stored again meanwhile.
func (c *Chores) Search(ctx context.Context, r *producers.Recall) {
	if r.Damage == nil || r.Finding == producers.NotSearched {
		c.searchLog(ctx, r)
	}
	if r.Damage != nil && r.Err == nil && !c.stillNeeds(ctx, r.Partition, r.Spill) {
		r.Err = errSpillSwept
	}
}

var errSpillSwept = errors.New("the spill may have gone with its topic")

func (c *Chores) searchLog(ctx context.Context, r *producers.Recall) {
	r.Search(ctx, func() (log producers.Log, err error) {
		err = chain.ErrNotOwner
		c.inspect(func(s *fold.State) {
			if p := s.Partition(r.Partition); p != nil {
				log, err = producers.Log{Now: c.client.Time(), Start: p.Start, Root: s.History().Root(r.Partition), Index: c.host.Index, Runs: p.Runs, Read: c.readRuns}, nil
			}
		})
		return log, err
	})
}

func (c *Chores) readRuns(ctx context.Context, runs []format.StoredRun, show func([]byte)) (err error) {
	bodies, gets := make([][]byte, len(runs)), make([]store.Pending, len(runs))
	for i, run := range runs {
		if bodies[i] = c.host.Body(run.Segment); bodies[i] == nil {
			gets[i] = c.client.Start(ctx, fold.SegmentRequest(format.LaneSlot{Lane: c.lane, At: run.Segment}, store.Live))
		}
	}
	for i, run := range runs {
		if gets[i] != nil {
			if bodies[i], err = fold.SegmentBody(format.LaneSlot{Lane: c.lane, At: run.Segment}, gets[i].Wait()); err != nil {
				return err
			}
		}
		show(format.BatchesIn(bodies[i], &run))
	}
	return nil
}
