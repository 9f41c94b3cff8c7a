package lane

import (
	"context"
	"math"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// searchReadAhead is how many chunks or segments a search reads at once.
	searchReadAhead = 8
	// A search that goes back from the producer's last batch begins with firstStride offsets.
	firstStride, strideGrowth = 64, 4
	// maxSearchAttempts allows for objects that are packed, merged or expired under a search.
	maxSearchAttempts = 3
	// maxFollowers is how many of the batches after the wanted one a search notes. Their retries come next.
	maxFollowers = 16
)

// A search is for one batch of one producer, which is from lo up to hi if it is in the log at all.
type search struct {
	*Recall
	lo, hi int64
	root   *format.Root
	runs   []format.StoredRun
}

// Search looks for the batch in the log.
//
// A retry has its original's timestamps, so the index that serves seeks by time usually leads straight
// there. But timestamps are the producers', and may all be the same. Sequences do rise with offsets,
// so the search then strides back from the producer's last batch, and halves what is left.
func (c *Chores) Search(ctx context.Context, r *Recall) {
	s := search{Recall: r, hi: r.before}
	r.finding = noBatch
	for range maxSearchAttempts {
		r.err = ErrNotOwner
		c.inspect(func(state *State) {
			if p := state.partitions[r.partition]; p != nil {
				s.lo, s.root, s.runs, r.err = max(s.lo, p.Start), state.history.Root(r.partition), p.Runs, nil
			}
		})
		if r.err != nil {
			return
		}
		if r.err = c.narrow(ctx, &s); r.err == nil || ctx.Err() != nil {
			return
		}
	}
}

func (c *Chores) narrow(ctx context.Context, s *search) (err error) {
	// The batch is not from start up to next.
	start, next := s.lo, s.lo
	for stride := int64(firstStride); s.lo < s.hi; {
		if next, err = c.lookFrom(ctx, s, next); err != nil {
			return err
		}
		switch {
		case start <= s.lo:
			s.lo = max(s.lo, next)
		case next >= s.hi:
			s.hi = min(s.hi, start)
		default:
			continue // nothing of the producer's so far
		}
		start = max(s.hi-stride, s.lo+(s.hi-s.lo)/2)
		next, stride = start, min(stride, math.MaxInt32)*strideGrowth
	}
	return nil
}

// lookFrom reads the next few chunks or runs that are not older than the batch, and returns the offset after them.
func (c *Chores) lookFrom(ctx context.Context, s *search, offset int64) (next int64, err error) {
	if offset < s.root.End() {
		chunks, next, err := c.host.Index.Since(ctx, s.root, offset, s.batch.maxTimestamp, searchReadAhead)
		if err != nil {
			return 0, err
		}
		for _, chunk := range chunks {
			s.look(chunk)
		}
		if len(chunks) == searchReadAhead {
			return next, nil
		}
		offset = s.root.End()
	}
	var runs []format.StoredRun
	next = math.MaxInt64
	for _, run := range runsFrom(s.runs, offset) {
		if len(runs) == searchReadAhead || run.Base >= s.hi {
			next = run.Base
			break
		}
		if run.MaxTimestamp >= s.batch.maxTimestamp {
			runs = append(runs, run)
		}
	}
	return next, c.lookAtRuns(ctx, s, runs)
}

func (c *Chores) lookAtRuns(ctx context.Context, s *search, runs []format.StoredRun) (err error) {
	bodies, gets := make([][]byte, len(runs)), make([]store.Pending, len(runs))
	for i, run := range runs {
		if bodies[i] = c.host.Body(run.Segment); bodies[i] == nil {
			gets[i] = c.client.Start(ctx, segmentID{c.lane, run.Segment}.request(store.Live))
		}
	}
	for i, run := range runs {
		if gets[i] != nil {
			if bodies[i], err = (segmentID{c.lane, run.Segment}).bodyIn(gets[i].Wait()); err != nil {
				return err
			}
		}
		s.look(batchesIn(bodies[i], &run))
	}
	return nil
}

// look narrows the search by each of the producer's batches that it is shown.
func (s *search) look(data []byte) {
	wanted := s.batch
	for b := batch.First(data); b != nil; b = batch.First(data) {
		data = data[len(b):]
		switch stored := nameOf(b); {
		case stored.Producer != wanted.Producer || stored.Epoch != wanted.Epoch:
		case stored == wanted:
			s.finding, s.offset, s.hi = original, b.BaseOffset(), 0
		case wrap(wanted.First-stored.First) < stored.Count:
			s.finding, s.hi = otherBatch, 0
		case wrap(stored.First-wanted.First) > math.MaxInt32/2:
			s.lo = max(s.lo, b.NextOffset())
		default:
			if s.hi = min(s.hi, b.BaseOffset()); s.finding == noBatch && stored.maxTimestamp >= wanted.maxTimestamp {
				s.finding = laterBatch
			}
			s.followers = slices.Insert(s.followers, s.followersBefore(b.BaseOffset()), placedBatch{stored, b.BaseOffset()})
			s.followers = s.followers[:min(len(s.followers), maxFollowers)]
		}
	}
}

func (s *search) followersBefore(offset int64) (n int) {
	for n < len(s.followers) && s.followers[n].offset < offset {
		n++
	}
	return n
}
