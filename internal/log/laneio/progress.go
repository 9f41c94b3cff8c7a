package laneio

import (
	"context"
	"math"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
)

// noteProgress comes before a segment's acks. So as a rule a transaction's shard has heard of its batches when it is asked to commit them.
func (l *Lane) noteProgress(segment *format.Segment) {
	if l.config.Progress == nil {
		return
	}
	l.config.Progress.Committed(format.LaneSlot{Lane: l.ID, At: format.Position{Epoch: segment.At.Epoch, Slot: segment.At.Slot + 1}})
	var shards uint64
	if slices.ContainsFunc(segment.ShardRecords, format.ShardRecord.AddsToPart) {
		shards = math.MaxUint64 // only its group knows whose it is
	}
	l.Inspect(func(state *fold.State) {
		for _, run := range segment.Runs {
			p := state.Partition(run.Partition)
			if p == nil || len(p.Parts.Open) == 0 {
				continue
			}
			for _, sequence := range run.Sequences {
				if i := p.Parts.Index(sequence.Producer); i >= 0 {
					shards |= 1 << format.ShardOf(p.Parts.Open[i].ID)
				}
			}
		}
	})
	if shards != 0 {
		l.config.NotifyShards(shards)
	}
}

// DropNeeds waits for [lane.Owner.DropNeeds].
func (l *Lane) DropNeeds(ctx context.Context) error { return l.await(ctx, (*lane.Owner).DropNeeds) }
