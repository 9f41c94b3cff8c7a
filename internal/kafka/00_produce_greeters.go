package kafka

import (
	"sync"

	"driftlog/internal/batch"
	"driftlog/internal/workaround"
)

// franz-go up to 1.20.7 names itself only on its first connection to a broker. But it is on a later one that it retries a
// batch whose answer was lost. So a node remembers such clients, by their host and client.id.
// A node that restarts forgets them, so the oldest are also given producer epochs by which any node knows their batches.

const (
	// forLaterConnections are the workarounds without which such a connection may store events twice.
	forLaterConnections = workaround.DoubtFirst | workaround.DoubtInTransactions | workaround.NoRefusals
	maxGreeters         = 1 << 14
	// Other clients that do not greet use older versions than this. One of those must not be taken for its namesake, since
	// it might read a reply that leaves a batch out as a success.
	leastUngreetedProduceVersion = 9
	// oldestFranzGosEpoch is the first of such a producer's, in place of 0. The client raises it by itself, and keeps its id.
	oldestFranzGosEpoch = 1 << 14
)

type greeters struct {
	mu    sync.Mutex
	byKey map[uint64]workaround.Set
}

// rememberGreeter follows ApiVersions.
func (c *call) rememberGreeter() {
	needs, g := workaround.Set(c.conn.workarounds.Load())&forLaterConnections, &c.conn.server.greeters
	if c.conn.greetedAsOldestFranzGo() {
		needs |= workaround.NoRefusals
	}
	if needs == 0 {
		return
	}
	key := clientOf(c.conn.Host(), c.clientID).Key
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byKey == nil {
		g.byKey = map[uint64]workaround.Set{}
	}
	if len(g.byKey) == maxGreeters && g.byKey[key] == 0 {
		for other := range g.byKey {
			delete(g.byKey, other)
			break
		}
	}
	g.byKey[key] |= needs
}

func (c *conn) greetedAsOldestFranzGo() bool {
	greeting := int16(c.greeting.Load()) - 1
	return greeting >= 0 && workaround.Set(c.workarounds.Load()).MayBeOldestFranzGo(greeting)
}

// remembered is for a connection that has not greeted, and is 0 for any other.
func (c *call) remembered() workaround.Set {
	if c.conn.greeting.Load() > 0 {
		return 0
	}
	key, g := clientOf(c.conn.Host(), c.clientID).Key, &c.conn.server.greeters
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byKey[key]
}

// firstEpoch is for a producer with no transactional id. To any client but the oldest franz-go, one epoch is as good as another.
func (c *call) firstEpoch() int16 {
	if c.conn.greetedAsOldestFranzGo() || c.remembered().Has(workaround.NoRefusals) {
		return oldestFranzGosEpoch
	}
	return 0
}

// recallGreeter is for a connection's first Produce.
func (c *call) recallGreeter() {
	if c.version >= leastUngreetedProduceVersion {
		c.conn.workarounds.Or(uint64(c.remembered()))
	}
}

// suspectFranzGo follows recallGreeter. The client may have greeted only the process that had this node's id before, or under another name.
func (c *call) suspectFranzGo(p *produce) {
	for i := range p.partitions {
		if b := batch.First(p.partitions[i].records); b != nil && b.Idempotent() && !b.Transactional() {
			has := workaround.Set(c.conn.workarounds.Load())
			oldest := b.ProducerEpoch() >= oldestFranzGosEpoch || c.remembered().Has(workaround.NoRefusals)
			c.conn.workarounds.Or(uint64(c.conn.server.recognizer.Suspect(&c.conn.origin.traits, has, c.clientID, b.LeaderEpoch(), oldest)))
			return
		}
	}
}
