package transport

import (
	"sync"
	"sync/atomic"

	"driftlog/internal/admission"
)

// A share is the memory for what moves at a client's pace. A slow client keeps its bytes for long, so none may have all of it.
// Large transfers have a part of the share, and huge ones a part of that. Each waits for its own part first, where it holds up
// no smaller one. A huge one is over half of the large ones' part, so two never fit together, and it counts for just that half.
// So whatever the huge ones do, any other still fits. Nor can one host have the whole, however many connections it makes.
type share struct {
	*admission.Allowance
	// mostBytes is the most that one transfer is charged.
	mostBytes int
	// within is the share that this is a part of, and part is for transfers of over partOver bytes. Either may be nil.
	within, part *share
	partOver     int
	// hosts is nil in a part.
	hosts *hostShares
}

// maxSmallBytes is more than a request of Java's or librdkafka's takes, by default.
const maxSmallBytes = 2 << 20

// newShare has so many bytes for large transfers, an eighth more for small ones, and another for other hosts'.
func newShare(bytes int) *share {
	eighth, half := bytes/8, bytes/2
	whole := &share{Allowance: admission.NewAllowance(bytes + 2*eighth), mostBytes: bytes, partOver: min(eighth, maxSmallBytes)}
	whole.hosts = &hostShares{capacity: bytes + eighth, of: map[string]*hostShare{}}
	large := &share{Allowance: admission.NewAllowance(bytes), within: whole, partOver: half}
	whole.part, large.part = large, &share{Allowance: admission.NewAllowance(half), within: large}
	return whole
}

// partFor is where a transfer of so many bytes must take them.
func (s *share) partFor(bytes int) *share {
	for s.part != nil && bytes > s.partOver {
		s = s.part
	}
	return s
}

// take is [admission.Allowance.Take]. A transfer that is larger than its part takes all of that, which keeps it the only one.
func (s *share) take(t *transfer, bytes int, giveUp <-chan struct{}) bool {
	bytes, host := min(bytes, s.Capacity()), t.conn.host
	if s.hosts != nil && !s.hosts.take(t, bytes, giveUp) {
		return false
	}
	if !t.await(s.Allowance, bytes, giveUp) {
		if s.hosts != nil {
			s.hosts.give(host, bytes)
		}
		return false
	}
	if s.within != nil && !s.within.take(t, bytes, giveUp) {
		s.Allowance.Give(bytes)
		return false
	}
	return true
}

func (s *share) give(host string, bytes int) {
	if bytes = min(bytes, s.Capacity()); s.within != nil {
		s.within.give(host, bytes)
	}
	if s.Allowance.Give(bytes); s.hosts != nil {
		s.hosts.give(host, bytes)
	}
}

// isWanted reports whether anyone waits for what a transfer has taken here.
func (s *share) isWanted() bool {
	return s != nil && (s.Allowance.Waiting()+s.hosts.waiting() > 0 || s.within.isWanted())
}

// waiting counts those that wait for its parts too.
func (s *share) waiting() int {
	if s == nil {
		return 0
	}
	return s.Allowance.Waiting() + s.hosts.waiting() + s.part.waiting()
}

// hostShares are an allowance for each host that has a transfer.
type hostShares struct {
	capacity int
	waiters  atomic.Int32

	mu sync.Mutex
	of map[string]*hostShare
}

type hostShare struct {
	*admission.Allowance
	transfers int // that hold some of it, or wait for it; guarded by [hostShares.mu]
}

func (all *hostShares) take(t *transfer, bytes int, giveUp <-chan struct{}) bool {
	own := all.count(t.conn.host, 1)
	if t.takeAtOnce(own.Allowance, bytes) {
		return true
	}
	all.waiters.Add(1)
	defer all.waiters.Add(-1)
	if !t.await(own.Allowance, bytes, giveUp) {
		all.count(t.conn.host, -1)
		return false
	}
	return true
}

func (all *hostShares) give(host string, bytes int) { all.count(host, -1).Give(bytes) }

func (all *hostShares) count(host string, transfers int) *hostShare {
	all.mu.Lock()
	defer all.mu.Unlock()
	own := all.of[host]
	if own == nil {
		own = &hostShare{Allowance: admission.NewAllowance(all.capacity)}
		all.of[host] = own
	}
	if own.transfers += transfers; own.transfers == 0 {
		delete(all.of, host)
	}
	return own
}

func (all *hostShares) waiting() int {
	if all == nil {
		return 0
	}
	return int(all.waiters.Load())
}
