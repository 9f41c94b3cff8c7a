package steer

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/timing"
)

// librdkafka sends one partition a request, and five requests at a time to a broker. With a hundred partitions at a node, each
// has a turn every three seconds. So a producer that is held back by that (see [compat.WindowUse]) is given a wide map: each of its nodes is
// listed under several broker ids, which share that node's partitions (deal.go), and so it opens a connection for each.
//
// It asks any node for Metadata, also on each new connection, and drops the brokers that a reply leaves out. So all nodes must
// agree on who is wide, and the node that finds out says so in its statement. See journal/wide-maps.md.

const (
	// WideConnections is how many ids a wide map lists, or half as many as a wider one does. Each costs the client a thread.
	WideConnections = 64
	// A topic with a partition of this index needs the wider one, since one of three nodes may lead half of it.
	largeTopic = 4 * WideConnections
	// Broker ids are below firstWideID, and in practice below maxWidenedID. A node whose id is not keeps its one.
	firstWideID, maxWidenedID = 1 << 30, 1 << 30 / WideConnections
	// A client stays wide for as long as a node gives it keptAcks in each keptFor, which is a quarter of one full window.
	keptAcks, keptFor = 3000, timing.MetadataAge
	// maxWideTopics is as many as fill every id, with one partition each.
	maxWideTopics = WideConnections * compat.MaxPartitionsInTurn
)

// A Width says how a client's topics share its ids. With 0 its map is not wide, and with 1 each topic is dealt to the same ones.
// Each further step deals the topics to twice as many sets of ids.
type Width int32

func (w Width) listed() int { return WideConnections * int(min(w, 2)) }

// WideClients are those whom this node wants to have wide maps. The zero value has none.
type WideClients struct {
	mu      sync.Mutex
	clients []wideClient
}

type wideClient struct {
	key   uint32
	since time.Time
	acks  int
	width Width
	// inTurn has a bit, by its index, for each partition that has waited for its turns.
	inTurn map[format.TopicID]uint64
}

// Keys are for the node's statement. Each is there as often as its width says.
func (w *WideClients) Keys(now time.Time) (keys []uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clients = slices.DeleteFunc(w.clients, func(c wideClient) bool { return now.Sub(c.since) > keptFor })
	for _, c := range w.clients {
		keys = append(keys, slices.Repeat([]uint32{c.key}, int(c.width))...)
	}
	return keys
}

// Note takes a span of a client's acks. If that shows partitions in turn, the client is added or widened, as far as there is room.
func (w *WideClients) Note(client compat.Client, use compat.WindowUse, now time.Time) (_ Width, added bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	room, key := Width(format.MaxWideClients), uint32(client.Key)
	for _, c := range w.clients {
		room -= c.width
	}
	i := slices.IndexFunc(w.clients, func(c wideClient) bool { return c.key == key })
	if added = i < 0; added {
		if use.InTurn == nil || room == 0 {
			return 0, false
		}
		i, w.clients = len(w.clients), append(w.clients, wideClient{key: key, since: now, inTurn: map[format.TopicID]uint64{}})
	}
	c := &w.clients[i]
	if c.acks += use.Acks; c.acks >= keptAcks {
		c.since, c.acks = now, 0
	}
	if use.InTurn != nil {
		c.width = min(max(c.needs(use.InTurn), c.width), c.width+room)
	}
	return c.width, added
}

// needs counts no topic for more than one id's share, since the dealer gives a larger one more ids by itself.
func (c *wideClient) needs(inTurn []format.Partition) Width {
	least := 1
	for _, p := range inTurn {
		if p.Index >= largeTopic {
			least = 2
		}
		if len(c.inTurn) < maxWideTopics {
			c.inTurn[p.Topic] |= 1 << (p.Index % 64)
		}
	}
	partitions := 0
	for _, seen := range c.inTurn {
		partitions += min(bits.OnesCount64(seen), fewestPartitions)
	}
	return Width(max(bits.Len(uint(partitions/fewestPartitions)), least))
}

// A widening is what a connection knows of its client's width.
type widening struct {
	cluster Cluster
	wanted  *WideClients
	clients *compat.Registry
	client  *compat.Conn
	// anyClient says that each broker id will have an address of its own, which every client can bear.
	anyClient bool

	// known is the [Width] that the client is taken to have had, or been nudged for.
	known atomic.Int32
	// nudgeAt is when every node will know of a greater one, or 0.
	nudgeAt atomic.Int64
	// refused says that its Metadata requests cannot be told from a consumer's.
	refused atomic.Bool
	// pooled says that its map may bring it partitions of other nodes, so it does not stray with those.
	pooled atomic.Bool

	// These belong to the reader. appended says that the connection has had a Produce request. nudged has the topics
	// that have been refused, and the nudgeAt for which.
	appended bool
	nudged   map[format.TopicID]instant
}

func (w *widening) applies() bool {
	return w.anyClient && !w.client.Gets(compat.NarrowMaps) || w.client.Gets(compat.WideMaps)
}

func (w *widening) noteAppend(r compat.Request) {
	if !w.appended && w.applies() {
		m := w.wideMap(r.Client())
		w.known.Store(int32(m.width))
		w.pooled.Store(m.pools)
	}
	w.appended = true
}

// Widen is [Router.Widen].
func (w *widening) Widen(r compat.Request, use compat.WindowUse, now instant) (asked bool) {
	if !w.applies() || w.refused.Load() || r.LacksIdempotence() { // two connections to one node have no order between them
		return false
	}
	if use.Few != nil && poolsPartitions(w.cluster) {
		use.InTurn = use.Few
	}
	width, asked := w.wanted.Note(r.Client(), use, w.clients.TimeOf(now))
	m := w.wideMap(r.Client())
	w.pooled.Store(m.pools)
	width = max(width, m.width)
	if known := Width(w.known.Load()); width < known {
		w.known.Store(int32(width))
	} else if width > known && use.InTurn != nil {
		w.known.Store(int32(width))
		if instant(w.nudgeAt.Load()) < now { // or else one is about to come
			w.nudgeAt.Store(int64(now + 2*newsTime))
		}
	}
	return asked
}

// owed is true when a hindered producer should ask for Metadata. That is once for each topic, since it asks only about those that were refused.
func (w *widening) owed(r compat.Request, topic format.TopicID, now instant) bool {
	at := instant(w.nudgeAt.Load())
	if at == 0 || now < at || now > at+timing.MetadataAge {
		return false
	} else if last, known := w.nudged[topic]; last == at || !known && len(w.nudged) == maxWideTopics || w.wideMap(r.Client()).width == 0 {
		return false
	} else if w.nudged == nil {
		w.nudged = map[format.TopicID]instant{}
	}
	w.nudged[topic] = at
	return true
}

// A wideMap is the nodes that one client knows under several ids. The zero value has none.
type wideMap struct {
	nodes []int32
	width Width
	// ids is how many each node has.
	ids int
	// pools is for [dealer.pool].
	pools bool
}

func (w *widening) wideMap(client compat.Client) (m wideMap) {
	if !w.applies() {
		return m
	}
	if nodes, width := w.cluster.WideNodes(client); len(nodes) > 0 {
		m = wideMap{nodes, width, min((width.listed()+len(nodes)-1)/len(nodes), WideConnections), poolsPartitions(w.cluster)}
	}
	return m
}

// mapFor spares a consumer that has the same address and client.id. By default only a producer lets topics be created.
func (w *widening) mapFor(req *kmsg.MetadataRequest, client compat.Client) wideMap {
	producer := w.client.HasProduced() && !w.refused.Load()
	if len(req.Topics) > 0 {
		producer = req.AllowAutoTopicCreation
		w.refused.Store(!producer)
	}
	if !producer {
		return wideMap{}
	}
	return w.wideMap(client)
}

// wideID is the nth of a node's, of which the first is its own.
func wideID(node int32, nth int) int32 {
	if nth == 0 || node >= maxWidenedID {
		return node
	}
	return firstWideID + node*WideConnections + int32(nth)
}

// extraIDs lists a broker again under each further id.
func (m wideMap) extraIDs(b wire.Broker) (extra []wire.Broker) {
	for nth, node := 1, b.ID; nth < m.ids && node < maxWidenedID; nth++ {
		b.ID = wideID(node, nth)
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

// hintedWidely are the brokers of a reply's hints. An absent node's further ids get its alias too.
func (c *directConn) hintedWidely(p *ProduceRoute) hintedBrokers {
	if len(p.brokers) == 0 || !c.widening.applies() {
		return p.brokers
	}
	all, m := slices.Clip(p.brokers), c.widening.wideMap(p.Client())
	for _, b := range p.brokers {
		if !slices.Contains(c.Cluster.Brokers(), b) {
			all = append(all, m.extraIDs(b)...)
		}
	}
	return all
}
