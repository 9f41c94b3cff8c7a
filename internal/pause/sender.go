package pause

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// The network may hold a request for minutes, while its client gives up and makes the change again by another connection.
// A request is no older than its connection, and nothing else bounds its age. So a change is in doubt if another connection has
// made one to the same thing since this one was opened. Its node then resets the connection, and a live client opens another.

// A Sender is the connection of one request.
type Sender struct {
	// Connection is not zero, and OpenedAt is before the request was sent.
	Connection uint64
	OpenedAt   time.Time

	doubted atomic.Bool
}

// Doubt says that the request has been refused, whole or in part, for the age of its connection.
func (s *Sender) Doubt() { s.doubted.Store(true) }

// Doubted is false of nil.
func (s *Sender) Doubted() bool { return s != nil && s.doubted.Load() }

type senderKey struct{}

// SentBy returns a context for a request's work.
func SentBy(ctx context.Context, s *Sender) context.Context {
	return context.WithValue(ctx, senderKey{}, s)
}

// SenderOf is nil for work that no client's connection has asked for.
func SenderOf(ctx context.Context) *Sender {
	s, _ := ctx.Value(senderKey{}).(*Sender)
	return s
}

// maxChanges bounds each of two generations, to about 500 kB.
const maxChanges = 8192

// Changes remembers when some things were last changed, and by which connection. It forgets the oldest. The zero value is empty.
type Changes[Thing comparable] struct {
	mu           sync.Mutex
	newer, older map[Thing]change
}

type change struct {
	at time.Time
	by uint64
}

// Note takes a nil sender if that is not known.
func (c *Changes[Thing]) Note(thing Thing, by *Sender, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) == maxChanges {
		c.newer, c.older = map[Thing]change{}, c.newer
	}
	last := change{at: at}
	if by != nil {
		last.by = by.Connection
	}
	c.newer[thing] = last
}

// Overtook reports whether another connection has changed the thing since the sender's was opened, and if so doubts the sender. That may be nil.
func (c *Changes[Thing]) Overtook(thing Thing, s *Sender) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, known := c.newer[thing]
	if !known {
		last = c.older[thing]
	}
	if s == nil || last.by == s.Connection || !last.at.After(s.OpenedAt) {
		return false
	}
	s.Doubt()
	return true
}
