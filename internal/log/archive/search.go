package archive

import (
	"cmp"
	"context"
	"math"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// maxSearchesAtOnce bounds the pages and heads that one call of Search holds, and its gets.
const maxSearchesAtOnce = 128

// A Search asks for the first packed event, from Start on, whose timestamp is at least Timestamp.
// Timestamps are the producers', and in no order.
type Search struct {
	Root      *format.Root
	Start     int64
	Timestamp int64
	// End, unless it is zero, is the offset of a batch from which on nothing counts.
	End int64
	// Greatest first raises Timestamp to the greatest that is packed from Start on.
	Greatest bool
	// raisedAtEnd says that this has been done for the chunk that End cuts in two.
	raisedAtEnd bool

	Event batch.Event
	Found bool
	Err   error
}

func (s *Search) end() int64 { return cmp.Or(s.End, math.MaxInt64) }

// A probe is a search that has come down to a chunk.
type probe struct {
	*Search
	chunk format.Ref
}

// Search answers searches, sharing their round trips. It changes their questions as it narrows them down.
func (x Index) Search(ctx context.Context, searches []Search) {
	var plain []Search
	var of []*Search
	for i := range searches {
		s := &searches[i]
		if s.Root.CleanTo() == 0 {
			plain, of = append(plain, *s), append(of, s)
			continue
		}
		for _, some := range stretches(s.Root, s.Start) {
			plain, of = append(plain, Search{Root: some.root, Start: some.from, End: s.End, Timestamp: s.Timestamp, Greatest: s.Greatest}), append(of, s)
		}
	}
	x.searchPlain(ctx, plain)
	for i, answer := range plain {
		switch s := of[i]; {
		case s.Root.CleanTo() == 0:
			*s = answer
		case s.Err != nil || s.Found && !s.Greatest:
		case answer.Err != nil:
			s.Err = answer.Err
		case answer.Found && (!s.Found || answer.Event.Timestamp > s.Event.Timestamp):
			s.Event, s.Found = answer.Event, true
		}
	}
}

// searchPlain is for roots that have no base.
func (x Index) searchPlain(ctx context.Context, searches []Search) {
	for some := range slices.Chunk(searches, maxSearchesAtOnce) {
		for probes := x.descend(ctx, some); len(probes) > 0; probes = x.descend(ctx, some) {
			x.readChunks(ctx, probes)
		}
	}
}

// descend finds the next chunk for each search that is not over.
func (x Index) descend(ctx context.Context, searches []Search) (probes []probe) {
	// A client is waiting for a few small reads, so they do not queue behind replays.
	_ = x.run(ctx, store.Live, func(w *walk) {
		probes = probes[:0]
		for i := range searches {
			if s := &searches[i]; !s.Found && s.Err == nil {
				if chunk, found := w.nextChunk(s); found {
					probes = append(probes, probe{s, chunk})
				}
				s.Err, w.err = w.err, nil // one partition's damage does not fail the others
			}
		}
	})
	return probes
}

// nextChunk goes straight down, unless the events that drew it into a ref are all before Start.
func (w *walk) nextChunk(s *Search) (chunk format.Ref, found bool) {
	if s.Greatest {
		cut, done := w.raise(s)
		if !done || cut.Length > 0 {
			return cut, done
		}
		s.Greatest = false
	}
	w.visit(s.Root, s.Start, func(ref format.Ref) step {
		switch {
		case ref.Base >= s.end():
			return stop
		case ref.MaxTimestamp < s.Timestamp:
			return pass
		case ref.Level > format.ChunkLevel:
			return enter
		}
		chunk, found = ref, true
		return stop
	})
	return chunk, found
}

func (s *Search) covers(ref format.Ref) bool { return ref.Base >= s.Start && ref.End <= s.end() }

// raise opens only what Start or End cuts in two, and only if that might hold the greatest timestamp. The last such chunk is left to the caller.
func (w *walk) raise(s *Search) (cut format.Ref, done bool) {
	greatest := int64(math.MinInt64)
	if s.Root != nil {
		for _, ref := range after(s.Root.Refs, s.Start) {
			if s.covers(ref) {
				greatest = max(greatest, ref.MaxTimestamp)
			}
		}
	}
	done = w.visit(s.Root, s.Start, func(ref format.Ref) step {
		switch {
		case ref.Base >= s.end():
			return stop
		case s.covers(ref) || ref.MaxTimestamp <= greatest:
			greatest = max(greatest, ref.MaxTimestamp)
		case ref.Level > format.ChunkLevel:
			return enter
		case ref.Base < s.Start || !s.raisedAtEnd:
			cut = ref
		}
		return pass
	})
	if done {
		s.Timestamp = max(s.Timestamp, greatest)
	}
	return cut, done
}

// readChunks has as many on their way as there is memory for, and keeps none once it has looked at it.
// It waits for memory only while it holds none, so searches cannot deadlock.
func (x Index) readChunks(ctx context.Context, probes []probe) {
	wanted := groupBy(probes, func(p probe) place { return placeOf(p.chunk) })
	memory := cmp.Or[Memory](x.Chunks, unbounded{})
	resolver, gets := NewResolver(x.Client, store.Live), []store.Pending(nil)
	for ; len(wanted) > 0; wanted = wanted[1:] {
		chunk := wanted[0][0].chunk
		if len(gets) == 0 {
			if err := memory.Take(ctx, chunk.Length); err != nil {
				tell(ctx, wanted[0], nil, err)
				continue
			}
			gets = append(gets, x.Client.Start(ctx, getRequest(chunk, store.Live)))
		}
		for len(gets) < len(wanted) && memory.TryTake(wanted[len(gets)][0].chunk.Length) {
			gets = append(gets, x.Client.Start(ctx, getRequest(wanted[len(gets)][0].chunk, store.Live)))
		}
		batches, err := resolver.open(ctx, chunk, gets[0].Wait())
		tell(ctx, wanted[0], batches, err)
		gets[0], gets = nil, gets[1:]
		memory.Give(chunk.Length)
	}
}

// tell takes searches past a chunk that they have in common. Each may decompress it, and one request can have any number.
func tell(ctx context.Context, probes []probe, batches []byte, err error) {
	for _, p := range probes {
		batches := batch.Before(batches, p.end())
		switch err := cmp.Or(err, ctx.Err()); {
		case err != nil:
			p.Err = err
		case p.Greatest:
			p.Timestamp = max(p.Timestamp, batch.MaxTimestampFrom(batches, p.Start))
			p.Greatest, p.raisedAtEnd = p.chunk.Base > p.Start, true
		default:
			if p.Event, p.Found, p.Err = batch.Search(batches, p.Start, p.Timestamp); !p.Found && p.Err == nil {
				p.Start = p.chunk.End
			}
		}
	}
}

// Memory is what all a node's searches share for the chunks that they read, whoever has asked: a client, a peer or the console.
// Take must give any number of bytes in the end, unless its context ends.
type Memory interface {
	Take(ctx context.Context, bytes int64) error
	TryTake(bytes int64) bool
	Give(bytes int64)
}

type unbounded struct{}

func (unbounded) Take(context.Context, int64) error { return nil }
func (unbounded) TryTake(int64) bool                { return true }
func (unbounded) Give(int64)                        {}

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
