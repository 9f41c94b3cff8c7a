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

// MarkerAt takes a reader past an offset that has nothing for it, and past all before. Clients heed only its offset.
func MarkerAt(offset int64) batch.Batch {
	marker := batch.Marker(0, 0, true, -1)
	marker.Place(offset, AnyLeaderEpoch)
	return marker
}

// JudgeRange tells the read of its partition's offsets, and refuses it if it is outside them.
func (r *Read) JudgeRange(p *format.PartitionState) {
	if r.SetRange(p); r.Offset < p.ReadableFrom() || r.Offset > p.End {
		r.Err = ErrOutOfRange
	}
}

// crossesGap serves a read that is in range and before the start, and reports whether it is one.
func (r *Read) crossesGap(maxBytes int, atLeastOne bool) bool {
	if r.Offset < r.Start {
		r.take(MarkerAt(r.Start-1), r.Start, maxBytes, atLeastOne)
	}
	return r.Offset < r.Start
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
