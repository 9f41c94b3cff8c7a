package lane

import (
	"context"
	"slices"
	"sort"

	"driftlog/internal/archive"
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// readAheadRuns is how many of a partition's segments are loaded when the first is not in memory.
	readAheadRuns = 32
	// readsPerLock bounds how long a fetch of many partitions keeps appends waiting.
	readsPerLock = 64
	// liveRuns is how far from a partition's end most readers are.
	liveRuns = 4
	// liveSegments is how many of the last owner's are read back without pacing: 0.75 s of a busy
	// lane. A reader that is further behind than that must not crowd out flushes.
	liveSegments = 32
	// mirroredLiveSegments is the same for a mirror, whose readers have waited longer.
	mirroredLiveSegments = 96
)

// Read fills in reads from memory, up to maxBytes in all. With atLeastOne, a first batch is given
// whatever its size, or a reader could never get past it.
func (l *Lane) Read(ctx context.Context, reads []Read, maxBytes int, atLeastOne bool) (bytes int) {
	bytes, outOfRange := l.ReadUnconfirmed(reads, maxBytes, atLeastOne)
	l.ConfirmOutOfRange(ctx, outOfRange)
	return bytes
}

// ReadUnconfirmed is the part of Read that never waits. It is for a fetch that spans lanes, which
// must pass what is out of range to ConfirmOutOfRange.
func (l *Lane) ReadUnconfirmed(reads []Read, maxBytes int, atLeastOne bool) (bytes int, outOfRange []*Read) {
	l.signs.visit()
	for some := range slices.Chunk(reads, readsPerLock) {
		bytes += l.read(some, maxBytes-bytes, atLeastOne && bytes == 0)
	}
	for i := range reads {
		if reads[i].Err == ErrOutOfRange {
			outOfRange = append(outOfRange, &reads[i])
		}
	}
	return bytes, outOfRange
}

// ConfirmOutOfRange judges the reads again after one round trip for all, and gives them no batches.
// A zombie's end is behind the truth, and a reader told so would reset its position.
func (l *Lane) ConfirmOutOfRange(ctx context.Context, reads []*Read) {
	if len(reads) > 0 {
		judgeRanges(reads, l.confirmed(ctx))
	}
}

func judgeRanges(reads []*Read, find finder) {
	for _, r := range reads {
		p, err := find(r.Partition, r.LeaderEpoch)
		if r.Err = err; err != nil {
			continue
		}
		if r.Start, r.End = p.Start, p.End; r.Offset < p.Start || r.Offset > p.End {
			r.Err = ErrOutOfRange
		}
	}
}

func (l *Lane) read(reads []Read, maxBytes int, atLeastOne bool) (bytes int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	var recent recentBodies
	for i := range reads {
		r := &reads[i]
		l.readLocked(r, &recent, min(maxBytes-bytes, r.MaxBytes), atLeastOne && bytes == 0)
		bytes += r.Bytes
	}
	return bytes
}

func (l *Lane) readLocked(r *Read, recent *recentBodies, maxBytes int, atLeastOne bool) {
	r.Reset()
	p, err := l.owner.serve(r.Partition, r.LeaderEpoch)
	if r.Err = err; err != nil {
		return
	}
	r.Start, r.End = p.Start, p.End
	if r.Offset < p.Start || r.Offset > p.End {
		r.Err = ErrOutOfRange
	}
	if r.Err != nil || r.Offset == p.End {
		return
	}
	runs := runsFrom(p.Runs, r.Offset)
	if len(runs) == 0 || r.Offset < runs[0].Base {
		if root := l.owner.state.history.Root(r.Partition); r.Offset < root.End() && !l.readPacked(r, root, maxBytes, atLeastOne) {
			return
		}
	}
	segments{l.config.Tail, l.ID, l.liveFrom}.read(r, runs, recent, maxBytes, atLeastOne)
}

// readSighted is for an offset that the partition has.
func (c *Config) readSighted(r *Read, p *Sighting, maxBytes int, atLeastOne bool) {
	if runs := runsFrom(p.Runs, r.Offset); (len(runs) == 0 || r.Offset < runs[0].Base) && r.Offset < p.Root.End() {
		r.root = p.Root
	} else {
		c.segmentsOf(p).read(r, runs, new(recentBodies), maxBytes, atLeastOne)
	}
}

// segments is the way to one lane's committed bodies.
type segments struct {
	tail     *Tail
	lane     format.LaneID
	liveFrom format.Position
}

func (c *Config) segmentsOf(p *Sighting) segments { return segments{c.Tail, p.Lane, p.liveFrom} }

func (s segments) read(r *Read, runs []format.StoredRun, recent *recentBodies, maxBytes int, atLeastOne bool) {
	for i := range runs {
		data := recent.batches(s, &runs[i])
		if data == nil {
			if err := s.loadAhead(runs[i:]); r.Bytes == 0 {
				r.Loading, r.Err = err == nil, err
			}
			return
		}
		if r.Offset > runs[i].Base { // or else the batches need not be fetched into the cache twice
			data = batch.From(data, r.Offset)
		}
		if !r.Take(data, maxBytes, atLeastOne) {
			return
		}
	}
}

// recentBodies spares the Tail its lock: a live reader wants the same few segments for all its partitions.
type recentBodies [8]struct {
	at   format.Position
	body []byte
}

func (b *recentBodies) batches(s segments, run *format.StoredRun) []byte {
	known := &b[int(run.Segment.Slot)%len(b)]
	if known.body == nil || known.at != run.Segment {
		known.at, known.body = run.Segment, s.tail.body(segmentID{s.lane, run.Segment})
	}
	return batchesIn(known.body, run)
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
		MaxBytes: maxBytes, AtLeastOne: atLeastOne, Wake: c.Tail.ChangedOrLoaded.Raise,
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
func (s segments) loadAhead(runs []format.StoredRun) error {
	err := s.load(&runs[0])
	for _, run := range runs[1:min(len(runs), readAheadRuns)] {
		_ = s.load(&run) // a reader that gets there will hear of it
	}
	return err
}

func (s segments) load(run *format.StoredRun) error {
	class := store.Live
	if run.Segment.Before(s.liveFrom) {
		class = store.CatchUp
	}
	return s.tail.load(segmentID{s.lane, run.Segment}, class)
}

// awaitBatches returns a run's bytes, loading them if need be.
func (s segments) awaitBatches(ctx context.Context, run *format.StoredRun) ([]byte, error) {
	for {
		changed := s.tail.Changed.Next()
		if data := s.tail.batches(s.lane, run); data != nil {
			return data, nil
		}
		if err := s.load(run); err != nil {
			return nil, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// runsFrom drops the runs that end at or before offset.
func runsFrom(runs []format.StoredRun, offset int64) []format.StoredRun {
	if older := len(runs) - liveRuns; older > 0 && runs[older].Base <= offset {
		runs = runs[older:]
	}
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].End > offset }):]
}

// serve returns a partition's committed state to a client that knows the given leader epoch.
func (o *Owner) serve(partition format.Partition, leaderEpoch int32) (*format.PartitionState, error) {
	p := o.state.partitions[partition]
	if p == nil || o.Ended() {
		return nil, ErrNotOwner
	}
	switch ours := o.state.leaderEpoch(p); {
	case leaderEpoch == AnyLeaderEpoch || leaderEpoch == ours:
		return &p.PartitionState, nil
	case leaderEpoch < ours:
		return nil, ErrOldLeaderEpoch
	}
	return nil, ErrNewLeaderEpoch
}
