package lane

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
)

// A producer without idempotence may have many batches of a partition in flight on one connection. If one is refused and the next is
// stored, the log has a hole, and the retry lands behind it. So a refusal also stops what is behind it, wherever that has got to:
// at the client's node by its [Refusals], and on the way to the owner by [Append.Follows].

// Refusals are the partitions on which one connection has been refused a batch that it may send again. They are safe for
// concurrent use. A nil one has none, and keeps none.
type Refusals struct {
	any        atomic.Bool
	mu         sync.Mutex
	partitions map[format.Partition]bool
}

// Add bars the partition.
func (r *Refusals) Add(p format.Partition) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.partitions == nil {
		r.partitions = map[format.Partition]bool{}
	}
	r.partitions[p] = true
	r.any.Store(true)
}

// Remove is for when nothing can be behind the refused batch.
func (r *Refusals) Remove(p format.Partition) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.partitions, p)
	r.any.Store(len(r.partitions) > 0)
}

// Any reports whether some partition is barred.
func (r *Refusals) Any() bool { return r.any.Load() }

// Has reports whether the connection's batches for the partition are to be refused.
func (r *Refusals) Has(p format.Partition) bool {
	if r == nil || !r.any.Load() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.partitions[p]
}

// A pipeline is one connection's batches for one partition.
type pipeline struct {
	partition  format.Partition
	node       format.NodeID
	client     uint64
	connection time.Duration
}

func pipelineOf(a *Append) pipeline {
	return pipeline{a.Partition, a.Sender.Node, a.Sender.Client, a.Sender.Connection}
}

// maxBroken is how many pipelines an owner remembers at least. Each matters only until its node has heard of the refusal.
const maxBroken = 1 << 14

// broken has the error that each pipeline was last refused with. It forgets its older half when the recent one is full.
type broken struct{ recent, older map[pipeline]error }

// turnAway refuses a batch that its client or its node may send again.
func (o *Owner) turnAway(a *Append, err error) {
	if b := &o.broken; a.Sender.Client != 0 {
		if b.recent == nil || len(b.recent) == maxBroken {
			b.older, b.recent = b.recent, map[pipeline]error{}
		}
		b.recent[pipelineOf(a)] = err
	}
	o.Answer(a.outcome(err))
}

// behindRefusal returns the error of a batch that this one follows, if that was refused.
func (b *broken) behindRefusal(a *Append) error {
	if len(b.recent) == 0 {
		return nil
	}
	key := pipelineOf(a)
	err := b.recent[key]
	if err == nil {
		err = b.older[key]
	}
	if a.Follows {
		return err
	}
	// This one begins afresh. But a batch that was held for stragglers may be older than one that was refused for its route.
	if !errors.Is(err, ErrOldRoute) {
		delete(b.recent, key)
		delete(b.older, key)
	}
	return nil
}
