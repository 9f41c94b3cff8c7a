package relay

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// A Source is the owner's side: it answers relays' polls, and is the shell around a [Steering].
type Source struct {
	log     Log
	changed *lane.Signal
	began   time.Time
	// sentBytes is to readers and relays, since the last Roll.
	sentBytes atomic.Int64
	// busy and appointing keep the lock off the way of a fetch while there is nothing to decide.
	busy, appointing atomic.Bool

	mu       sync.Mutex
	steering *Steering
}

// NewSource takes the signal that is raised when the log has grown.
func NewSource(log Log, changed *lane.Signal, steering *Steering) *Source {
	return &Source{log: log, changed: changed, began: time.Now(), steering: steering}
}

func (s *Source) now() time.Duration { return time.Since(s.began) }

// Steer is [Steering.Steer].
func (s *Source) Steer(zone string, read *lane.Read) (broker int32, steered bool) {
	if !s.appointing.Load() {
		return 0, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.steering.Steer(s.now(), zone, read)
}

// Count adds to the node's traffic.
func (s *Source) Count(bytes int) { s.sentBytes.Add(int64(bytes)) }

// Sent is [Steering.Sent], if that could lead to anything.
func (s *Source) Sent(zone string, read *lane.Read) {
	if zone != "" || s.busy.Load() && (read.Bytes > 0 || read.Cold()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.steering.Sent(s.now(), zone, read)
	}
}

// NeedsLifeline is [Steering.NeedsLifeline].
func (s *Source) NeedsLifeline(zone string, reads []lane.Read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.steering.NeedsLifeline(s.now(), zone, reads)
}

// Roll is [Steering.Roll].
func (s *Source) Roll(picture Picture) format.Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	reading := s.steering.Roll(s.now(), s.sentBytes.Swap(0), picture)
	s.busy.Store(s.steering.isBusy())
	s.appointing.Store(len(reading.Relays) > 0)
	return reading
}

// Serve answers one relay's polls until its connection breaks.
func (s *Source) Serve(ctx context.Context, relay format.NodeID, conn net.Conn) {
	polls, answers := bufio.NewReader(conn), bufio.NewWriterSize(conn, bufferBytes)
	for supply := (&Supply{Relay: relay}); ; {
		conn.SetDeadline(time.Now().Add(feedSilence))
		poll, err := ReadPoll(polls)
		if err != nil {
			return
		}
		s.mu.Lock()
		supply.Polled(s.now(), s.steering, poll)
		s.mu.Unlock()
		updates := s.await(ctx, supply)
		s.mu.Lock()
		s.Count(supply.Tell(s.steering, updates))
		s.mu.Unlock()
		if WriteAnswer(answers, updates, cluster.Spoken(conn)) != nil {
			return
		}
	}
}

func (s *Source) await(ctx context.Context, supply *Supply) Answer {
	ctx, cancel := context.WithTimeout(ctx, PollHold)
	defer cancel()
	for {
		changed := s.changed.Next()
		updates, news := supply.Collect(s.log)
		if news || ctx.Err() != nil {
			return updates
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
