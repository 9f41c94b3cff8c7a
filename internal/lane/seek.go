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
func (c *Config) seekTimes(ctx context.Context, lookups []*Lookup, find finder) {
	for attempt := 0; attempt < maxSeekAttempts && len(lookups) > 0; attempt++ {
		c.trySeeks(ctx, lookups, find)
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
func (c *Config) trySeeks(ctx context.Context, lookups []*Lookup, find finder) {
	views, searches := make([]Sighting, len(lookups)), make([]archive.Search, len(lookups))
	for i, q := range lookups {
		views[i], q.Err = find(q.Partition, q.LeaderEpoch)
		searches[i] = archive.Search{Root: views[i].Root, Start: views[i].Start, Timestamp: q.Argument}
		if q.Question == NewestTime && q.Err == nil {
			searches[i].Greatest = true
			searches[i].Timestamp, q.Err = c.segmentsOf(&views[i]).newestUnpacked(ctx, &views[i].PartitionState)
		}
	}
	c.Cold.Index().Search(ctx, searches)
	var group errgroup.Group
	group.SetLimit(maxSeeksAtOnce)
	for i, q := range lookups {
		group.Go(func() error {
			s := &searches[i]
			if q.Err == nil && s.Err == nil && !s.Found {
				c.segmentsOf(&views[i]).searchUnpacked(ctx, views[i].Runs, s)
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
func (s segments) newestUnpacked(ctx context.Context, p *format.PartitionState) (int64, error) {
	greatest := int64(math.MinInt64)
	for _, run := range p.Runs {
		if run.Base < p.Start {
			data, err := s.awaitBatches(ctx, &run)
			if err != nil {
				return 0, err
			}
			run.MaxTimestamp = batch.MaxTimestampFrom(data, p.Start)
		}
		greatest = max(greatest, run.MaxTimestamp)
	}
	return greatest, nil
}

func (s segments) searchUnpacked(ctx context.Context, runs []format.StoredRun, search *archive.Search) {
	for i := 0; i < len(runs) && !search.Found && search.Err == nil; i++ {
		if runs[i].MaxTimestamp >= search.Timestamp {
			var data []byte
			data, search.Err = s.awaitBatches(ctx, &runs[i])
			search.Event, search.Found = batch.Search(data, search.Start, search.Timestamp)
		}
	}
}
