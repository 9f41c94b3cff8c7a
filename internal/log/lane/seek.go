package lane

import (
	"context"
	"errors"
	"math"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
)

// maxSeekAttempts allows for objects that are packed, merged or expired under a seek.
const maxSeekAttempts = 3

// Stored is the way to committed events, wherever they are, for a procedure that waits.
type Stored interface {
	// Search is [archive.Index.Search].
	Search(context.Context, []archive.Search)
	// FindGaps is [archive.Index.FindGaps].
	FindGaps(context.Context, []archive.GapSearch) error
	// Body returns a segment's body, from memory or from the store.
	Body(context.Context, fold.Load) ([]byte, error)
	// SideBySide calls do for each i below count, in any order or at once, and waits for all.
	SideBySide(count int, do func(i int))
}

// seekTimes answers lookups by time.
func seekTimes(ctx context.Context, stored Stored, lookups []*Lookup, find Finder) {
	for attempt := 0; attempt < maxSeekAttempts && len(lookups) > 0; attempt++ {
		trySeeks(ctx, stored, lookups, find)
		var again []*Lookup
		for _, q := range lookups {
			if errors.Is(q.Err, chain.ErrCollected) || errors.Is(q.Err, archive.ErrMissing) {
				again = append(again, q)
			}
		}
		lookups = again
	}
}

// trySeeks looks in the packs, for all the lookups together, and then in the runs that follow.
func trySeeks(ctx context.Context, stored Stored, lookups []*Lookup, find Finder) {
	views, searches := make([]fold.Sighting, len(lookups)), make([]archive.Search, len(lookups))
	for i, q := range lookups {
		views[i], q.Err = find(q.Partition, q.LeaderEpoch)
		searches[i] = archive.Search{Root: views[i].Root, Start: views[i].Start, Timestamp: q.Argument}
		if s := &searches[i]; q.Question == NewestTime && q.Err == nil {
			if s.Greatest, s.End = true, views[i].End; q.Committed {
				s.End = views[i].Stable()
			}
			s.Timestamp, q.Err = newestUnpacked(ctx, stored, &views[i], s.End)
		}
	}
	stored.Search(ctx, searches)
	stored.SideBySide(len(lookups), func(i int) {
		q, s := lookups[i], &searches[i]
		if q.Err == nil && s.Err == nil && !s.Found {
			searchUnpacked(ctx, stored, &views[i], s)
		}
		if q.Err = errors.Join(q.Err, s.Err); q.Err == nil && s.Found && (!q.Committed || s.Event.Offset < views[i].Stable()) {
			q.Offset, q.Timestamp, q.Epoch = s.Event.Offset, s.Event.Timestamp, s.Event.LeaderEpoch
		}
	})
}

// newestUnpacked is the greatest timestamp in the runs, from the partition's start up to an end.
func newestUnpacked(ctx context.Context, stored Stored, p *fold.Sighting, end int64) (int64, error) {
	greatest := int64(math.MinInt64)
	for _, run := range p.Runs {
		if run.Base >= end {
			break
		}
		if run.Base < p.Start || run.End > end {
			data, err := awaitBatches(ctx, stored, p, &run)
			if err != nil {
				return 0, err
			}
			run.MaxTimestamp = batch.MaxTimestampFrom(batch.Before(data, end), p.Start)
		}
		greatest = max(greatest, run.MaxTimestamp)
	}
	return greatest, nil
}

func searchUnpacked(ctx context.Context, stored Stored, p *fold.Sighting, search *archive.Search) {
	for i := 0; i < len(p.Runs) && !search.Found && search.Err == nil; i++ {
		if p.Runs[i].MaxTimestamp >= search.Timestamp {
			var data []byte
			if data, search.Err = awaitBatches(ctx, stored, p, &p.Runs[i]); search.Err == nil {
				search.Event, search.Found, search.Err = batch.Search(data, search.Start, search.Timestamp)
			}
		}
	}
}

func awaitBatches(ctx context.Context, stored Stored, p *fold.Sighting, run *format.StoredRun) ([]byte, error) {
	if ctx.Err() != nil { // a body that is in memory would still be given, and decompressed
		return nil, ctx.Err()
	}
	body, err := stored.Body(ctx, p.Unpacked.Load(p.Lane, run))
	return format.BatchesIn(body, run), err
}
