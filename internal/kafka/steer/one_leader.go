package steer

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

var errNotWhole = compat.Refuse(compat.CodeRetry, "this node cannot take all of the request's partitions")

// oneLeader is a node of the client's usual map, so it suits the client's zone and has room. It is a member if the map has one,
// since an owner has other work. It changes only when the map or an owner does.
func (d *Direct) oneLeader(client compat.Client) wire.Broker {
	nodes := d.Cluster.Nodes()
	var mapped, owners []int32
	for _, crew := range nodes.Crews {
		mapped, owners = append(mapped, crew.For(client)...), append(owners, crew.Owner)
	}
	leader, highest := d.Cluster.Self(), uint64(0)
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

// keepWhole refuses all of a request's appends if this node might store some, and refuse those that it has to pass on.
// Otherwise a node that is to stop waits for the request's answer (drain.go).
func (c *directConn) keepWhole(p *ProduceRoute, appends []lane.Append) error {
	if len(appends) < 2 || !p.RepeatsWhole(appends) {
		return nil
	}
	p.await()
	if !p.Pause.drain.on.Load() && (c.Cluster.Forwards() || c.ownsAll(appends)) {
		return nil
	}
	for i := range appends {
		appends[i].Refusals.Add(appends[i].Partition)
	}
	return errNotWhole
}
