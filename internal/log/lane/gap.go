package lane

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
)

// A consumer that commits by events stands at a marker once it has read a transaction. When that marker is deleted it has
// missed nothing, and must not be told to reset its position. See [format.Gap].

// MarkerAt takes a reader past an offset that has nothing for it, and past all before. Its leader epoch becomes that of the reader's
// position. With none, the reader would not notice a topic that is made again.
func MarkerAt(offset int64, leaderEpoch int32) batch.Batch {
	marker := batch.Marker(0, 0, true, -1)
	marker.Place(offset, leaderEpoch)
	return marker
}

// JudgeRange tells the read of its partition's offsets, and refuses it if it is outside them.
func (r *Read) JudgeRange(p *format.PartitionState) {
	if r.SetRange(p); r.Offset < p.ReadableFrom() || r.Offset > p.End {
		r.Err = ErrOutOfRange
	}
}

// crossesGap serves a read that is in range and before the start, and reports whether it is one.
func (r *Read) crossesGap(p *format.PartitionState, maxBytes int, atLeastOne bool) bool {
	if r.Offset < r.Start {
		r.take(MarkerAt(r.Start-1, epochBeforeStart(p)), r.Start, maxBytes, atLeastOne)
	}
	return r.Offset < r.Start
}

// epochBeforeStart is the oldest that is remembered, if that offset's own is not. No epoch ends before the start: see [endOfEpoch].
func epochBeforeStart(p *format.PartitionState) int32 {
	if len(p.Epochs) == 0 {
		return AnyLeaderEpoch
	}
	return max(epochAt(p, AnyLeaderEpoch, p.Start-1), p.Epochs[0].LeaderEpoch)
}

// findGaps fills in those of the trims. What cannot be read counts as events.
func findGaps(ctx context.Context, find Finder, stored Stored, trims []format.Trim) {
	for range maxSeekAttempts {
		if err := tryGaps(ctx, find, stored, trims); !errors.Is(err, chain.ErrCollected) && !errors.Is(err, archive.ErrMissing) {
			return
		}
	}
}

func tryGaps(ctx context.Context, find Finder, stored Stored, trims []format.Trim) (failure error) {
	var packed []archive.GapSearch
	for i := range trims {
		p, err := find(trims[i].Partition, AnyLeaderEpoch)
		s := archive.GapSearch{Trim: &trims[i], State: &p.PartitionState, Root: p.Root}
		for _, run := range slices.Backward(p.Runs) {
			if err != nil || s.Over() {
				break
			} else if run.Base >= s.From() {
				continue
			}
			var data []byte
			if data, err = awaitBatches(ctx, stored, &p, &run); err == nil {
				s.Take(data, format.AppendAborts(nil, p.Parts.Aborts, run.Base, run.End))
			}
		}
		if failure = cmp.Or(failure, err); err == nil && !s.Over() {
			packed = append(packed, s)
		}
	}
	if len(packed) == 0 {
		return failure
	}
	return errors.Join(failure, stored.FindGaps(ctx, packed))
}
