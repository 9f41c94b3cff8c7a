package node

import (
	"context"
	"net"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/kafka"
	"driftlog/internal/lane"
	"driftlog/internal/relay"
)

func (n *Node) assembleRelay() {
	changed := &n.lanes.Tail.Changed
	n.source = relay.NewSource(n, changed, relay.NewSteering(n.config.RelayAboveBytes))
	n.relay = relay.New(relay.Config{
		MemoryBytes: n.config.memory().relayed, Changed: changed,
		Dial: func(ctx context.Context, owner *format.Member) (net.Conn, error) {
			return n.cluster.Call(ctx, owner, cluster.Feed)
		},
	})
}

// followAppointments makes this node a relay for whatever owners appoint it to.
func (n *Node) followAppointments(ctx context.Context) {
	n.watch(ctx, func(v *cluster.View) { n.relay.Follow(ctx, v) })
}

// appointRelays decides who serves the readers of this node's partitions, and tells the cluster.
func (n *Node) appointRelays(ctx context.Context) {
	for ctx.Err() == nil {
		picture := n.relayPicture(n.cluster.View())
		reading := n.source.Roll(picture)
		n.cluster.Update(func(c *cluster.Core) { c.SetReading(reading) })

		// Lifelines do not wait for the next roll.
		interval, cancel := context.WithTimeout(ctx, relay.RollInterval)
		n.await(interval, func(v *cluster.View) bool {
			return v.OwnsAll(n.self.Broker) && len(n.relayPicture(v).Others) > len(picture.Others)
		})
		cancel()
	}
}

func (n *Node) relayPicture(view *cluster.View) relay.Picture {
	picture := relay.Picture{Self: view.Self, OwnsAll: view.OwnsAll(n.self.Broker)}
	picture.Holds = func(p format.Partition) bool { return n.laneOf(p) != nil }
	for _, m := range view.Members {
		if m.ID != n.self.ID && m.Condition == format.Ready {
			picture.Others = append(picture.Others, m)
		}
	}
	return picture
}

// Excerpt implements [relay.Log].
func (n *Node) Excerpt(r *lane.Read, atLeastOne bool) lane.Extent {
	if l := n.laneOf(r.Partition); l != nil {
		return l.Excerpt(r, atLeastOne)
	}
	r.Err = lane.ErrNotOwner
	return lane.Extent{}
}

func (n *Node) Relays(p format.Partition) (brokers []kafka.Broker) {
	for _, m := range n.cluster.View().Relays(p) {
		brokers = append(brokers, broker(m))
	}
	return brokers
}

func (n *Node) Steer(zone string, read *lane.Read) (relay int32, steered bool) {
	if relay, steered = n.source.Steer(zone, read); steered {
		n.metrics.steered.Inc()
	}
	return relay, steered
}

// SteeredFrom says nothing once a later leader epoch is known. The client then has a new leader to go to.
func (n *Node) SteeredFrom(read *lane.Read) (owner int32, ok bool) {
	place, _ := n.cluster.View().Partition(read.Partition)
	if read.LeaderEpoch != lane.AnyLeaderEpoch && read.LeaderEpoch != place.LeaderEpoch {
		return 0, false
	}
	if owner, ok = n.relay.SteeredFrom(read.Partition, place.LeaderEpoch); !ok {
		owner, ok = n.ownerOfStray(read)
	}
	if ok {
		n.metrics.sentBack.Inc()
	}
	return owner, ok
}

func (n *Node) Lifeline(p format.Partition) (holds, ownerSilent bool) {
	return n.relay.Lifeline(n.cluster.View(), p)
}

// ownerOfStray is for a reader that knows the leader epoch, and so the owner, and yet asks here.
// librdkafka can take a former owner for its preferred replica, and no error makes it leave.
func (n *Node) ownerOfStray(read *lane.Read) (id int32, ok bool) {
	owner, leaderEpoch, known := n.Leader(read.Partition)
	return owner.ID, known && leaderEpoch == read.LeaderEpoch && owner.ID != n.self.Broker
}

func (n *Node) Sent(reader kafka.Reader, reads []lane.Read) {
	var own, relayed int
	relaying := n.relay.Copies() > 0
	for i := range reads {
		switch read := &reads[i]; {
		case read.Err != nil:
		case relaying && n.relay.Sent(read):
			relayed += read.Bytes
		default:
			if own += read.Bytes; reader.Steerable {
				n.source.Sent(reader.Zone, read)
			}
		}
	}
	if reader.NeedsLifeline && n.cluster.View().OwnsAll(n.self.Broker) {
		n.source.NeedsLifeline(reader.Zone, reads)
	}
	n.source.Count(own + relayed)
	n.metrics.sentAsOwner.Add(float64(own))
	n.metrics.sentAsRelay.Add(float64(relayed))
}
