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
	"driftlog/internal/log/laneio"
	"driftlog/internal/log/part"
	"driftlog/internal/serve/forward"
)

// partsService is what transactions' shards and their parts' owners say to each other.
const partsService mesh.Service = "driftlog-parts"

func (n *Node) newCourier() *courier.Courier {
	return courier.New(courier.Config{
		Self: n.self.ID, Deliver: n.deliverMessages,
		Owner: func(m part.Message) *format.Statement {
			if shard, ok := m.Shard(); ok {
				return n.View().ShardOwner(shard)
			}
			return forward.ViewRoutes{View: n.View()}.Destination(m.Part.Partition).Owner
		},
		Dial: func(ctx context.Context, owner *format.Statement) (net.Conn, error) {
			return n.cluster.Mesh.Call(ctx, owner, partsService)
		},
		Errand: func(to format.NodeID, messages []byte) { n.cluster.Mesh.SendErrand(n.View().Nodes, to, messages) },
	})
}

func (n *Node) newTransactions() *transaction.Coordinator {
	ended := n.metrics.transactions
	commits, aborts, fences := ended.WithLabelValues("committed"), ended.WithLabelValues("aborted"), ended.WithLabelValues("fenced")
	return transaction.NewCoordinator(n.shards, transaction.Config{
		Send: n.courier.Send, TopicDeleted: n.TopicDeleted, Deputy: n.deputy, Lists: n.listsShard,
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

func (n *Node) hangUpOn(producerID int64) {
	if server := n.server.Load(); server != nil {
		server.HangUpOn(producerID)
	}
}

// deliverMessages gives each lane and each tenant of a shard its messages at once.
func (n *Node) deliverMessages(messages []part.Message) {
	var forIDs, forGroups [format.Shards][]part.Message
	forLanes := map[*laneio.Lane][]part.Message{}
	for _, m := range messages {
		if shard, ok := m.Shard(); m.Kind.ToShard() {
			forIDs[shard] = append(forIDs[shard], m)
		} else if ok {
			forGroups[shard] = append(forGroups[shard], m)
		} else if l := n.reads.Owner(m.Part.Partition); l != nil {
			forLanes[l] = append(forLanes[l], m)
		}
	}
	for l, share := range forLanes {
		l.Hear(share)
	}
	for shard := range format.Shard(format.Shards) {
		if len(forIDs[shard]) > 0 {
			n.transactions.Hear(shard, forIDs[shard]...)
		}
		if len(forGroups[shard]) > 0 {
			n.groups.Hear(shard, forGroups[shard]...)
		}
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
