package kafka

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

const (
	// maxMidstreamBatches bounds a connection's memory of them. The rest get their turn as those are sent
	// again. If new ones pushed out old, a producer with thousands of partitions would find none remembered.
	maxMidstreamBatches = 256
	// midstreamPatience is how long they may fill it with none sent again.
	midstreamPatience = 5 * time.Second
)

// midstreamBatches are those that a connection has been refused with [lane.ErrMidstream]: the
// earliest of each producer and partition.
//
// It takes one connection to show that a batch is its producer's oldest. Over a link that keeps breaking,
// franz-go sends the second on one new connection after another, and the first on those that break.
type midstreamBatches struct {
	any   atomic.Bool // which spares most appends the lock
	mu    sync.Mutex
	first map[stream]int32
	added instant // the last of them
}

// A stream is one run of sequences.
type stream struct {
	partition format.Partition
	producer  int64
	epoch     int16
}

func precedes(a, b int32) bool { return a != b && (b-a)&math.MaxInt32 < math.MaxInt32/2 }

func (m *midstreamBatches) refused(p format.Partition, b batch.Batch, now instant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := stream{p, b.ProducerID(), b.ProducerEpoch()}
	first, known := m.first[s]
	full := !known && len(m.first) == maxMidstreamBatches
	if known && !precedes(b.BaseSequence(), first) || full && now-m.added < midstreamPatience {
		return
	}
	if m.first == nil || full {
		m.first = map[stream]int32{}
	}
	m.first[s], m.added = b.BaseSequence(), now
	m.any.Store(true)
}

// forget is for a batch that goes to no lane. It may be older than any of its partition's that have been refused.
func (m *midstreamBatches) forget(p format.Partition) {
	if !m.any.Load() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.first, func(s stream, _ int32) bool { return s.partition == p })
	m.any.Store(len(m.first) > 0)
}

// repeats must be asked of every other batch that arrives.
func (m *midstreamBatches) repeats(p format.Partition, b batch.Batch) bool {
	if !m.any.Load() {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := stream{p, b.ProducerID(), b.ProducerEpoch()}
	first, known := m.first[s]
	if known && !precedes(first, b.BaseSequence()) {
		delete(m.first, s)
		m.any.Store(len(m.first) > 0)
	}
	return known && first == b.BaseSequence()
}
