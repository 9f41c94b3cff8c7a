package compat

import (
	"cmp"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

const (
	// maxGaps bounds a connection's memory of them. The rest get their turn as those are sent
	// again. If new ones pushed out old, a producer with thousands of partitions would find none remembered.
	maxGaps = 256
	// GapPatience is how long a client must insist on a batch before the gap in front of it is
	// taken to be true. A batch that has not been sent again for so long gives way to another.
	GapPatience = 5 * time.Second
)

// gaps are the batches that a connection has been refused because the one before is missing: the
// earliest of each producer and partition.
//
// It takes one connection to show that a batch is its producer's oldest. Over a link that keeps breaking,
// franz-go sends the second on one new connection after another, and the first on those that break.
type gaps struct {
	any     atomic.Bool // which spares most appends the lock
	mu      sync.Mutex
	streams map[sequenceStream]gap
	added   instant      // the last of them
	most    atomic.Int32 // that streams has held, since a map does not shrink
}

func (g *gaps) bytes() int {
	const gapBytes = 112
	return int(g.most.Load()) * gapBytes
}

// A sequenceStream is one run of sequences.
type sequenceStream struct {
	partition format.Partition
	producer  int64
	epoch     int16
}

// A gap is in front of a sequence, which was first refused at since, and last at at.
type gap struct {
	sequence  int32
	since, at instant
}

func precedes(a, b int32) bool { return a != b && (b-a)&math.MaxInt32 < math.MaxInt32/2 }

// refused takes what repeats returned for the batch.
func (g *gaps) refused(p format.Partition, b batch.Batch, since, now instant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := sequenceStream{p, b.ProducerID(), b.ProducerEpoch()}
	earlier, known := g.streams[s]
	full := !known && len(g.streams) == maxGaps
	if known && !precedes(b.BaseSequence(), earlier.sequence) && now-earlier.at < GapPatience || full && now-g.added < GapPatience {
		return
	}
	next := gap{b.BaseSequence(), cmp.Or(since, now), now}
	if known && precedes(earlier.sequence, next.sequence) {
		next.since, next.at = earlier.since, earlier.at // the client has given that one up too, and may this one
	}
	if g.streams == nil || full {
		g.streams = map[sequenceStream]gap{}
	}
	g.streams[s], g.added = next, now
	g.any.Store(true)
	g.most.Store(max(g.most.Load(), int32(len(g.streams))))
}

// forget is for any other outcome. A batch that has failed may be older than those refused, and one that is stored has closed its gap.
func (g *gaps) forget(p format.Partition) {
	if !g.any.Load() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.streams, func(s sequenceStream, _ gap) bool { return s.partition == p })
	g.any.Store(len(g.streams) > 0)
}

// repeats must be asked of every batch that goes to a lane.
func (g *gaps) repeats(p format.Partition, b batch.Batch) (since instant, repeats bool) {
	if !g.any.Load() {
		return 0, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	s := sequenceStream{p, b.ProducerID(), b.ProducerEpoch()}
	earlier, known := g.streams[s]
	if known && !precedes(earlier.sequence, b.BaseSequence()) {
		delete(g.streams, s)
		g.any.Store(len(g.streams) > 0)
	}
	if !known || earlier.sequence != b.BaseSequence() {
		return 0, false
	}
	return earlier.since, true
}
