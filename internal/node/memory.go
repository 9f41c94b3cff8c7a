package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/admission"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
	"driftlog/internal/log/fold"
	"driftlog/internal/serve/replica"
	"driftlog/internal/sleep"
)

const (
	// yieldInterval is short because a collection's figure is stale as soon as the tail changes.
	yieldInterval = 100 * time.Millisecond
	// wakingTime lets the tail give way many times, even on a node that is short of processor.
	wakingTime = 3 * time.Second
)

func (c Config) memory() admission.Shares { return admission.SharesOf(c.MemoryBytes) }

// HeapBytes is the limit to give Go's runtime, so that the process stays within MemoryBytes.
func (c Config) HeapBytes() int64 { return c.memory().Heap }

// InflationBytes is the process's limit for batches that are being decompressed.
func (c Config) InflationBytes() int64 { return c.HeapBytes() / 8 }

// rootBytes shares out the room for roots among all the cluster's partitions, since any node may come to own or follow them all.
func (n *Node) rootBytes() int64 {
	return n.config.memory().Roots / int64(max(n.catalog.Snapshot().Partitions(), 1))
}

// replicaBytes takes a lane of which no owner has told yet to have an equal share of the partitions.
func (n *Node) replicaBytes(id format.LaneID) int64 {
	view := n.cluster.View()
	if holdings := view.Lane(id).Holdings; holdings != routing.UnknownHoldings {
		return fold.BareBytes * int64(len(holdings.Partitions))
	}
	return fold.BareBytes * int64(n.catalog.Snapshot().Partitions()) / int64(max(len(view.Lanes), 1))
}

// maxPartitions is for the lanes that the node owns or stands by.
func (c Config) maxPartitions() int { return int(c.memory().Lanes / fold.WholeBytes) }

// maxLeaps is how many replicas may leap at once. They borrow the room of forwarded appends, since a leap is brief.
func (c Config) maxLeaps() int { return max(2, int(c.memory().Forwarded/replica.LeapBytes)) }

// yieldMemory shares out the room for producers, and holds the tail and new requests to what the process takes.
func (n *Node) yieldMemory(ctx context.Context) {
	for sleep.For(ctx, yieldInterval) {
		entries := n.owned.LimitProducers(n.ledger.Shares.ProducerEntries())
		n.lanes.Tail.Resize(n.ledger.Observe(n.machine.MemoryUse(), n.lanes.Tail.TakenBytes(), entries))
	}
}

// publishLedger notes the parts that have no account, and shows them all as a metric.
func (n *Node) publishLedger(server *api.Server) {
	n.ledger.Note("tail", n.lanes.Tail.TakenBytes)
	n.ledger.Note("lanes", func() int64 { return n.owned.MemoryBytes() + n.follower.MemoryBytes() })
	n.ledger.Note("packs", func() int64 { return n.lanes.Cold.Stats().MemoryBytes })
	n.ledger.Note("catalog", func() int64 { return int64(n.catalog.Snapshot().Bytes()) })
	n.ledger.Track("connections", func() int64 { return int64(server.Usage().ConnectionBytes) })
	n.ledger.Track("requests", func() int64 {
		use := server.Usage()
		return int64(use.InFlightBytes + use.KeptBytes + use.RoomBytes)
	})
	for _, entry := range n.ledger.Entries() {
		promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "driftlog_memory_bytes", Help: "What the node's memory is charged for.", ConstLabels: prometheus.Labels{"for": entry.Name},
		}, func() float64 { return float64(entry.Bytes()) })
	}
}

// isPressed says that fewer requests should be read at once: the runtime cannot keep to its limit, or the
// node has just woken. All that waited for it then comes at once, and sooner than the tail can give way.
func (n *Node) isPressed() bool {
	return n.ledger.Over() || time.Since(n.pauses.WokeAt()) < wakingTime
}
