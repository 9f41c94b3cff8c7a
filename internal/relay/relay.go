// Package relay lets other nodes serve a partition's readers.
//
// An owner appoints a relay for a partition when that pays (plan.go), and says so in its statement
// to the cluster. The relay then polls it for what is committed (copies.go, supply.go), and the owner
// steers readers there with Kafka's preferred read replica (steer.go). Those four files are pure, and the
// simulator runs them. [Relay] and [Source] are their shells.
//
// A relay has only bytes that an owner has committed, and those never change, so it cannot give a
// wrong event. All that it can be is late. So it serves a partition only while it knows that it had
// everything a moment ago, and otherwise sends its readers back. It judges no offset to be out of
// range, and answers no question about the latest.
package relay

import (
	"context"
	"net"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// Config is what a Relay needs from its node.
type Config struct {
	MemoryBytes int64
	// Dial connects to an owner's [Source].
	Dial func(ctx context.Context, owner *format.Member) (net.Conn, error)
	// Changed is raised when a read may give something else than it did.
	Changed *lane.Signal
}

// A Relay is the shell around a node's [Copies].
type Relay struct {
	config Config
	began  time.Time

	mu     sync.RWMutex
	copies *Copies
	stops  map[*Feed]context.CancelFunc
}

func New(config Config) *Relay {
	return &Relay{config: config, began: time.Now(), copies: NewCopies(config.MemoryBytes), stops: map[*Feed]context.CancelFunc{}}
}

func (r *Relay) now() time.Duration { return time.Since(r.began) }

// Follow is [Copies.Follow]. Feeds end with the context.
func (r *Relay) Follow(ctx context.Context, view *cluster.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	started, dropped := r.copies.Follow(view)
	for f, stop := range r.stops {
		if f.Ended() {
			stop()
			delete(r.stops, f)
		}
	}
	for _, f := range started {
		r.startFeed(ctx, f)
	}
	if dropped {
		r.config.Changed.Raise()
	}
}

// Read is [Copies.Read].
func (r *Relay) Read(read *lane.Read, maxBytes int, atLeastOne bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	r.copies.Read(r.now(), read, maxBytes, atLeastOne)
}

// Sent is [Copies.Sent].
func (r *Relay) Sent(read *lane.Read) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.copies.Sent(read)
}

// SteeredFrom is [Copies.SteeredFrom].
func (r *Relay) SteeredFrom(p format.Partition, leaderEpoch int32) (broker int32, ok bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.copies.SteeredFrom(p, leaderEpoch)
}

// Lifeline is [Copies.Lifeline].
func (r *Relay) Lifeline(view *cluster.View, p format.Partition) (holds, ownerSilent bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.copies.Lifeline(r.now(), view, p)
}

// Copies is [Copies.Len].
func (r *Relay) Copies() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.copies.Len()
}
