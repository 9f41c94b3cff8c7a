package compat

import (
	"sync/atomic"
	"time"
)

// NeedsWaking is true of librdkafka. After AddOffsetsToTxn it may wait for a group's coordinator that it has dropped, and is then a sleeper.
// It looks for another only when one of its connections opens or closes, and does not repeat a search that is lost.
func (c *Conn) NeedsWaking() bool { return c.Gets(WakeOffsets) }

const (
	// OffsetsPatience is longer than librdkafka's least time between two such searches, which is a second.
	OffsetsPatience = 2 * time.Second
	// SilencePatience is for a new connection. A consumer's to its coordinator is silent until its next heartbeat, for 3 s at most.
	SilencePatience = 4 * time.Second
	// WakingTime is for how long a node remembers a sleeper. By then one that is alive has connected again, and been silent, after its longest backoff.
	WakingTime = 3*SilencePatience + time.Second
)

// Sleepers are the clients that may be asleep, as one node knows them. Each is a bit, chosen by its hash. A new connection does not
// say which producer's it is, so other clients' may be closed too. That does no harm to one that is idle. The zero value has none.
type Sleepers struct {
	// stated and woken have, for each bit, until when the node tells the others of it, and acts on it.
	stated, woken [64]atomic.Int64
	heardAt       instant
}

func sleeperBit(client Client) uint64 { return client.Key % 64 }

// Note is for a client of which this node has a sign of its own.
func (s *Sleepers) Note(client Client, now instant) {
	s.stated[sleeperBit(client)].Store(int64(now + SilencePatience))
	s.woken[sleeperBit(client)].Store(int64(now + WakingTime))
}

// Stated are the bits for the node's statement. It does not pass on what it has only heard, which would then never end.
func (s *Sleepers) Stated(now instant) (bits uint64) {
	for bit := range s.stated {
		if now < instant(s.stated[bit].Load()) {
			bits |= 1 << bit
		}
	}
	return bits
}

// Hear takes what all nodes state, often and from one goroutine. That is remembered, since the node that states it may be the next to die.
// A node that has stood still may have missed any sleeper.
func (s *Sleepers) Hear(bits uint64, now instant) {
	missed := s.heardAt != 0 && now-s.heardAt > SilencePatience
	s.heardAt = now
	for bit := range s.woken {
		if missed || bits&(1<<bit) != 0 {
			s.woken[bit].Store(int64(now + WakingTime))
		}
	}
}

// Has reports whether a client's unused connections are to be closed.
func (s *Sleepers) Has(client Client, now instant) bool {
	return now < instant(s.woken[sleeperBit(client)].Load())
}
