package api

import (
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

// KafkaJS keeps the outcome of a send by broker, and not by partition. When one of several leaders fails, it sends again only to
// those that have not answered: events that now belong to another are dropped, and the send succeeds. When one batch of a request
// is refused, it sends all of them again. So it is told of one leader for everything, and that takes all of a request or none.

var errNotWhole = refusal{codeRetry, "this node cannot take all of the request's partitions"}

// needsOneLeader is true of KafkaJS's consumers too, since nothing tells them from its producers before they have Metadata.
func (c *call) needsOneLeader() bool {
	return c.conn.server.namesOneLeader() && c.looksLikeKafkaJS()
}

// namesOneLeader comes later than serving as one: a node that has just started, and has met no old one, may name this one already.
func (s *Server) namesOneLeader() bool {
	return s.hasCrews() || s.awaitsOnlyTheRaise() && (s.config.LatelyMixed == nil || !s.config.LatelyMixed())
}

func (c *call) looksLikeKafkaJS() bool {
	return compat.MayBeKafkaJS(c.api.key, c.version, c.conn.greetingVersion())
}

// greetingVersion is that of its ApiVersions, or -1.
func (c *conn) greetingVersion() int16 { return int16(c.greeting.Load()) - 1 }

// awaitsOnlyTheRaise reports whether there are no crews, and yet any node could serve any partition.
func (s *Server) awaitsOnlyTheRaise() bool {
	return !s.hasCrews() && s.config.AllUpgraded != nil && s.config.AllUpgraded()
}

// anywhere reports whether this node is to serve a request for other nodes' partitions, though there are no crews. That is for any client
// that may have been told of one leader, whatever the versions of its other requests. The rest go on being sent to the owners.
func (c *call) anywhere() bool {
	return !c.flexible() && compat.MayGreetLikeKafkaJS(c.conn.greetingVersion()) && c.conn.server.awaitsOnlyTheRaise()
}

// isSentToOwners is true of a producer without idempotence that has the versions of Kafka 2.1 or later, and not KafkaJS's blanks. Such a
// client asks for another version of Metadata than KafkaJS does. A batch of its that was passed on might be stored behind a later one.
func (p *produce) isSentToOwners() bool {
	if p.version < produceZstdVersion || len(p.partitions) == 0 || p.conn.hasOneLeader.Load() {
		return false
	}
	b := batch.First(p.partitions[0].records)
	return b != nil && !b.Idempotent() && b.ProducerEpoch() == -1
}

// passesOn reports whether this node takes the request's batches for lanes that it does not own.
func (p *produce) passesOn() bool {
	routes := p.conn.server.backend
	return routes.Forwards() || p.anywhere && routes.Fit()
}

// oneLeader is a node of the client's usual map, so it suits the client's zone and has room. It is a member if the map has one,
// since an owner has other work. It changes only when the map or an owner does.
func (c *call) oneLeader() Broker {
	routes, client := c.conn.server.backend, clientOf(c.conn.Host(), c.clientID)
	nodes := routes.Nodes()
	var mapped, owners []int32
	for _, crew := range nodes.Crews {
		mapped, owners = append(mapped, crew.For(client)...), append(owners, crew.Owner)
	}
	leader, highest := routes.Self(), uint64(0)
	for _, b := range nodes.Brokers {
		rank := format.Mix(client.Key, b.ID)>>4 | 1
		if !slices.Contains(nodes.Silent, b.ID) {
			rank |= 1 << 63
		}
		if client.Zone != "" && b.Zone == client.Zone {
			rank |= 1 << 62
		}
		if slices.Contains(mapped, b.ID) {
			rank |= 1 << 61
		}
		if !slices.Contains(owners, b.ID) {
			rank |= 1 << 60
		}
		if rank > highest {
			leader, highest = b, rank
		}
	}
	return leader
}

// repeatsWhole reports whether the client may be KafkaJS, and will send again what is refused. Its batches show more than its
// versions do: Java and franz-go leave the leader epoch at -1, and Sarama without idempotence is known by its traits.
func (p *produce) repeatsWhole() bool {
	if p.acks == 0 || !p.call.looksLikeKafkaJS() || p.conn.origin.gets.Has(compat.NumberedByTime) {
		return false
	}
	if !p.conn.server.hasCrews() && p.isSentToOwners() {
		return false
	}
	return !slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.Batch.LeaderEpoch() == -1 })
}

// keepWhole takes back all of a request's appends if this node might store some, and refuse those that it has to pass on.
// Otherwise a node that is to stop waits for the request's answer (hush.go). That holds beside release 0.1 too: the client may
// have its one leader from before a rollback.
func (p *produce) keepWhole() {
	if len(p.appends) < 2 || !p.repeatsWhole() {
		return
	}
	s := p.conn.server
	p.awaited = true
	s.hush.begin()
	elsewhere := func(a lane.Append) bool { return !s.owns(a.Partition) }
	if !s.hush.on.Load() && (p.passesOn() || !slices.ContainsFunc(p.appends, elsewhere)) {
		return
	}
	for i := range p.partitions {
		if partition := &p.partitions[i]; partition.append != nil {
			partition.append.Refusals.Add(partition.append.Partition)
			partition.append, partition.refused = nil, errNotWhole
		}
	}
	clear(p.appends)
	p.appends = p.appends[:0]
}
