package laneio

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
)

// An event that is stored just as a node freezes is acknowledged only once its client has timed out there, and has sent it again.
// It must still be readable then. So after a node fails, topics with a short retention keep their events for longer.
// See journal/bugs/expired-before-its-ack.md.

const (
	// retriedWithin is how long a stock client takes over that, as a rule.
	retriedWithin = 65 * time.Second
	// mostOverdue is what the wait for a pack and the grace may add up to, so that retention still takes effect within a minute.
	mostOverdue = 35 * time.Second
	mostGrace   = mostOverdue - expiryInterval
)

// graceOf is what a failure adds to a retention.
func graceOf(r archive.Retention) time.Duration {
	if r.Millis < 0 || r.Millis >= retriedWithin.Milliseconds() {
		return 0
	}
	return min(retriedWithin-time.Duration(r.Millis)*time.Millisecond, mostGrace)
}

// gracedTopics are the topics as a lane's chores see them.
type gracedTopics struct {
	chores.Topics
	failedWithin func(time.Duration) bool
}

func (t gracedTopics) Retention(id format.TopicID) archive.Retention {
	r := t.Topics.Retention(id)
	if grace := graceOf(r); grace > 0 && t.failedWithin != nil && t.failedWithin(retriedWithin) {
		r.Millis += grace.Milliseconds()
	}
	return r
}

// unpackedAge is how long the lane's events may wait for their pack. They expire by its stamp, so the wait must leave time for a grace.
func (l *Lane) unpackedAge() time.Duration {
	var partitions []format.Partition
	l.Inspect(func(s *fold.State) { partitions = s.Partitions() })
	age := maxUnpackedAge
	for i, p := range partitions {
		if i == 0 || partitions[i-1].Topic != p.Topic {
			age = min(age, mostOverdue-graceOf(l.config.Topics.Retention(p.Topic)))
		}
	}
	return age
}

// packSpan is the most by which a pack's stamp may be later than its events' appends. That too must leave time for a grace.
func (l *Lane) packSpan() time.Duration { return l.unpackedAge() + 2*expiryInterval }
