package kafka

import (
	"math"
	"sync"
	"sync/atomic"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// maxMidstreamBatches bounds a connection's memory of them. Forgetting one costs its producer another retry.
const maxMidstreamBatches = 256

// midstreamBatches are those that a connection has been refused with [lane.ErrMidstream]: the
// earliest of each producer and partition.
//
// It takes one connection to show that a batch is its producer's oldest. Over a link that keeps breaking,
// franz-go sends the second on one new connection after another, and the first on those that break.
type midstreamBatches struct {
	any   atomic.Bool // which spares most appends the lock
	mu    sync.Mutex
	first map[stream]int32
}

// A stream is one run of sequences.
type stream struct {
	partition format.Partition
	producer  int64
	epoch     int16
}

func precedes(a, b int32) bool { return a != b && (b-a)&math.MaxInt32 < math.MaxInt32/2 }

func (m *midstreamBatches) refused(p format.Partition, b batch.Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := stream{p, b.ProducerID(), b.ProducerEpoch()}
	if first, known := m.first[s]; known && !precedes(b.BaseSequence(), first) {
		return
	}
	if m.first == nil {
		m.first = map[stream]int32{}
	}
	for other := range m.first {
		if len(m.first) < maxMidstreamBatches {
			break
		}
		delete(m.first, other)
	}
	m.first[s] = b.BaseSequence()
	m.any.Store(true)
}

// repeats must be asked of every batch that arrives.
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
