package node

import (
	"context"
	"net"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/forward"
	"driftlog/internal/kafka"
	"driftlog/internal/lane"
)

// A gateway is the node as producers see it on --forward-listen: the only broker, and the leader of everything.
type gateway struct {
	*Node
	self      kafka.Broker
	forwarder *forward.Forwarder
}

func (n *Node) serveGateway(ctx context.Context) {
	if n.listeners.gateway == nil {
		return
	}
	g := gateway{Node: n, self: n.Self(), forwarder: forward.New(func(ctx context.Context, owner *format.Member) (net.Conn, error) {
		return n.cluster.Call(ctx, owner, cluster.Forward)
	})}
	g.self.Port = int32(n.listeners.gateway.Addr().(*net.TCPAddr).Port)
	server := kafka.NewServer(g, kafka.Config{
		MemoryBytes: n.config.memory().inFlight, Guard: n.guard, MaxConnections: n.config.maxConnections(), Logger: n.logger,
	})
	go server.Serve(n.listeners.gateway)
	n.await(ctx, func(v *cluster.View) bool {
		g.forwarder.Follow(v)
		return false
	})
	_ = server.Shutdown(ctx) // which has ended, so that nothing is waited for
}

func (n *Node) takeForwarded(ctx context.Context, _ format.NodeID, conn net.Conn) {
	forward.Serve(ctx, conn, n.Append)
}

func (g gateway) Self() kafka.Broker                     { return g.self }
func (g gateway) Brokers() []kafka.Broker                { return nil }
func (g gateway) Relays(format.Partition) []kafka.Broker { return nil }

func (g gateway) Leader(p format.Partition) (kafka.Broker, int32, bool) {
	_, leaderEpoch, ok := g.Node.Leader(p)
	return g.self, leaderEpoch, ok
}

func (g gateway) Append(appends []lane.Append) {
	view := g.cluster.View()
	for i := range appends {
		var owner *format.Member
		if place, known := view.Partition(appends[i].Partition); known {
			owner = view.Lane(place.Lane).Owner
		}
		if owner != nil && owner.ID == view.Self.ID {
			g.Node.Append(appends[i : i+1])
		} else {
			g.forwarder.Append(owner, &appends[i])
		}
	}
}
