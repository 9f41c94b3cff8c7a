package archive

import (
	"context"
	"math"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// maxSearchesAtOnce bounds the memory of searches, each of which reads a chunk.
const maxSearchesAtOnce = 128

// A Search asks for the first packed event, from Start on, whose timestamp is at least Timestamp.
// Timestamps are the producers', and in no order.
type Search struct {
	Root      *format.Root
	Start     int64
	Timestamp int64
	// Greatest first raises Timestamp to the greatest that is packed from Start on.
	Greatest bool

	Event batch.Event
	Found bool
	Err   error
}

// Search answers searches, sharing their round trips.
func (x Index) Search(ctx context.Context, searches []Search) {
	for some := range slices.Chunk(searches, maxSearchesAtOnce) {
		// A client is waiting for a few small reads, so they do not queue behind replays.
		_ = x.run(ctx, store.Live, func(w *walk) {
			for i := range some {
				if s := &some[i]; !s.Found && s.Err == nil {
					if !s.Greatest || w.raise(s) {
						w.search(s)
					}
					s.Err, w.err = w.err, nil // one partition's damage does not fail the others
				}
			}
		})
	}
}

// search goes straight down, unless the events that drew it into a ref are all before Start.
func (w *walk) search(s *Search) {
	w.visit(s.Root, s.Start, func(ref format.Ref) step {
		switch {
		case ref.MaxTimestamp < s.Timestamp:
			return pass
		case ref.Level > format.ChunkLevel:
			return enter
		}
		chunk := w.open(ref)
		if chunk == nil {
			return wait
		}
		if s.Event, s.Found = batch.Search(chunk.batches, s.Start, s.Timestamp); s.Found {
			return stop
		}
		return pass
	})
}

// raise opens only what Start cuts in two, and only if that might hold the greatest timestamp.
func (w *walk) raise(s *Search) (done bool) {
	greatest := int64(math.MinInt64)
	if s.Root != nil {
		for _, ref := range after(s.Root.Refs, s.Start) {
			if ref.Base >= s.Start {
				greatest = max(greatest, ref.MaxTimestamp)
			}
		}
	}
	done = w.visit(s.Root, s.Start, func(ref format.Ref) step {
		switch {
		case ref.Base >= s.Start || ref.MaxTimestamp <= greatest:
			greatest = max(greatest, ref.MaxTimestamp)
			return pass
		case ref.Level > format.ChunkLevel:
			return enter
		}
		chunk := w.open(ref)
		if chunk == nil {
			return wait
		}
		greatest = max(greatest, batch.MaxTimestampFrom(chunk.batches, s.Start))
		return pass
	})
	if done {
		s.Timestamp = max(s.Timestamp, greatest)
	}
	return done
}

// Since returns the batches of the next few chunks, from the one that holds an offset, that have
// an event with a timestamp or a later one. Next is the offset after them.
func (x Index) Since(ctx context.Context, root *format.Root, offset, timestamp int64, limit int) (chunks [][]byte, next int64, err error) {
	err = x.run(ctx, store.Live, func(w *walk) {
		chunks = chunks[:0]
		wanted := 0
		w.visit(root, offset, func(ref format.Ref) step {
			switch {
			case ref.MaxTimestamp < timestamp:
				return pass
			case ref.Level > format.ChunkLevel:
				return enter
			}
			if chunk := w.open(ref); chunk != nil {
				chunks, next = append(chunks, chunk.batches), ref.End
			}
			if wanted++; wanted == limit {
				return stop
			}
			return pass
		})
	})
	return chunks, next, err
}
