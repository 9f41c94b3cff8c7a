package group

import "time"

// settlingTime is several times what finding a partition's first offset takes, and no more than one of Kafka's heartbeats.
const settlingTime = 3 * time.Second

// A slow store makes it longer. A member asks for its commits, and then about each partition. A node takes so many of
// those questions at once, and each lot waits for up to two trips to the store.
const (
	maxSettlingTime   = 30 * time.Second
	tripsBeforeAsking = 4
	questionsAtOnce   = 64
)

// A member is settling while it may be asking where its new partitions start. Some clients go on fetching a partition that
// is revoked before they have the answer. So under either protocol, such a member's heartbeats bring it no news that would
// make it give one up, until it has settled. See journal/librdkafka-deadlock.md.
//
// None of this is stored, so takeovers cannot add to the wait.
type settling struct {
	slow bool // its client is one of those
	// trips is how many times it may wait for the store.
	trips                         int
	gainedAt, settledAt, giveUpAt time.Duration
}

// gain leaves a member at least half of its rebalance timeout, however slow the store becomes.
func (s *settling) gain(now time.Duration, partitions int, rebalanceTimeout time.Duration) {
	if s.slow {
		s.trips = tripsBeforeAsking + 2*((partitions+questionsAtOnce-1)/questionsAtOnce)
		s.gainedAt, s.settledAt, s.giveUpAt = now, now+settlingTime, now+min(maxSettlingTime, rebalanceTimeout/2)
	}
}

// settlesIn goes by the slowest that it has seen the store since the gain.
func (s *settling) settlesIn(m *machine) time.Duration {
	if m.now < s.giveUpAt {
		s.settledAt = max(s.settledAt, min(s.gainedAt+time.Duration(s.trips)*m.storeLatency(), s.giveUpAt))
	}
	return max(s.settledAt-m.now, 0)
}
