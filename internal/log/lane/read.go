package lane

import (
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
)

const (
	// readAheadRuns is how many of a partition's segments are loaded when the first is not in memory, unless
	// fewer hold readAheadFetches of what its reader asks for. More would be pushed out before they were read.
	readAheadRuns, readAheadFetches = 32, 2
)

// Memory is the bodies of committed segments that a node has at hand.
type Memory interface {
	// Body returns nil if it is not in memory.
	Body(format.LaneSlot) []byte
	// Load begins to read one back, if there is room. It returns the error of a recent attempt.
	Load(fold.Load) error
}

// Read fills in reads from memory, up to maxBytes in all. With atLeastOne, a first batch is given whatever
// its size, or a reader could never get past it. What is out of range must go to [ConfirmOutOfRange].
func (l *Log) Read(memory Memory, reads []Read, maxBytes int, atLeastOne bool) (bytes int) {
	var recent recentBodies
	for i := range reads {
		r := &reads[i]
		l.read(memory, r, &recent, min(maxBytes-bytes, r.MaxBytes), atLeastOne && bytes == 0)
		bytes += r.Bytes
	}
	return bytes
}

func (l *Log) read(memory Memory, r *Read, recent *recentBodies, maxBytes int, atLeastOne bool) {
	r.Reset()
	p, err := l.serve(r.Partition, r.LeaderEpoch)
	if r.Err = err; err != nil {
		return
	}
	if r.JudgeRange(p); r.Err != nil || r.Offset >= r.Limit() || r.crossesGap(p, maxBytes, atLeastOne) {
		return
	}
	if r.Committed && p.Parts.HasAborts() {
		defer r.addAborts(p.Parts)
	}
	runs := format.RunsFrom(p.Runs, r.Offset)
	if len(runs) == 0 || r.Offset < runs[0].Base {
		if root := l.state.History().Root(r.Partition); r.Offset < root.End() && !l.readPacked(memory, r, root, maxBytes, atLeastOne) {
			return
		}
	}
	l.segments(memory).read(r, runs, recent, maxBytes, atLeastOne)
}

// ReadSighted is [Log.Read] for an offset that a partition has, wherever it was found.
func ReadSighted(memory Memory, r *Read, p *fold.Sighting, maxBytes int, atLeastOne bool) {
	if r.crossesGap(&p.PartitionState, maxBytes, atLeastOne) {
		return
	}
	if r.Committed && p.Parts.HasAborts() {
		defer r.addAborts(p.Parts)
	}
	if runs := format.RunsFrom(p.Runs, r.Offset); (len(runs) == 0 || r.Offset < runs[0].Base) && r.Offset < p.Root.End() {
		r.root = p.Root
	} else {
		segments{memory, p.Lane, p.Unpacked}.read(r, runs, new(recentBodies), maxBytes, atLeastOne)
	}
}

// addAborts completes a read from memory. A cold one keeps the parts until it has its batches.
func (r *Read) addAborts(parts format.Parts) {
	if r.Cold() {
		r.parts = new(parts)
	} else if r.Bytes > 0 {
		r.Aborts = format.AppendAborts(r.Aborts, parts.Aborts, r.Offset, batch.Next(r.Batches, 0))
	}
}

// OfPacks is what a cold read asks of package archive.
func (r *Read) OfPacks() archive.Read {
	cold := archive.Read{Root: r.root, Offset: r.Offset, MaxBytes: r.MaxBytes, Batches: r.Batches}
	if r.Limit() < r.End {
		cold.Stable = r.Limit()
	}
	if r.parts != nil {
		cold.AbortsBefore = r.parts.AbortsFrom
	}
	return cold
}

// WentBy reports whether a cold read was sent to the packs that its partition has in a sighting.
func (r *Read) WentBy(p *fold.Sighting) bool { return r.root.Equal(p.Root) }

// TakeCold takes the answer to that.
func (r *Read) TakeCold(cold *archive.Read) {
	r.Batches, r.Bytes, r.Aborts, r.Err, r.Loading = cold.Batches, cold.Bytes, cold.Aborts, cold.Err, cold.Bytes == 0 && cold.Err == nil
	if r.Sent = cold.Sent; r.parts != nil && r.Bytes > 0 {
		r.Aborts = format.AppendAborts(r.Aborts, r.parts.Aborts, r.Offset, batch.Next(r.Batches, 0))
	}
}

// segments is the way to one lane's committed bodies.
type segments struct {
	memory   Memory
	lane     format.LaneID
	unpacked fold.Unpacked
}

func (l *Log) segments(memory Memory) segments { return segments{memory, l.state.Lane, l.inherited} }

// batches returns a run's bytes, or nil if they are not in memory.
func (s segments) batches(run *format.StoredRun) []byte {
	return format.BatchesIn(s.memory.Body(format.LaneSlot{Lane: s.lane, At: run.Segment}), run)
}

func (s segments) read(r *Read, runs []format.StoredRun, recent *recentBodies, maxBytes int, atLeastOne bool) {
	for i := 0; i < len(runs) && runs[i].Base < r.Limit(); i++ {
		data := recent.batches(s, &runs[i])
		if data == nil {
			if err := s.loadAhead(runs[i:], r.MaxBytes); r.Bytes == 0 {
				r.Loading, r.Err = err == nil, err
			}
			return
		}
		if r.Offset > runs[i].Base { // or else the batches need not be fetched into the cache twice
			data = batch.From(data, r.Offset)
		}
		if !r.take(data, runs[i].End, maxBytes, atLeastOne) {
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
		known.at, known.body = run.Segment, s.memory.Body(format.LaneSlot{Lane: s.lane, At: run.Segment})
	}
	return format.BatchesIn(known.body, run)
}

// readPacked serves what is in a pack and also still in memory, and reports whether it gave it all.
func (l *Log) readPacked(memory Memory, r *Read, root *format.Root, maxBytes int, atLeastOne bool) bool {
	if r.Committed && r.Offset < l.state.Partition(r.Partition).Parts.AbortsFrom {
		r.root = root // only the packs have its aborts
		return false
	}
	if r.Offset < root.CleanTo() { // what has been cleaned away is not to be seen at some nodes, and the aborts in it are forgotten
		r.root = root
		return false
	}
	next := r.Offset
	for _, run := range format.RunsFrom(l.packed[r.Partition], r.Offset) {
		data := l.segments(memory).batches(&run)
		if data == nil || run.Base > next {
			break
		}
		if !r.take(batch.From(data, r.Offset), run.End, maxBytes, atLeastOne) {
			return false
		}
		next = run.End
	}
	if next == r.Offset {
		r.root = root
	}
	return next == root.End()
}

// take adds as many as fit of some batches that end at an offset, and reports whether all did.
func (r *Read) take(data []byte, end int64, maxBytes int, atLeastOne bool) bool {
	whole := len(data)
	if end > r.Limit() {
		data = batch.Before(data, r.Limit())
	}
	pieces, bytes, all := batch.Take(r.Batches, data, maxBytes-r.Bytes, atLeastOne && r.Bytes == 0)
	r.Batches, r.Bytes = pieces, r.Bytes+bytes
	return all && len(data) == whole
}

// loadAhead returns the first run's error, if it has one.
func (s segments) loadAhead(runs []format.StoredRun, fetchBytes int) error {
	err, ahead := s.memory.Load(s.unpacked.Load(s.lane, &runs[0])), int(runs[0].Bytes)
	for i := 1; i < min(len(runs), readAheadRuns) && ahead/readAheadFetches < fetchBytes; i++ {
		_ = s.memory.Load(s.unpacked.Load(s.lane, &runs[i])) // a reader that gets there will hear of it
		ahead += int(runs[i].Bytes)
	}
	return err
}

// Sight copies a partition's committed state for a client that knows the given leader epoch. It may be a zombie's.
func (l *Log) Sight(partition format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	if _, err := l.serve(partition, leaderEpoch); err != nil {
		return fold.Sighting{}, err
	}
	return l.state.Sight(partition, l.inherited), nil
}

// serve returns a partition's committed state to a client that knows the given leader epoch. An older one is
// no danger, since no log is ever cut. Refusing it only sends a client to a new owner, and a crew keeps its clients.
func (l *Log) serve(partition format.Partition, leaderEpoch int32) (*format.PartitionState, error) {
	p := l.state.Held(partition)
	if p == nil || l.closed || l.state.Trash.Has(partition.Topic) {
		return nil, ErrNotOwner
	}
	if leaderEpoch != AnyLeaderEpoch && leaderEpoch > l.state.LeaderEpochOf(p) {
		return nil, ErrNewLeaderEpoch
	}
	return p.PartitionState, nil
}
