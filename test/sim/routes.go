package sim

import (
	"time"

	"driftlog/internal/format"
)

// This file is how requests find a lane, on both sides.

// ownershipOf returns nil unless the node owns the partition's lane.
func (n *node) ownershipOf(p format.Partition) *ownership {
	if place, known := n.view().Partition(p); known {
		return n.ownerships[place.Lane]
	}
	return nil
}

// A router is a client's idea of where a partition is, which is only as new as its last look.
type router struct {
	*world
	partition   format.Partition
	route       *format.Statement
	leaderEpoch int32
}

func (w *world) newRouter(p format.Partition) router { return router{world: w, partition: p} }

func (r *router) deleted() bool { return r.truth.catalog.Deleted(r.partition.Topic) }

// served is false also while the topic is in the trash.
func (r *router) served() bool { return r.truth.catalog.TopicByID(r.partition.Topic) != nil }

// refer notes that the node has sent a client to another.
func (n *node) refer(to *format.Statement) {
	n.clients.Named, n.clients.Sent = n.clients.Named|1<<to.Broker, n.clients.Sent|1<<to.Broker
}

func (r *router) leader() *node { return r.reach(r.route) }

// reach returns whichever node now listens at a member's address, or nil.
func (w *world) reach(m *format.Statement) *node {
	if m == nil || !w.nodes[m.Broker].listening() {
		return nil
	}
	return w.nodes[m.Broker]
}

// anyNode tries one address, and returns nil if there is no answer from it.
func (w *world) anyNode() *node {
	if n := oneOf(w, w.nodes...); n.listening() && !n.paused && !n.cutFromClients() {
		n.clients.Asked = true
		return n
	}
	return nil
}

// clientDelay is one way between a client and a node.
func (w *world) clientDelay() time.Duration {
	if w.strikes(badClientLinks, 0.02) {
		return w.upTo(6 * time.Second)
	}
	return w.between(time.Millisecond, w.scenario.clientDelay)
}

// ask has a node serve a request as a task of its own, once it has arrived.
func (w *world) ask(n *node, serve func()) {
	w.schedule(w.clientDelay(), n.process, func() {
		if !n.cutFromClients() {
			n.visit()
			n.spawn(serve)
		}
	})
}
