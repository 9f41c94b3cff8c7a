package steer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// librdkafka sends one partition a request, and five requests at a time to a broker. With a hundred partitions at a node, each
// has a turn every three seconds. So a producer that is held back by that (see [compat.WindowUse]) is given a wide map: each of its nodes is
// listed under several broker ids, which share that node's partitions, and so it opens a connection for each.
//
// It asks any node for Metadata, also on each new connection, and drops the brokers that a reply leaves out. So all nodes must
// agree on who is wide, and the node that finds out says so in its statement. See journal/wide-maps.md.

const (
	// WideConnections is how many a wide map leads to. With many more, librdkafka's threads spin.
	WideConnections = 64
	// Broker ids are below firstWideID, and in practice below maxWidenedID. A node whose id is not keeps its one.
	firstWideID, maxWidenedID = 1 << 30, 1 << 30 / WideConnections
	// A client stays wide for as long as a node gives it keptAcks in each keptFor, which is a quarter of one full window.
	keptAcks, keptFor = 3000, 5 * time.Minute
)

// WideClients are those whom this node wants to have wide maps. The zero value has none.
type WideClients struct {
	mu      sync.Mutex
	clients []wideClient
}

type wideClient struct {
	key   uint32
	since time.Time
	acks  int
}

// Keys are for the node's statement.
func (w *WideClients) Keys(now time.Time) (keys []uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clients = slices.DeleteFunc(w.clients, func(c wideClient) bool { return now.Sub(c.since) > keptFor })
	for _, c := range w.clients {
		keys = append(keys, c.key)
	}
	return keys
}

// Note counts a client's acks. If it is hindered it is added, unless there is no room.
func (w *WideClients) Note(client compat.Client, acks int, hindered bool, now time.Time) (added bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := uint32(client.Key)
	if i := slices.IndexFunc(w.clients, func(c wideClient) bool { return c.key == key }); i >= 0 {
		if w.clients[i].acks += acks; w.clients[i].acks >= keptAcks {
			w.clients[i] = wideClient{key: key, since: now}
		}
	} else if hindered && len(w.clients) < format.MaxWideClients {
		w.clients = append(w.clients, wideClient{key: key, since: now})
		return true
	}
	return false
}

// A widening is what a connection knows of its client's width.
type widening struct {
	// narrow says that the client's map was not wide when the node last looked, and has not been asked for since.
	narrow atomic.Bool
	// nudgeAt is when every node will know that it is to be, or 0.
	nudgeAt atomic.Int64
	// refused says that its Metadata requests cannot be told from a consumer's.
	refused atomic.Bool
}

func (c *directConn) widens() bool { return c.client.Gets(compat.WideMaps) }

// noteWidth is for a connection's first append, and the end of each span.
func (c *directConn) noteWidth(client compat.Client) (wide bool) {
	if wide = c.wideMap(client).width > 0; !wide {
		c.widening.narrow.Store(true)
	}
	return wide
}

func (c *directConn) Widen(r compat.Request, use compat.WindowUse, now instant) (wide, asked bool) {
	if !c.widens() || c.widening.refused.Load() || r.LacksIdempotence() { // two connections to one node have no order between them
		return false, false
	}
	client, hindered := r.Client(), use.Hindrance == compat.PartitionsInTurn
	asked = c.Wide.Note(client, use.Acks, hindered, c.Clients.TimeOf(now))
	wide = c.noteWidth(client)
	if hindered && c.widening.narrow.Load() {
		c.widening.nudgeAt.Store(int64(now + 2*newsTime))
	}
	return wide, asked
}

// owesWideMap is true once, when a hindered producer should ask for Metadata.
func (c *directConn) owesWideMap(r compat.Request, now instant) bool {
	w := &c.widening
	if at := instant(w.nudgeAt.Load()); at == 0 || now < at {
		return false
	}
	w.nudgeAt.Store(0)
	return c.wideMap(r.Client()).width > 0 && w.narrow.Swap(false)
}

// A wideMap is the nodes that one client knows under several ids. The zero value has none.
type wideMap struct {
	nodes []int32
	width int32
}

func (c *directConn) wideMap(client compat.Client) (m wideMap) {
	if !c.widens() {
		return m
	}
	if m.nodes = c.Cluster.WideNodes(client); len(m.nodes) > 0 {
		m.width = int32((WideConnections + len(m.nodes) - 1) / len(m.nodes))
	}
	return m
}

// wideMapFor spares a consumer that has the same address and client.id. By default only a producer lets topics be created.
func (c *directConn) wideMapFor(req *kmsg.MetadataRequest, client compat.Client) wideMap {
	producer := c.client.HasProduced() && !c.widening.refused.Load()
	if len(req.Topics) > 0 {
		producer = req.AllowAutoTopicCreation
		c.widening.refused.Store(!producer)
	}
	if !producer {
		return wideMap{}
	}
	return c.wideMap(client)
}

// id is the nth of a node's, of which the first is its own.
func (m wideMap) id(node, nth int32) int32 {
	if nth %= m.width; nth == 0 || node >= maxWidenedID {
		return node
	}
	return firstWideID + node*WideConnections + nth
}

// extraIDs lists a broker again under each further id.
func (m wideMap) extraIDs(b wire.Broker) (extra []wire.Broker) {
	for nth, node := int32(1), b.ID; nth < m.width && node < maxWidenedID; nth++ {
		b.ID = m.id(node, nth)
		extra = append(extra, b)
	}
	return extra
}

// listed is the brokers of a reply, with the further ids.
func (m wideMap) listed(brokers []wire.Broker) []wire.Broker {
	all := slices.Clip(brokers)
	for _, b := range brokers {
		if slices.Contains(m.nodes, b.ID) {
			all = append(all, m.extraIDs(b)...)
		}
	}
	return all
}

// A dealer gives each node's partitions of one topic to its ids in turn. By hash, some would get twice their share.
type dealer struct {
	wideMap
	dealt []int32 // for each node
}

func (m wideMap) dealer(topic format.TopicID) dealer {
	return dealer{m, slices.Repeat([]int32{int32(topic % WideConnections)}, len(m.nodes))}
}

func (d dealer) deal(p *kmsg.MetadataResponseTopicPartition) {
	node := p.Leader
	if i, found := slices.BinarySearch(d.nodes, node); found {
		p.Leader = d.id(node, d.dealt[i])
		p.Replicas[0], p.ISR[slices.Index(p.ISR, node)] = p.Leader, p.Leader
		d.dealt[i]++
	}
}

// hintedWidely are the brokers of a reply's hints. An absent node's further ids get its alias too.
func (c *directConn) hintedWidely(p *ProduceRoute) hintedBrokers {
	if len(p.brokers) == 0 || !c.widens() {
		return p.brokers
	}
	all, m := slices.Clip(p.brokers), c.wideMap(p.Client())
	for _, b := range p.brokers {
		if !slices.Contains(c.Cluster.Brokers(), b) {
			all = append(all, m.extraIDs(b)...)
		}
	}
	return all
}
