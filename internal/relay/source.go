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

// pollHold is how long an owner keeps a poll for which it has nothing new.
const pollHold = 100 * time.Millisecond

// A Log is where an owner's partitions are.
type Log interface {
	// Excerpt is [laneio.Lane.Excerpt] on the partition's lane, or else sets [lane.ErrNotOwner].
	Excerpt(r *lane.Read, atLeastOne bool) lane.Extent
}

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
	for roots := map[format.Partition]*format.Root{}; ; {
		conn.SetDeadline(time.Now().Add(feedSilence))
		wants, err := readPoll(polls)
		if err != nil {
			return
		}
		updates := s.await(ctx, wants, s.polled(relay, wants))
		roots = markNewRoots(wants, updates, roots)
		s.told(relay, wants, updates)
		if writeUpdates(answers, updates, cluster.Spoken(conn)) != nil {
			return
		}
	}
}

// polled returns, for each want, whether the relay is to have the partition's new batches.
func (s *Source) polled(relay format.NodeID, wants []want) (live []bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range wants {
		live = append(live, s.steering.polled(s.now(), relay, w))
	}
	return live
}

func (s *Source) told(relay format.NodeID, wants []want, updates []update) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range updates {
		s.steering.told(relay, wants[i], &updates[i])
		s.Count(updates[i].bytes)
	}
}

func (s *Source) await(ctx context.Context, wants []want, live []bool) []update {
	ctx, cancel := context.WithTimeout(ctx, pollHold)
	defer cancel()
	for {
		changed := s.changed.Next()
		updates, news := s.collect(wants, live)
		if news || ctx.Err() != nil {
			return updates
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Source) collect(wants []want, live []bool) (updates []update, news bool) {
	updates = make([]update, len(wants))
	total := 0
	for i, w := range wants {
		read := lane.Read{Partition: w.partition, LeaderEpoch: lane.AnyLeaderEpoch, Offset: noOffset, MaxBytes: maxAnswerBytes - total}
		if live[i] {
			read.Offset = w.next
		}
		extent := s.log.Excerpt(&read, total == 0)
		u := update{partition: w.partition, held: read.Err == nil, extent: extent, base: read.Offset, next: read.Offset}
		for _, batches := range read.Batches {
			u.next, _ = follow(u.next, batches)
		}
		u.batches, u.bytes, total = read.Batches, read.Bytes, total+read.Bytes
		if !u.held {
			u.base, u.next = 0, 0
		}
		updates[i], news = u, news || u.bytes > 0 || u.held && w.next == noOffset || !u.held && w.current
	}
	return updates, news
}

// markNewRoots takes and returns the roots that the relay has.
func markNewRoots(wants []want, updates []update, had map[format.Partition]*format.Root) map[format.Partition]*format.Root {
	has := make(map[format.Partition]*format.Root, len(updates))
	for i := range updates {
		u := &updates[i]
		has[u.partition] = u.extent.Root
		u.newRoot = u.extent.Root != nil && (u.extent.Root != had[u.partition] || wants[i].next == noOffset)
	}
	return has
}
