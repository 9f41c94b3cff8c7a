package api

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/timing"
)

// A fetchSession remembers a consumer's partitions, so that its requests and our replies need
// name only those that changed (KIP-227).
//
// Kafka keeps sessions in a shared cache. Ours belong to a connection, one at most, so they need
// no lock and no eviction, and nobody can use another's. Clients start a new session after they
// reconnect anyway, and must always be ready to hear that theirs is gone.
type fetchSession struct {
	id, nextEpoch int32
	partitions    []*fetchPartition // in the order of their turn to be read
	byKey         map[wire.TopicPartition]*fetchPartition
	charged       int // to its connection
	// byID is how it knows its topics. A reply in a version that wants the other way cannot name them.
	byID bool
}

// joinSession sets the partitions that a fetch reads. The session is nil if the client wants
// none or there is no memory for one; a code other than 0 refuses the whole fetch.
func (c *conn) joinSession(f *fetch) (session *fetchSession, incremental bool, code int16) {
	if f.SessionEpoch == wire.NewSessionEpoch || f.SessionEpoch == wire.NoSessionEpoch {
		return c.beginSession(f), false, 0
	}
	switch {
	case c.session == nil || c.session.id != f.SessionID:
		return nil, false, kerr.FetchSessionIDNotFound.Code
	case c.session.nextEpoch != f.SessionEpoch:
		return nil, false, kerr.InvalidFetchSessionEpoch.Code
	case c.session.byID != f.namesTopicsByID():
		return nil, false, kerr.FetchSessionTopicIDError.Code
	case !c.updateSession(f):
		return nil, false, kerr.FetchSessionIDNotFound.Code
	}
	return c.session, true, 0
}

func (f *fetch) namesTopicsByID() bool { return f.call.version >= wire.FetchTopicIDVersion }

func (c *conn) beginSession(f *fetch) *fetchSession {
	if f.SessionEpoch == wire.NewSessionEpoch || f.SessionID == c.session.idOrNone() {
		c.endSession()
	}
	if f.SessionEpoch == wire.NewSessionEpoch && len(f.wanted) > 0 {
		c.session = &fetchSession{id: 1 + rand.Int32N(math.MaxInt32), byKey: make(map[wire.TopicPartition]*fetchPartition), byID: f.namesTopicsByID()}
		if c.updateSession(f) {
			return c.session
		}
	}
	f.partitions = make([]*fetchPartition, len(f.wanted))
	for i := range f.wanted {
		f.partitions[i] = &f.wanted[i]
	}
	return nil
}

// updateSession applies a request. It ends the session, and reports false, if that outgrows the memory.
func (c *conn) updateSession(f *fetch) bool {
	s := c.session
	for i := range f.wanted {
		wanted := &f.wanted[i]
		if known := s.byKey[wanted.TopicPartition]; known != nil {
			known.FetchPosition = wanted.FetchPosition
			continue
		}
		if !c.TryKeep(sessionBytes(wanted.TopicPartition)) {
			c.endSession()
			return false
		}
		added := &fetchPartition{TopicPartition: wanted.TopicPartition, FetchPosition: wanted.FetchPosition, told: noOffsets}
		s.byKey[added.TopicPartition], s.partitions = added, append(s.partitions, added)
		s.charged += sessionBytes(added.TopicPartition)
	}
	for _, key := range f.Forgotten {
		if s.byKey[key] != nil {
			delete(s.byKey, key)
			c.Forget(sessionBytes(key))
			s.charged -= sessionBytes(key)
		}
	}
	if len(s.byKey) < len(s.partitions) {
		s.partitions = slices.DeleteFunc(s.partitions, func(p *fetchPartition) bool { return s.byKey[p.TopicPartition] == nil })
		s.shrink()
	}
	s.nextEpoch = s.nextEpoch%math.MaxInt32 + 1
	f.partitions = s.partitions
	return true
}

// shrink frees the room of partitions that are no longer charged for. A map never gives any back.
func (s *fetchSession) shrink() {
	if worthPooling(s.partitions) {
		return
	}
	s.partitions, s.byKey = append([]*fetchPartition(nil), s.partitions...), make(map[wire.TopicPartition]*fetchPartition, len(s.partitions))
	for _, p := range s.partitions {
		s.byKey[p.TopicPartition] = p
	}
}

func sessionBytes(k wire.TopicPartition) int { return fetchPartitionBytes + len(k.Topic.Name) }

func (c *conn) endSession() {
	if c.session != nil {
		c.Forget(c.session.charged)
		c.session = nil
	}
}

func (s *fetchSession) idOrNone() int32 {
	if s == nil {
		return wire.NoSessionID
	}
	return s.id
}

// tell returns the partitions that the reply must name, and notes that the client has heard.
// Those that had batches go to the back. So one that got none is in the end the first with anything
// to give, and only that one's first batch is sure to pass the reply's limits (KIP-74).
func (s *fetchSession) tell(incremental bool) []*fetchPartition {
	var told []*fetchPartition
	if !incremental { // or else they are few
		told = make([]*fetchPartition, 0, len(s.partitions))
	}
	waiting := s.partitions[:0]
	for _, p := range s.partitions {
		now, batches := p.outcome()
		if !incremental || p.code != 0 || p.preferred.taken || len(batches) > 0 || now != p.told {
			told = append(told, p)
		}
		if p.told = now; len(batches) == 0 {
			waiting = append(waiting, p)
		}
	}
	s.partitions = waiting
	for _, p := range told {
		if _, batches := p.outcome(); len(batches) > 0 {
			s.partitions = append(s.partitions, p)
		}
	}
	return told
}

// refuseWhole returns the code for a fetch whose whole session is to be refused, or 0. It waits first, to set the pace of the client's retries.
func (f *fetch) refuseWhole() int16 {
	c := f.call.conn
	if !f.client.RefusesWhole(f.isInVain()) || c.session == nil || !f.namesTopicsByID() {
		return 0
	}
	f.dropBatches()
	c.Hold(context.Background(), func(held context.Context) {
		for began := f.server.now(); f.await(held, nil, began+timing.Brief-f.server.now()); {
		}
	})
	c.endSession()
	return kerr.FetchSessionTopicIDError.Code
}

// isInVain reports whether the reply would refuse some partitions, and have no events and nowhere to send the client.
func (f *fetch) isInVain() (refused bool) {
	for _, p := range f.partitions {
		leads := p.preferred.taken || p.hint.Known && p.hint.LeaderEpoch > p.LeaderEpoch
		if p.read == nil || p.read.Bytes > 0 || leads || p.code != 0 && p.code != compat.CodeRetry {
			return false
		}
		refused = refused || p.code != 0
	}
	return refused
}
