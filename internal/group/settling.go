package group

import "time"

// settlingTime is several times what finding a partition's first offset takes, and no more than one of Kafka's heartbeats.
const settlingTime = 3 * time.Second

// A member is settling while it may be asking where its new partitions start. Some clients go on fetching a partition that
// is revoked before they have the answer. So under either protocol, such a member's heartbeats bring it no news that would
// make it give one up, until it has settled. See journal/librdkafka-deadlock.md.
//
// None of this is stored, so takeovers cannot add to the wait.
type settling struct {
	slow      bool // its client is one of those
	settledAt time.Duration
}

func (s *settling) gain(now time.Duration) {
	if s.slow {
		s.settledAt = now + settlingTime
	}
}

func (s *settling) settlesIn(now time.Duration) time.Duration { return max(s.settledAt-now, 0) }
