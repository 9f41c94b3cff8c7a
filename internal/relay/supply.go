package relay

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// PollHold is how long an owner keeps a poll for which it has nothing new.
const PollHold = 100 * time.Millisecond

// A Log is where an owner's partitions are.
type Log interface {
	// Excerpt is [lane.Owner.Excerpt] on the partition's lane, or else sets [lane.ErrNotOwner].
	Excerpt(r *lane.Read, atLeastOne bool) lane.Extent
}

// A Supply is an owner's end of one [Feed]'s connection, as a pure state machine. Each poll goes to
// Polled, then to Collect until there is news or PollHold has passed, and then to Tell.
type Supply struct {
	Relay format.NodeID
	// wants are the last poll, and live says for each whether the relay is to have its new batches.
	wants Poll
	live  []bool
	// roots are those that the relay has.
	roots map[format.Partition]*format.Root
}

// Polled takes a poll, and tells the steering what the relay reports in it.
func (s *Supply) Polled(now time.Duration, steering *Steering, poll Poll) {
	s.wants, s.live = poll, s.live[:0]
	for _, w := range poll {
		s.live = append(s.live, steering.polled(now, s.Relay, w))
	}
}

// Collect makes an answer, and reports whether it is worth sending at once.
func (s *Supply) Collect(log Log) (updates Answer, news bool) {
	updates = make(Answer, len(s.wants))
	total := 0
	for i, w := range s.wants {
		read := lane.Read{Partition: w.partition, LeaderEpoch: lane.AnyLeaderEpoch, Offset: noOffset, MaxBytes: maxAnswerBytes - total}
		if s.live[i] {
			read.Offset = w.next
		}
		extent := log.Excerpt(&read, total == 0)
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

// Tell makes an answer ready to be sent, and tells the steering of it. It returns the size of its batches.
func (s *Supply) Tell(steering *Steering, updates Answer) (bytes int) {
	roots := make(map[format.Partition]*format.Root, len(updates))
	for i := range updates {
		u := &updates[i]
		roots[u.partition] = u.extent.Root
		u.newRoot = u.extent.Root != nil && (u.extent.Root != s.roots[u.partition] || s.wants[i].next == noOffset)
		steering.told(s.Relay, s.wants[i], u)
		bytes += u.bytes
	}
	s.roots = roots
	return bytes
}
