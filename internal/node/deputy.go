package node

import (
	"context"
	"net"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/serve/forward"
)

// deputyService is requests for shards, from a node that does not own them.
const deputyService mesh.Service = "driftlog-deputy"

// assembleTenants joins the coordinators to the other nodes' shards.
func (n *Node) assembleTenants() {
	n.deputy = deputy.NewRouter(deputy.Config{
		Self:         n.self.ID,
		Serves:       func() bool { return forward.ViewRoutes{View: n.cluster.View()}.Forwards() },
		CutOff:       n.isStrandedFrom,
		Stopping:     n.leavesToOthers,
		Open:         n.shards.IsOpen,
		Owner:        func(shard format.Shard) *format.Statement { return n.cluster.View().ShardOwner(shard) },
		CatalogSlots: func() int64 { return n.catalog.Snapshot().Slots() },
		Dial: func(ctx context.Context, owner *format.Statement) (net.Conn, error) {
			return n.cluster.Mesh.Call(ctx, owner, deputyService)
		},
		Tenant: n.takeForShard,
		Memory: n.chargeRequest,
	})
	n.courier = n.newCourier()
	n.groups = group.NewCoordinator(n.shards, group.Config{
		Topics: &n.topics, Behind: n.metadata.BehindItsLanes, StoreLatency: n.storeLatency, Hurry: n.budget.Hurry, Deputy: n.deputy, Lists: n.newLister(groupListingLife).pick, Send: n.courier.Send,
		WriteVersion: n.metadata.WriteVersion,
	})
	n.transactions = n.newTransactions()
}

func (n *Node) storeLatency() time.Duration {
	health := n.store.Health()
	return max(health.Latency, health.LatestLatency, health.Silence)
}

// takeForShard is a [deputy.Tenant].
func (n *Node) takeForShard(shard format.Shard, origin *deputy.Origin, body []byte) deputy.Taken {
	if transaction.Owns(body) {
		return n.transactions.Take(shard, origin, body)
	}
	return n.groups.Take(shard, origin, body)
}

// takePassed is takeForShard for what another node has passed on.
func (n *Node) takePassed(shard format.Shard, origin *deputy.Origin, body []byte) deputy.Taken {
	if group.Commits(body) {
		n.visits.NotePassedCommit()
	}
	return n.takeForShard(shard, origin, body)
}

func (n *Node) passRequests(ctx context.Context) { n.deputy.Run(ctx, &n.cluster.Changed) }

func (n *Node) deputyServer() *deputy.Server {
	return &deputy.Server{Tenant: n.takePassed, Memory: n.chargeRequest, Pauses: n.pauses, Vouched: func(principal, host string) *auth.Session {
		if n.metadata.Behind() {
			return nil
		}
		return n.guard.Vouched(principal, host)
	}}
}

func (n *Node) leavesToOthers() bool {
	view := n.cluster.View()
	return view.Self.Condition == format.Leaving && view.Able > 0
}

// chargeRequest is a [deputy.Memory].
func (n *Node) chargeRequest(bytes int) (release func()) {
	if server := n.server.Load(); server != nil {
		return server.Charge(bytes)
	}
	return nil
}
