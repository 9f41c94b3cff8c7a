package node

import (
	"context"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/coordinator/courier"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/serve/forward"
)

// partsService is what transactions' shards and their parts' owners say to each other.
const partsService mesh.Service = "driftlog-parts"

func (n *Node) newCourier() *courier.Courier {
	return courier.New(courier.Config{
		Self: n.self.ID, Deliver: n.recipients.Deliver, Progress: n.lanes.Progress,
		Owner: func(m part.Message) *format.Statement {
			if shard, ok := m.Shard(); ok {
				return n.cluster.View().ShardOwner(shard)
			}
			return forward.ViewRoutes{View: n.cluster.View()}.Destination(m.Part.Partition).Owner
		},
		Dial: func(ctx context.Context, owner *format.Statement) (net.Conn, error) {
			return n.cluster.Mesh.Call(ctx, owner, partsService)
		},
		Errand: func(to format.NodeID, messages []byte) {
			n.cluster.Mesh.SendErrand(n.cluster.View().Nodes, to, messages)
		},
	})
}

func (n *Node) newTransactions() *transaction.Coordinator {
	ended := n.metrics.transactions
	commits, aborts, fences := ended.WithLabelValues("committed"), ended.WithLabelValues("aborted"), ended.WithLabelValues("fenced")
	return transaction.NewCoordinator(n.shards, transaction.Config{
		Send: n.courier.Send, TopicDeleted: n.topics.TopicDeleted, Deputy: n.deputy, Lists: n.newLister(idListingLife).pick, WriteVersion: n.metadata.WriteVersion,
		Ended: func(committed, fenced bool) {
			switch {
			case committed:
				commits.Inc()
			case fenced:
				fences.Inc()
			default:
				aborts.Inc()
			}
		},
	})
}

func (n *Node) sendMessages(messages []part.Message) {
	for _, m := range messages {
		if m.Kind == part.HangUp {
			n.forwarded.HangUpOn(m.Producer.ID)
			n.hangUpOn(m.Producer.ID)
		} else {
			n.courier.Send(m)
		}
	}
}

func (n *Node) notifyShards(shards uint64) {
	view := n.cluster.View()
	for shard := range format.Shard(format.Shards) {
		if shards&(1<<shard) != 0 {
			n.courier.Notify(view.ShardOwner(shard))
		}
	}
}

func (n *Node) hangUpOn(producerID int64) {
	if server := n.server.Load(); server != nil {
		server.HangUpOn(producerID)
	}
}

func (n *Node) addTransactionCounts(factory promauto.Factory) {
	whileServing := func(value func() int64) func() float64 {
		return func() float64 {
			if !n.serving.Load() { // its parts may not exist yet
				return 0
			}
			return float64(value())
		}
	}
	gauge := func(name, help string, count func(transaction.Census) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, whileServing(func() int64 { return int64(count(n.transactions.Census())) }))
	}
	gauge("driftlog_transactional_ids", "Transactional ids in this node's shards.", func(c transaction.Census) int { return c.IDs })
	gauge("driftlog_open_transactions", "Transactions in this node's shards that have written something, and have no outcome yet.",
		func(c transaction.Census) int { return c.Open })
	gauge("driftlog_unmarked_parts", "Partitions and groups in which a transaction of this node's shards has ended, and whose marker is not committed yet.",
		func(c transaction.Census) int { return c.Unmarked })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "driftlog_part_messages_total", Help: "Messages about transactions' parts that this node has sent, to itself too.",
	}, whileServing(func() int64 { sent, _ := n.courier.Counts(); return sent }))
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "driftlog_dropped_part_messages_total", Help: "Messages about transactions' parts that had no owner to go to, or no room. They are sent again.",
	}, whileServing(func() int64 { _, dropped := n.courier.Counts(); return dropped }))
}
