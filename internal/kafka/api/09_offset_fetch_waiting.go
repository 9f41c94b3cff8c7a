package api

import (
	"sync"
	"time"
)

const (
	// slowOffsetFetch is several trips to a store that is well.
	slowOffsetFetch = 500 * time.Millisecond
	// offsetFetchBackoff is longer than librdkafka waits before it repeats a refused OffsetFetch.
	offsetFetchBackoff = 2 * time.Second
)

// offsetFetches tell whether a connection's client is being kept waiting for its commits. If librdkafka's assignment changes
// meanwhile, and the connection then breaks, it never asks again, and holds its partitions without reading them.
type offsetFetches struct {
	mu         sync.Mutex
	unanswered int
	// One of them has been unanswered since before slowAt, or will be repeated by repeatedBy.
	slowAt, repeatedBy instant
	// unstableUntil is repeatedBy for one that met a transaction.
	unstableUntil instant
}

func (f *offsetFetches) begin(now instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unanswered++; f.unanswered == 1 {
		f.slowAt = now + instant(slowOffsetFetch)
	}
}

func (f *offsetFetches) end(now instant, refused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unanswered--
	if f.slowAt, f.repeatedBy = now+instant(slowOffsetFetch), 0; refused {
		f.repeatedBy = now + instant(offsetFetchBackoff)
	}
}

func (f *offsetFetches) keptWaiting(now instant) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return now < f.repeatedBy || f.unanswered > 0 && now > f.slowAt
}

func (f *offsetFetches) noteUnstable(now instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unstableUntil = now + instant(offsetFetchBackoff)
}

// mayBeRepeated is for the coordinator, whose wait has a limit. So unlike keptWaiting it counts a transaction, which could outlast a rebalance timeout.
func (f *offsetFetches) mayBeRepeated(now instant) bool {
	f.mu.Lock()
	unstable := now < f.unstableUntil
	f.mu.Unlock()
	return unstable || f.keptWaiting(now)
}
