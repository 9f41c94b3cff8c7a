package api

import (
	"maps"
	"slices"
	"sync"

	"driftlog/internal/batch"
	"driftlog/internal/kafka/compat"
)

// franz-go up to 1.20.7 names itself only on its first connection to a broker. But it is on a later one that it retries a
// batch whose answer was lost. So a node remembers such clients, by their host and client.id.
// The oldest must be known after a restart too. So they are given producer epochs by which any node knows their batches,
// and for those that have yet to ask for one, a node leaves its [OldestGreeters] in the store.

const (
	// forLaterConnections are the workarounds without which such a connection may store events twice.
	forLaterConnections = compat.DoubtFirst | compat.DoubtInTransactions | compat.NoRefusals
	maxGreeters         = 1 << 14
	// Other clients that do not greet use older versions than this. One of those must not be taken for its namesake, since
	// it might read a reply that leaves a batch out as a success.
	leastUngreetedProduceVersion = 9
	// oldestFranzGosEpoch is the first of such a producer's, in place of 0. The client raises it by itself, and keeps its id.
	oldestFranzGosEpoch = 1 << 14
)

type greeters struct {
	mu    sync.Mutex
	byKey map[uint64]compat.Set
}

// OldestGreeters are the [Client] keys that have greeted this broker id as the oldest franz-go, in this process or an earlier one.
// Another program may have such a key by now, so it gets no workaround unless its batches look like franz-go's too.
type OldestGreeters struct {
	mu    sync.Mutex
	keys  map[uint64]bool
	added int
}

// Add forgets some other for each that is past maxGreeters.
func (g *OldestGreeters) Add(keys ...uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys == nil {
		g.keys = map[uint64]bool{}
	}
	for _, key := range keys {
		if !g.keys[key] {
			makeRoomForGreeter(g.keys)
			g.keys[key] = true
			g.added++
		}
	}
}

// Since returns all the keys and how many have ever been added, or no keys if that count is as it was.
func (g *OldestGreeters) Since(was int) (keys []uint64, added int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.added != was {
		keys = slices.Collect(maps.Keys(g.keys))
	}
	return keys, g.added
}

func (g *OldestGreeters) has(key uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.keys[key]
}

func makeRoomForGreeter[V any](byKey map[uint64]V) {
	if len(byKey) == maxGreeters {
		for other := range byKey {
			delete(byKey, other)
			break
		}
	}
}

// rememberGreeter follows ApiVersions.
func (c *call) rememberGreeter() {
	needs, g := compat.Set(c.conn.workarounds.Load())&forLaterConnections, &c.conn.server.greeters
	if c.conn.greetedAsOldestFranzGo() {
		needs |= compat.NoRefusals
	}
	if needs == 0 {
		return
	}
	key := clientOf(c.conn.Host(), c.clientID).Key
	c.leaveWordOfGreeter()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byKey == nil {
		g.byKey = map[uint64]compat.Set{}
	}
	if g.byKey[key] == 0 {
		makeRoomForGreeter(g.byKey)
	}
	g.byKey[key] |= needs
}

// leaveWordOfGreeter follows ApiVersions and SaslAuthenticate. A stranger must not make the node write.
func (c *call) leaveWordOfGreeter() {
	if c.conn.caller.Load() != nil && (c.conn.greetedAsOldestFranzGo() || c.remembered().Has(compat.NoRefusals)) {
		c.conn.server.config.OldestGreeters.Add(clientOf(c.conn.Host(), c.clientID).Key)
	}
}

func (c *conn) greetedAsOldestFranzGo() bool {
	greeting := int16(c.greeting.Load()) - 1
	return greeting >= 0 && compat.Set(c.workarounds.Load()).MayBeOldestFranzGo(greeting)
}

// remembered is for a connection that has not greeted, and is 0 for any other.
func (c *call) remembered() compat.Set {
	if c.conn.greeting.Load() > 0 {
		return 0
	}
	key, g := clientOf(c.conn.Host(), c.clientID).Key, &c.conn.server.greeters
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byKey[key]
}

// rememberedAsOldest is likewise false of a connection that has greeted.
func (c *call) rememberedAsOldest() bool {
	return c.conn.greeting.Load() == 0 && c.conn.server.config.OldestGreeters.has(clientOf(c.conn.Host(), c.clientID).Key)
}

// firstEpoch is for a producer with no transactional id. To any client but the oldest franz-go, one epoch is as good as another.
func (c *call) firstEpoch() int16 {
	if c.conn.greetedAsOldestFranzGo() || c.rememberedAsOldest() {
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
			has := compat.Set(c.conn.workarounds.Load())
			oldest := b.ProducerEpoch() >= oldestFranzGosEpoch || c.rememberedAsOldest()
			c.conn.workarounds.Or(uint64(c.conn.server.recognizer.Suspect(&c.conn.origin.traits, has, c.clientID, b.LeaderEpoch(), oldest)))
			return
		}
	}
}
