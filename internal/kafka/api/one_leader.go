package api

import (
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// KafkaJS keeps the outcome of a send by broker, and not by partition. When one of several leaders fails, it sends again only to
// those that have not answered: events that now belong to another are dropped, and the send succeeds. When one batch of a request
// is refused, it sends all of them again. So it is told of one leader for everything, and that takes all of a request or none.

var errNotWhole = Refuse(CodeRetry, "this node cannot take all of the request's partitions")

// needsOneLeader is true of KafkaJS's consumers too, since nothing tells them from its producers before they have Metadata.
func (c *call) needsOneLeader() bool { return c.looksLikeKafkaJS() }

func (c *call) looksLikeKafkaJS() bool {
	return compat.MayBeKafkaJS(c.api.key, c.version, c.conn.greetingVersion())
}

// greetingVersion is that of its ApiVersions, or -1.
func (c *conn) greetingVersion() int16 { return int16(c.greeting.Load()) - 1 }

// oneLeader is a node of the client's usual map, so it suits the client's zone and has room. It is a member if the map has one,
// since an owner has other work. It changes only when the map or an owner does.
func (c *call) oneLeader() wire.Broker {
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
	if p.Acks == 0 || !p.call.looksLikeKafkaJS() || p.conn.origin.gets.Has(compat.NumberedByTime) {
		return false
	}
	return !slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.Batch.LeaderEpoch() == -1 })
}

// keepWhole takes back all of a request's appends if this node might store some, and refuse those that it has to pass on.
// Otherwise a node that is to stop waits for the request's answer (hush.go).
func (p *produce) keepWhole() {
	if len(p.appends) < 2 || !p.repeatsWhole() {
		return
	}
	s := p.conn.server
	p.awaited = true
	s.hush.begin()
	elsewhere := func(a lane.Append) bool { return !s.owns(a.Partition) }
	if !s.hush.on.Load() && (s.backend.Forwards() || !slices.ContainsFunc(p.appends, elsewhere)) {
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
