package node

import (
	"context"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/cluster/storecheck"
	"driftlog/internal/coordinator/courier"
	"driftlog/internal/door/doorway"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
	"driftlog/internal/kafka/routes"
	"driftlog/internal/monitor"
	"driftlog/internal/serve/audittopic"
	"driftlog/internal/serve/forward"
	"driftlog/internal/serve/lanes"
	"driftlog/internal/serve/metadata"
	"driftlog/internal/serve/reading"
	"driftlog/internal/serve/replica"
)

// joinParts fills in the parts that need the cluster. Nothing runs yet.
func (n *Node) joinParts() {
	n.metadata.Cluster = n.cluster
	n.replicas.Invited = n.hasDoorClientsOf
	if n.listeners.door != nil {
		n.doorway = &doorway.Doorway{
			ID: n.self.ID, Node: &n.doors, Trusted: n.config.DoorTrusted, LoopbackOnly: !n.config.Security.authenticates() && !n.config.Security.AllowOpen,
		}
	}
	n.admin = metadata.Admin{Catalog: n.catalog, Cluster: n.cluster, Clock: n.store, Logger: n.logger, Began: time.Now(), FoundLanes: n.catalog.Snapshot().Lanes()}
	n.clock = storecheck.Clock{Cluster: n.cluster, Store: n.store}
	n.images = replica.Images{Cluster: n.cluster, Replicas: n.replicas}
	n.owners = forward.Owners{View: n.cluster.View, Mesh: n.cluster.Mesh, OwnLane: n.reads.Owner, Lookup: n.reads.Lookup}
	n.recipients = courier.Recipients{Transactions: n.transactions.Hear, Groups: n.groups.Hear, OwnLane: n.reads.Owner}
	n.owner = lanes.Owner{
		Cluster: n.cluster, Store: n.store, Metadata: &n.metadata, Ownerships: n.ownerships, Lanes: n.lanes, Owned: &n.owned,
		Feeds: n.source, Replicas: n.replicas, Lost: n.checks.CheckLostLane, Serving: n.serving.Load, Moved: n.metrics.moves,
	}
	n.follower = lanes.Follower{
		Self: n.self.ID, Cluster: n.cluster, Store: n.store, Replicas: n.replicas, Owned: &n.owned, Own: n.owner.Own, Needed: n.dependents.Needed,
		AwaitFirstRace: func(ctx context.Context) { n.racer.AwaitFirstRace(ctx) }, // the racer is made later
		Now:            n.now, Logger: n.logger, Taken: n.metrics.takeovers, MaxPartitions: n.config.maxPartitions(),
	}
	browsing := *n.reads
	browsing.Activity = nil // the console's reads do not show that clients can reach the node
	n.monitor = monitor.Monitor{
		Self: n.self.ID, Cluster: n.cluster, Owned: &n.owned, Reads: &browsing, Index: n.lanes.Cold.Index(), Groups: n.groups, Metrics: n.registry,
		Takeovers: n.follower.Takeovers, InDoubt: n.metadata.InDoubt, Uptime: n.now, StoreTime: n.store.Time, OwnClients: n.ownClients,
	}
}

// ownClients has none until the node serves.
func (n *Node) ownClients(ctx context.Context, q format.ClientsQuestion) (format.ClientsPage, error) {
	if server := n.server.Load(); server != nil {
		return server.Clients(ctx, q)
	}
	return format.ClientsPage{}, nil
}

func (n *Node) newRoutes() *routes.Table {
	return &routes.Table{
		ID: n.clusterID, Node: &n.self, Cluster: n.cluster, Reads: n.reads, Shards: n.shards,
		Metadata: &n.metadata, Lingering: &n.lingering, Activity: &n.activity, Doors: n.doorway.Doors,
	}
}

// backend names the part that serves each kind of request.
func (n *Node) backend(table *routes.Table) api.Backend {
	type access struct {
		*metadata.Tracker
		auth.Keeper
	}
	return api.Backend{
		Appender:          n.forwarder,
		AwaitLinks:        n.forwarder.AwaitLinks,
		Reader:            audittopic.New(n.reads, n.audit),
		ReadMeter:         &reading.Meter{Router: n.reads, AsOwner: n.metrics.sentAsOwner, AsMember: n.metrics.sentAsMember},
		RecordDeleter:     &n.owners,
		ProducerIDs:       n.producerIDs,
		BoundIDs:          n.producerIDs,
		ProducerDescriber: &n.owners,

		Topics: &n.topics,
		Admin:  &n.admin,
		Trash:  &n.admin,
		Access: &access{&n.metadata, &n.admin},

		Routes:       table,
		Coordinators: &routes.Coordinators{Table: table, Deputy: n.deputy, Admin: &n.admin},
		Cluster:      table,
	}
}
