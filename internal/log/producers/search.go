package producers

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

const (
	// SearchReadAhead is how many chunks or segments a search reads at once.
	SearchReadAhead = 8
	// A search that goes back from the producer's last batch begins with firstStride offsets.
	firstStride, strideGrowth = 64, 4
	// maxSearchAttempts allows for objects that are packed, merged or expired under a search. It is for failures with no progress between.
	maxSearchAttempts = 3
	// maxFollowers is how many of the batches after the wanted one a search notes. Their retries come next.
	maxFollowers = 16
	// patientReads is how often a search reads, under LogAppendTime, before it believes the signs of a new start.
	patientReads = 12
)

// A search is for one batch of one producer, which is from lo up to hi if it is in the log at all.
type search struct {
	*Recall
	lo, hi int64
	// since is the earliest time that the batch is taken to have.
	since int64
	log   Log
	// The batch is not from start up to next. The next start is a stride back from hi.
	start, next, stride int64
	failures            int
	// newStarts says that a sign of a new start ends the search, once it has no patience left, and seemsNew that it has met one: see [Recall.findBatch].
	newStarts, seemsNew bool
	patience            int
}

// A Log is a partition's committed batches, as of one moment.
type Log struct {
	Now   time.Time // by the store's clock
	Start int64
	Root  *format.Root
	Index archive.Index
	Runs  []format.StoredRun
	// Read shows the batches of some of those runs, in order.
	Read func(ctx context.Context, runs []format.StoredRun, show func([]byte)) error
}

// A sieve shows stored batches to a search for one producer's, which it gets as they were sent. A merged batch has no producer of its own.
type sieve struct {
	producer int64
	look     func([]byte)
	// err is why some may have been missed.
	err error
}

func (s *sieve) show(stored []byte) {
	sent, err := batch.SentBy(stored, s.producer)
	if err != nil {
		s.err = format.Damaged("%v", err)
	}
	s.look(sent)
}

// Search asks the log what [Recall.Consult] has left open.
//
// If the spill is lost, a batch that the log lacks is new only if the log is whole. Otherwise, or if there may be an earlier epoch, the log must show the producer's last batch.
// A batch that opens a part needs no such proof: an original's transaction would have ended, and its producer have stopped sending it.
func (r *Recall) Search(ctx context.Context, current func() (Log, error)) {
	switch {
	case r.Unserved != nil:
		r.rebuild(ctx, current)
	case !r.Compares():
		if r.findBatch(ctx, current); r.Lost && r.Err == nil && r.Finding != Original && !r.OpensPart {
			var log Log
			if log, r.Err = current(); log.firstAsSent() > 0 || r.Batch.Epoch > 0 {
				r.rebuild(ctx, current)
			}
		}
	}
	if r.Err == nil && r.Compares() {
		r.compare(ctx, current)
	}
}

// firstAsSent is the first offset from which the log still has its producers' batches.
func (l Log) firstAsSent() int64 { return max(l.Start, l.Root.CleanTo()) }

// findBatch looks for the batch in the log.
//
// A retry has its original's timestamps, so the index that serves seeks by time usually leads straight
// there. But timestamps are the producers', and may all be the same, or else the topic has LogAppendTime. Sequences do rise with offsets,
// so the search then strides back from the producer's last batch, and halves what is left.
//
// An original that was given LogAppendTime may be older than its retry, if the topic has gone back to CreateTime. So a batch
// that its producer's entry vouches for is looked for at any time too, before it is called missing.
//
// At any time, a search may have to read all that others have written between the producer's batches. A producer that has begun
// its sequences again need not wait for that. Its batch was made after later sequences, and its client has no retries that old.
// Timestamps may also just have fallen. So under LogAppendTime the batch must have the sequence 0, as a new start has,
// and be dated after such a later sequence was stored, as no retry is unless its clock is ahead.
func (r *Recall) findBatch(ctx context.Context, current func() (Log, error)) {
	r.searchSince(ctx, current, r.Batch.maxTimestamp)
	if missed := r.Finding == NoBatch || r.Finding == LaterBatch; missed && r.Err == nil && !r.Lost && r.Batch.maxTimestamp != anyTime {
		again := *r
		if again.searchSince(ctx, current, anyTime); again.Finding == Original || again.Finding == OtherBatch || again.Err != nil {
			*r = again
		}
	}
}

func (r *Recall) searchSince(ctx context.Context, current func() (Log, error), since int64) {
	s := search{Recall: r, hi: r.Before, since: since, stride: firstStride, newStarts: since == anyTime && r.Old && !r.RetriesLate}
	if r.Finding, r.Followers = NoBatch, nil; r.Batch.maxTimestamp == anyTime {
		s.patience = patientReads
	}
	for ; s.failures < maxSearchAttempts; s.failures++ {
		if s.log, r.Err = current(); r.Err != nil {
			return
		}
		if start := s.log.Start; s.lo < s.hi && s.hi <= start && s.hi+int64(r.Batch.Count)-1 > start {
			s.hi = start + 1 // the log may start inside the batch
		}
		s.lo = max(s.lo, s.log.firstAsSent())
		if r.Err = s.narrow(ctx); r.Err == nil || ctx.Err() != nil {
			return
		}
	}
}

// narrow goes on from where it last failed.
func (s *search) narrow(ctx context.Context) error {
	for s.next = max(s.next, s.lo); s.lo < s.hi && (!s.seemsNew || s.patience > 0); s.patience-- {
		if err := s.pace(); err != nil {
			return err
		}
		next, err := s.log.show(ctx, s.next, &s.hi, s.since, sieve{producer: s.Batch.Producer, look: s.look})
		if err != nil {
			return err
		}
		switch s.next, s.failures = next, 0; {
		case s.start <= s.lo:
			s.lo = max(s.lo, next)
		case next >= s.hi:
			s.hi = min(s.hi, s.start)
		default:
			continue // nothing of the producer's so far
		}
		s.start = max(s.hi-s.stride, s.lo+(s.hi-s.lo)/2)
		s.next, s.stride = s.start, min(s.stride, math.MaxInt32)*strideGrowth
	}
	return nil
}

// show reads the next few chunks or runs that are not older than a time, and returns the offset after them.
// It needs none from end on, which the search may lower.
func (l Log) show(ctx context.Context, offset int64, end *int64, since int64, to sieve) (next int64, err error) {
	if offset < l.Root.End() {
		chunks, next, err := l.Index.Since(ctx, l.Root, offset, since, SearchReadAhead)
		if err != nil {
			return 0, err
		}
		for _, chunk := range chunks {
			to.show(chunk)
		}
		if len(chunks) == SearchReadAhead {
			return next, to.err
		}
		offset = l.Root.End()
	}
	var runs []format.StoredRun
	next = math.MaxInt64
	for _, run := range format.RunsFrom(l.Runs, offset) {
		if len(runs) == SearchReadAhead || run.Base >= *end {
			next = run.Base
			break
		}
		if run.MaxTimestamp >= since {
			runs = append(runs, run)
		}
	}
	err = l.Read(ctx, runs, to.show)
	return next, cmp.Or(err, to.err)
}

// look narrows the search by each of the producer's batches that it is shown.
func (s *search) look(data []byte) {
	wanted := s.Batch
	for b := batch.First(data); b != nil; b = batch.First(data) {
		data = data[len(b):]
		switch stored := NameOf(b, 0); { // a digest may take decompression, so it is worked out only where it counts
		case stored.Producer != wanted.Producer || stored.Epoch != wanted.Epoch || b.Control():
		case stored.First == wanted.First && NameOf(b, b.Digest()).Is(wanted):
			s.Finding, s.Offset, s.hi = Original, b.BaseOffset(), 0
		case wrap(wanted.First-stored.First) < stored.Count:
			s.Finding, s.hi = OtherBatch, 0
		case wrap(stored.First-wanted.First) > math.MaxInt32/2:
			s.lo = max(s.lo, b.NextOffset())
		case s.patience <= 0 && s.showsNewStart(b):
			s.hi = 0
		default:
			s.seemsNew = s.seemsNew || s.showsNewStart(b)
			if s.hi = min(s.hi, b.BaseOffset()); s.Finding == NoBatch && !stored.madeBefore(wanted) {
				s.Finding = LaterBatch
			}
			if before := s.followersBefore(b.BaseOffset()); before < maxFollowers {
				s.Followers = slices.Insert(s.Followers, before, PlacedBatch{NameOf(b, b.Digest()), b.BaseOffset()})
				s.Followers = s.Followers[:min(len(s.Followers), maxFollowers)]
			}
		}
	}
}

// showsNewStart is for a batch with a later sequence than the wanted one's.
func (s *search) showsNewStart(b batch.Batch) bool {
	return s.newStarts && NameOf(b, 0).madeBefore(s.Batch) && (!b.LogAppendTime() || s.Batch.First == 0 && b.MaxTimestamp() < s.Batch.firstTimestamp)
}

func (s *search) followersBefore(offset int64) (n int) {
	for n < len(s.Followers) && s.Followers[n].Offset < offset {
		n++
	}
	return n
}
