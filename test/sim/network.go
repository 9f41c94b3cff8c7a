package sim

import (
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
)

// These are the real mesh's.
const (
	redialInterval = 200 * time.Millisecond
	wireSilence    = 1500 * time.Millisecond
)

// A pipe delivers in order, each item after a delay of its own, as TCP does.
type pipe struct {
	queue    []func()
	idleFrom time.Duration
	turn     turn
}

// send runs an arrival in a process, or outside any if that is nil.
func (p *pipe) send(w *world, delay time.Duration, to *process, arrive func()) {
	p.queue, p.idleFrom = append(p.queue, arrive), max(p.idleFrom, w.now+delay)
	w.scheduleIn(p.turn, p.idleFrom-w.now, to, func() {
		next := p.queue[0]
		p.queue = p.queue[1:]
		next()
	})
}

// A wire is one end of a connection between nodes.
type wire struct {
	node    *node
	far     *wire
	out     pipe
	heardAt time.Duration
	closed  bool
}

func (w *world) isCut(from, to *node) bool {
	if w.fleet != nil {
		return w.fleet.apart[from] != w.fleet.apart[to]
	}
	return w.cuts[from.address][to.address] > 0
}

func (w *world) peerDelay() time.Duration {
	if w.strikes(badPeerLinks, 0.005) {
		return w.upTo(2 * time.Second)
	}
	return w.between(200*time.Microsecond, 2*time.Millisecond)
}

// keepWires hangs up on silent peers, and dials those that are wanted.
func (n *node) keepWires() {
	for i := len(n.wires) - 1; i >= 0; i-- {
		if w := n.wires[i]; n.clock()-w.heardAt > wireSilence {
			w.close()
		}
	}
	for _, member := range n.view().Dial {
		if n.wireTo(member.ID) == nil && n.now >= n.redialAt[member.ID] {
			n.redialAt[member.ID] = n.now + redialInterval
			n.after(3*n.peerDelay(), func() { n.dial(n.nodes[member.Broker], member.ID) })
		}
	}
}

func (n *node) wireTo(peer format.NodeID) *wire {
	for _, w := range n.wires {
		if w.far.node.id == peer {
			return w
		}
	}
	return nil
}

func (n *node) dial(peer *node, wanted format.NodeID) {
	if peer.id != wanted || !peer.awake() || n.isCut(n, peer) || n.isCut(peer, n) || n.wireTo(wanted) != nil {
		return
	}
	near, far := &wire{node: n}, &wire{node: peer}
	near.far, far.far = far, near
	near.open()
	far.open()
}

func (w *wire) open() {
	n, peer := w.node, w.far.node.id
	if old := n.wireTo(peer); old != nil {
		old.close()
	}
	w.heardAt, n.wires = n.clock(), append(n.wires, w)
	n.update(func(c *cluster.Core) { c.Connected(peer) })
}

func (w *wire) close() {
	if w.closed {
		return
	}
	n := w.node
	w.closed, n.wires = true, slices.DeleteFunc(n.wires, func(other *wire) bool { return other == w })
	w.transmit(w.far.close)
	n.update(func(c *cluster.Core) { c.Disconnected(w.far.node.id) })
}

func (w *wire) transmit(arrive func()) {
	if n, peer := w.node, w.far.node; !n.isCut(n, peer) {
		w.out.send(n.world, n.peerDelay()+n.upload(0)+n.drag.peers+peer.drag.peers, peer.process, arrive)
	}
}

func (n *node) send(e links.Envelope) {
	for _, w := range n.wires {
		if (e.To == links.Everyone || e.To == w.far.node.id) && !n.strikes(badPeerLinks, 0.05) {
			n.fleet.sent(e.Message)
			w.transmit(func() { w.far.receive(e.Message) })
		}
	}
}

func (w *wire) receive(m links.Message) {
	if !w.closed {
		w.heardAt, m.Arrived = w.node.clock(), w.node.clock()
		if w.node.received(w.far.node.id, m); m.IsStale() {
			w.close()
		}
	}
}
