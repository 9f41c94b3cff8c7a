package lane

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/archive"
	"driftlog/internal/batch"
	"driftlog/internal/format"
)

const (
	// maxSeeksAtOnce bounds the seeks of one request that are reading segments.
	maxSeeksAtOnce = 64
	// maxSeekAttempts allows for objects that are packed, merged or expired under a seek.
	maxSeekAttempts = 3
)

// seekTimes answers lookups by time.
func (l *Lane) seekTimes(ctx context.Context, lookups []*Lookup) {
	for attempt := 0; attempt < maxSeekAttempts && len(lookups) > 0; attempt++ {
		l.trySeeks(ctx, lookups)
		var again []*Lookup
		for _, q := range lookups {
			if errors.Is(q.Err, errCollected) || errors.Is(q.Err, archive.ErrMissing) {
				again = append(again, q)
			}
		}
		lookups = again
	}
}

// trySeeks looks in the packs, for all the lookups together, and then in the runs that follow.
func (l *Lane) trySeeks(ctx context.Context, lookups []*Lookup) {
	views, searches := make([]partitionView, len(lookups)), make([]archive.Search, len(lookups))
	for i, q := range lookups {
		views[i], q.Err = l.partition(q.Partition, q.LeaderEpoch)
		searches[i] = archive.Search{Root: views[i].root, Start: views[i].Start, Timestamp: q.Argument}
		if q.Question == NewestTime && q.Err == nil {
			searches[i].Greatest = true
			searches[i].Timestamp, q.Err = l.newestUnpacked(ctx, &views[i].PartitionState)
		}
	}
	l.config.Cold.Index().Search(ctx, searches)
	var group errgroup.Group
	group.SetLimit(maxSeeksAtOnce)
	for i, q := range lookups {
		group.Go(func() error {
			s := &searches[i]
			if q.Err == nil && s.Err == nil && !s.Found {
				l.searchUnpacked(ctx, views[i].Runs, s)
			}
			if q.Err = errors.Join(q.Err, s.Err); q.Err == nil && s.Found {
				q.Offset, q.Timestamp, q.Epoch = s.Event.Offset, s.Event.Timestamp, s.Event.LeaderEpoch
			}
			return nil
		})
	}
	_ = group.Wait() // each lookup has its own error
}

// newestUnpacked is the greatest timestamp in the runs, from the partition's start on.
func (l *Lane) newestUnpacked(ctx context.Context, p *format.PartitionState) (int64, error) {
	greatest := int64(math.MinInt64)
	for _, run := range p.Runs {
		if run.Base < p.Start {
			data, err := l.awaitBatches(ctx, &run)
			if err != nil {
				return 0, err
			}
			run.MaxTimestamp = batch.MaxTimestampFrom(data, p.Start)
		}
		greatest = max(greatest, run.MaxTimestamp)
	}
	return greatest, nil
}

func (l *Lane) searchUnpacked(ctx context.Context, runs []format.StoredRun, s *archive.Search) {
	for i := 0; i < len(runs) && !s.Found && s.Err == nil; i++ {
		if runs[i].MaxTimestamp >= s.Timestamp {
			var data []byte
			data, s.Err = l.awaitBatches(ctx, &runs[i])
			s.Event, s.Found = batch.Search(data, s.Start, s.Timestamp)
		}
	}
}
