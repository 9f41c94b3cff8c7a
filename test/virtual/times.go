package virtual

import (
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
)

// A Stopwatch times a Load. It has a reader of its own, since the groups' members read nothing while they wait for a commit.
type Stopwatch struct {
	load *Load
	mu   sync.Mutex
	// read has the time at which each offset of each partition came.
	read [Partitions][]time.Duration
}

// Waits are the worst that clients have met in some span of time.
type Waits struct {
	// Ack is from an append to its ack, and Read from an ack until a live reader has the event.
	Ack, Read time.Duration
	// Rebalances counts the times that a member of a group was given partitions.
	Rebalances int
}

// StartStopwatch reads Topic from its start.
func (l *Load) StartStopwatch() *Stopwatch {
	s, client := &Stopwatch{load: l}, l.cluster.Client(fromTheStart(kgo.ConsumeTopics(Topic))...)
	l.readers.start(func() {
		for l.reading.Err() == nil {
			records := l.recordsOf("stopwatch", client.PollFetches(l.reading))
			s.mu.Lock()
			for _, r := range records {
				s.read[r.Partition] = append(s.read[r.Partition], time.Since(l.began)) // offsets are dense
			}
			s.mu.Unlock()
		}
	})
	return s
}

// Since covers what has been acknowledged or assigned since a moment. After [Load.AwaitProgress] that leaves no long wait out.
func (s *Stopwatch) Since(moment time.Time) (worst Waits) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.load.mu.Lock()
	defer s.load.mu.Unlock()
	for _, e := range s.load.entries {
		switch {
		case e.At < moment.Sub(s.load.began):
		case e.Kind == history.Assigned:
			worst.Rebalances++
		case e.Kind == history.Acked:
			read := time.Since(s.load.began)
			if times := s.read[e.Partition]; e.Offset < int64(len(times)) {
				read = times[e.Offset]
			}
			worst.Ack, worst.Read = max(worst.Ack, e.At-e.Asked), max(worst.Read, read-e.At)
		}
	}
	return worst
}
