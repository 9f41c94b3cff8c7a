package node

import (
	"context"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
	"driftlog/internal/serve/forward"
	"driftlog/internal/sleep"
)

func (n *Node) newForwarder() *forward.Forwarder {
	return forward.New(forward.Config{
		Routes: func() forward.Routes {
			return forward.ViewRoutes{View: n.cluster.View(), Lingering: n.lingering.Passes()}
		},
		Lanes: n.owned.Append, Activity: &n.activity, HangUpOn: n.hangUpOn,
		Members: func() int {
			view := n.cluster.View()
			return len(view.Lane(view.Self.Seat.Lane).Crew)
		},
		Dial: func(ctx context.Context, owner *format.Statement) (net.Conn, error) {
			if format.CrossesZones(n.self.Zone, owner.Zone) {
				return n.cluster.Mesh.CallCompressing(ctx, owner, forward.Service)
			}
			return n.cluster.Mesh.Call(ctx, owner, forward.Service)
		},
		Stranded: func(stranded bool) {
			n.stranded.Store(stranded)
			if n.cluster.Update(func(c *cluster.Core) { c.SetStranded(stranded) }); stranded {
				n.logger.Warn("cannot pass appends to this crew's owner, so clients are sent elsewhere; check the path to its peer port")
			}
		},
		Sent: func(_ *format.Statement, bytes int) { n.metrics.forwardedBytes.Add(float64(bytes)) },
	})
}

func (n *Node) isStrandedFrom(other *format.Statement) bool {
	owner := forward.ViewRoutes{View: n.cluster.View()}.Seat()
	return n.stranded.Load() && owner != nil && owner.ID == other.ID
}

func (n *Node) addAppendCounts(factory promauto.Factory) {
	counter := func(name, help string, count func(forward.Counts) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			if !n.serving.Load() { // its parts may not exist yet
				return 0
			}
			return float64(count(n.forwarder.Counts()))
		})
	}
	counter("driftlog_forwarded_appends_total", "Batches that this node has sent to owners.",
		func(c forward.Counts) int64 { return c.Forwarded })
	counter("driftlog_forwarded_group_requests_total", "Requests about groups and transactions that this node has sent to their shards' owners.",
		func(forward.Counts) int64 { return n.deputy.Passed() })
	counter("driftlog_held_appends_total", "Batches that had to wait at this node, for an owner or for a link to one.",
		func(c forward.Counts) int64 { return c.Held })
	counter("driftlog_resent_appends_total", "Idempotent batches that this node has sent again, so that their clients saw no error.",
		func(c forward.Counts) int64 { return c.Resent })
	counter("driftlog_unforwarded_appends_total", "Batches that this node has refused, because it could not get them to an owner or learn what became of them.",
		func(c forward.Counts) int64 { return c.Refused })
}

func (n *Node) forward(ctx context.Context) { n.forwarder.Run(ctx, &n.cluster.Changed) }

// sendProducersAway is for a node that is leaving. It goes on refusing appends for as long as they come, because a
// refusal makes a client ask where to go. One that finds its connection closed dials again, and backs off.
func (n *Node) sendProducersAway(ctx context.Context, server *api.Server) {
	if v := n.cluster.View(); v.Able == 0 || !n.activity.Recent(n.now()) {
		return
	}
	count := func() int64 { return n.forwarder.Counts().Refused + server.RefusedEarly() }
	for refused := int64(-1); refused != count() && ctx.Err() == nil; {
		refused = count()
		sleep.For(ctx, n.budget.PutTarget()) // a producer may wait for an ack before it sends more
	}
}
