package compat

import (
	"maps"
	"slices"
	"sync"

	"driftlog/internal/batch"
)

// franz-go up to 1.20.7 names itself only on its first connection to a broker. But it is on a later one that it retries a
// batch whose answer was lost. So a node remembers such clients, by their host and client.id.
// The oldest must be known after a restart too. So they are given producer epochs by which any node knows their batches,
// and for those that have yet to ask for one, a node leaves its [OldestGreeters] in the store.

const (
	// forLaterConnections are the workarounds without which such a connection may store events twice.
	forLaterConnections = DoubtFirst | DoubtInTransactions | NoRefusals
	maxGreeters         = 1 << 14
	// Other clients that do not greet use older versions than this. One of those must not be taken for its namesake, since
	// it might read a reply that leaves a batch out as a success.
	leastUngreetedProduceVersion = 9
	// MarkedEpoch is the first of such a producer's, in place of 0. The client raises it by itself, and keeps its id.
	// A librdkafka that hides its name gets it too. The leader epoch in their batches tells the two apart.
	MarkedEpoch = 1 << 14
)

type greeters struct {
	mu    sync.Mutex
	byKey map[uint64]Set
}

// OldestGreeters are the [Client] keys that have greeted this broker id as the oldest franz-go, in this process or an earlier one.
// Another program may have such a key by now, so it gets no workaround unless its batches look like franz-go's too.
type OldestGreeters struct {
	mu sync.Mutex
	// keys are numbered from 1, as they were added.
	keys  map[uint64]int
	added int
}

// Add forgets some other for each that is past maxGreeters.
func (g *OldestGreeters) Add(keys ...uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys == nil {
		g.keys = map[uint64]int{}
	}
	for _, key := range keys {
		if g.keys[key] == 0 {
			makeRoomForGreeter(g.keys)
			g.added++
			g.keys[key] = g.added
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

// number is 0 for a key that is not among them.
func (g *OldestGreeters) number(key uint64) int {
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
func (r Request) rememberGreeter() {
	needs, g := Set(r.workarounds.Load())&forLaterConnections, &r.registry.greeters
	if r.greetedAsOldestFranzGo() {
		needs |= NoRefusals
	}
	if needs == 0 {
		return
	}
	key := r.Client().Key
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byKey == nil {
		g.byKey = map[uint64]Set{}
	}
	if g.byKey[key] == 0 {
		makeRoomForGreeter(g.byKey)
	}
	g.byKey[key] |= needs
}

// NoteLogin follows ApiVersions and SaslAuthenticate, once the client has logged in. A stranger must not make the node write.
// It returns the client's number among the [OldestGreeters], or 0 if the next process needs no word of it.
func (r Request) NoteLogin() (number int) {
	if !r.greetedAsOldestFranzGo() && !r.remembered().Has(NoRefusals) {
		return 0
	}
	key := r.Client().Key
	if r.registry.oldest.Add(key); r.ClientID == franzGoClientID {
		return 0
	}
	return r.registry.oldest.number(key)
}

func (c *Conn) greetedAsOldestFranzGo() bool {
	greeting := c.greetingVersion()
	return greeting >= 0 && Set(c.workarounds.Load()).MayBeOldestFranzGo(greeting)
}

// remembered is for a connection that has not greeted, and is 0 for any other.
func (r Request) remembered() Set {
	if r.greeting.Load() > 0 {
		return 0
	}
	key, g := r.Client().Key, &r.registry.greeters
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byKey[key]
}

// rememberedAsOldest is likewise false of a connection that has greeted.
func (r Request) rememberedAsOldest() bool {
	return r.greeting.Load() == 0 && r.registry.oldest.number(r.Client().Key) > 0
}

// FirstProducerEpoch is for a producer with no transactional id. To a client, one epoch is as good as another.
// Such a request's timeout means nothing, and librdkafka alone makes it -1.
func (r Request) FirstProducerEpoch(timeoutMillis int32) int16 {
	if r.greetedAsOldestFranzGo() || r.rememberedAsOldest() || timeoutMillis == -1 && r.mayHideLibrdkafka() {
		return MarkedEpoch
	}
	return 0
}

// recallGreeter is for a connection's first Produce.
func (r Request) recallGreeter() {
	if r.Version < leastUngreetedProduceVersion {
		return
	}
	needs := r.remembered()
	if needs == 0 && r.door != nil && r.greeting.Load() == 0 {
		needs = DoubtInTransactions // a door has probably led its greeting to another node, and this harms no client
	}
	r.workarounds.Or(uint64(needs))
}

// suspectFranzGo follows recallGreeter. The client may have greeted only the process that had this node's id before, or under another name.
func (p *Produce) suspectFranzGo() {
	for try := range p.Attempts {
		if b := batch.First(try.Records); b != nil && b.Idempotent() && !b.Transactional() {
			oldest := b.ProducerEpoch() >= MarkedEpoch || p.rememberedAsOldest()
			matched := p.origin.traits.ForOldFranzGo(Set(p.workarounds.Load()), p.ClientID, b.LeaderEpoch(), oldest)
			p.workarounds.Or(uint64(matched))
			p.registry.observer.Suspected(matched)
			return
		}
	}
}

// mayHideLibrdkafka is true of an unknown client that began its connection as librdkafka does.
func (c *Conn) mayHideLibrdkafka() bool {
	greeting := c.greetingVersion() // 0 before release 1.4
	return c.InNoRow() && (greeting == 0 || greeting >= 3) && c.origin.traits.first > 0
}

// suspectLibrdkafka is for a connection's first Produce. It takes several traits at once, since another client might take a lone ack for an error.
func (p *Produce) suspectLibrdkafka() {
	for try := range p.Attempts {
		b := batch.First(try.Records)
		if b == nil || !b.Idempotent() || b.LeaderEpoch() != 0 || !p.mayHideLibrdkafka() {
			return
		}
		if p.ClientID == librdkafkaClientID || b.ProducerEpoch() >= MarkedEpoch && !b.Transactional() {
			p.workarounds.Or(uint64(LoneAcks))
			p.registry.observer.Suspected(LoneAcks)
		}
	}
}
