package kafka

import (
	"cmp"
	"hash/crc64"
	"slices"
	"strconv"

	"driftlog/internal/format"
)

// A hint lists brokers' addresses (KIP-951). If it gives a silent broker a living node's address, franz-go and librdkafka
// drop their connections to the silent one, and send all that was waiting there to its stand-in, which serves it as any
// node would. Their next Metadata has the true addresses again.

// absentIDs are the brokers that had departed by the last nudge for a silence.
func (s *Server) absentIDs() []int32 {
	if absent := s.absent.Load(); absent != nil && s.hasCrews() {
		return *absent
	}
	return nil
}

func (s *Server) hasCrews() bool {
	return s.config.WriteVersion == nil || s.config.WriteVersion().Has(format.Crews)
}

func hasID(brokers []Broker, id int32) bool {
	return slices.ContainsFunc(brokers, func(b Broker) bool { return b.ID == id })
}

// standIn adds those of some brokers that are still absent, each at the address of the client's stand-in for it. All
// nodes choose the same one. It adds the living too, since the client may have one of them at an earlier stand-in.
func (h *hintedBrokers) standIn(routes clientMap, absent []int32) {
	living := routes.routes.Brokers()
	absent = slices.DeleteFunc(slices.Clone(absent), func(id int32) bool { return hasID(living, id) || hasID(*h, id) })
	// A node that misses most of the others may be the one that is cut off, and must not draw all clients to itself.
	if len(absent) == 0 || len(absent) > len(living) {
		return
	}
	for _, id := range absent {
		rank := func(b Broker) uint64 {
			return crc64.Update(routes.client.Key+uint64(id), clientHash, strconv.AppendInt(nil, int64(b.ID), 10))
		}
		standIn := slices.MaxFunc(living, func(a, b Broker) int { return cmp.Compare(rank(a), rank(b)) })
		standIn.ID = id
		*h = append(*h, standIn)
	}
	for _, b := range living {
		if !hasID(*h, b.ID) {
			*h = append(*h, b)
		}
	}
}

// answersFor reports whether a client may have been given this node's address for a broker.
func (s *Server) answersFor(id int32) bool {
	recent := s.recentBrokers.Load()
	lately := slices.Contains(s.absentIDs(), id) || recent != nil && hasID(*recent, id) && s.hasCrews()
	return id == s.backend.Self().ID || lately && !hasID(s.backend.Brokers(), id)
}
