package lane

import (
	"context"
	"sort"

	"driftlog/internal/archive"
	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// readAheadRuns is how many of a partition's segments are loaded when the first is not in memory.
const readAheadRuns = 32

// Read fills in r from memory, up to maxBytes. With atLeastOne, a first batch is given whatever
// its size, or a reader could never get past it.
func (l *Lane) Read(ctx context.Context, r *Read, maxBytes int, atLeastOne bool) {
	l.read(r, min(maxBytes, r.MaxBytes), atLeastOne)
	if r.Err != ErrOutOfRange {
		return
	}
	// A zombie's end is behind the truth, and a reader told so would reset its position.
	if r.Err = l.confirm(ctx); r.Err == nil {
		l.read(r, min(maxBytes, r.MaxBytes), atLeastOne)
	}
}

func (l *Lane) read(r *Read, maxBytes int, atLeastOne bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	l.readLocked(r, maxBytes, atLeastOne)
}

func (l *Lane) readLocked(r *Read, maxBytes int, atLeastOne bool) {
	r.Reset()
	p, err := l.owner.serve(r.Partition, r.LeaderEpoch)
	if r.Err = err; err != nil {
		return
	}
	r.Start, r.End = p.Start, p.End
	if r.Offset < p.Start || r.Offset > p.End {
		r.Err = ErrOutOfRange
		return
	}
	if root := l.owner.state.history.Root(r.Partition); r.Offset < root.End() && !l.readPacked(r, root, maxBytes, atLeastOne) {
		return
	}
	runs := runsFrom(p.Runs, r.Offset)
	for i := range runs {
		data := l.config.Tail.batches(l.ID, &runs[i])
		if data == nil {
			if err := l.loadAhead(runs[i:]); r.Bytes == 0 {
				r.Loading, r.Err = err == nil, err
			}
			return
		}
		if !r.Take(batch.From(data, r.Offset), maxBytes, atLeastOne) {
			return
		}
	}
}

// readPacked serves what is in a pack and also still in memory, and reports whether it gave it all.
func (l *Lane) readPacked(r *Read, root *format.Root, maxBytes int, atLeastOne bool) bool {
	next := r.Offset
	for _, run := range runsFrom(l.owner.packed[r.Partition], r.Offset) {
		data := l.config.Tail.batches(l.ID, &run)
		if data == nil || run.Base > next {
			break
		}
		if !r.Take(batch.From(data, r.Offset), maxBytes, atLeastOne) {
			return false
		}
		next = run.End
	}
	if next == r.Offset {
		r.root = root
	}
	return next == root.End()
}

// ReadCold fills in, up to maxBytes in all, one consumer's reads of a lane for which [Read.Cold] holds.
// They come together because neighbouring partitions share their gets.
func (c *Config) ReadCold(id format.LaneID, reads []*Read, maxBytes int, atLeastOne bool) (bytes int) {
	fetch := archive.Fetch{
		Replay:   archive.ReplayID{Lane: id, Consumer: reads[0].Consumer},
		Reads:    make([]archive.Read, len(reads)),
		MaxBytes: maxBytes, AtLeastOne: atLeastOne, Wake: c.Tail.Changed.Raise,
	}
	for i, r := range reads {
		fetch.Reads[i] = archive.Read{Root: r.root, Offset: r.Offset, MaxBytes: r.MaxBytes, Batches: r.Batches}
	}
	c.Cold.Read(fetch)
	for i, cold := range fetch.Reads {
		r := reads[i]
		r.Batches, r.Bytes, r.Err, r.Loading = cold.Batches, cold.Bytes, cold.Err, cold.Bytes == 0 && cold.Err == nil
		bytes += r.Bytes
	}
	return bytes
}

// Take adds as many of the batches as fit, and reports whether all did.
func (r *Read) Take(data []byte, maxBytes int, atLeastOne bool) bool {
	taken := batch.Within(data, maxBytes-r.Bytes)
	if len(taken) == 0 && r.Bytes == 0 && atLeastOne {
		taken = batch.First(data)
	}
	if len(taken) > 0 {
		r.Batches = append(r.Batches, taken)
		r.Bytes += len(taken)
	}
	return len(taken) == len(data)
}

// loadAhead returns the first run's error, if it has one.
func (l *Lane) loadAhead(runs []format.StoredRun) error {
	err := l.config.Tail.load(segmentID{l.ID, runs[0].Segment})
	for _, run := range runs[1:min(len(runs), readAheadRuns)] {
		_ = l.config.Tail.load(segmentID{l.ID, run.Segment}) // a reader that gets there will hear of it
	}
	return err
}

// runsFrom drops the runs that end at or before offset.
func runsFrom(runs []format.StoredRun, offset int64) []format.StoredRun {
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].End > offset }):]
}

// serve returns a partition's committed state to a client that knows the given leader epoch.
func (o *Owner) serve(partition format.Partition, leaderEpoch int32) (*format.PartitionState, error) {
	p := o.state.Partition(partition)
	if p == nil || o.Ended() {
		return nil, ErrNotOwner
	}
	switch ours := o.state.LeaderEpoch(partition); {
	case leaderEpoch == AnyLeaderEpoch || leaderEpoch == ours:
		return p, nil
	case leaderEpoch < ours:
		return nil, ErrOldLeaderEpoch
	}
	return nil, ErrNewLeaderEpoch
}
