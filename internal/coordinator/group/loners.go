package group

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// A loner is a consumer that chooses its own partitions, and commits as no member. It is known from when it asks for its commits,
// or makes one, until that connection ends. The node that has the connection keeps telling the shard, since it may be
// a deputy, as it usually is behind a door, and since a shard's next owner knows no loner.

const (
	// A shard remembers so many topics of loners, each with a client.id and a group of up to so many bytes together.
	maxLoners, maxLonerBytes = 256, 512
	// lonerLease is how long it remembers one whose node has fallen silent.
	lonerInterval, lonerLease = 2 * time.Second, 15 * time.Second
)

// A LonerRequest says which topics a loner has. With none, it has gone. Its answer is a struct{}.
type LonerRequest struct {
	// ID tells it from its namesakes.
	ID     uint64
	Client Client
	Group  string
	Topics []format.TopicID
}

// loners are those that are connected to this node.
type loners struct {
	mu      sync.Mutex
	here    map[lonerKey]*LonerRequest
	byShard [format.Shards]int
}

type lonerKey struct {
	gone   <-chan struct{}
	client Client
	group  string
}

// ForLoner is [Coordinator.For], for a client that is no member and whose progress may be asked for.
func (c *Coordinator) ForLoner(origin *deputy.Origin, client Client) *Coordinator {
	copied := c.For(origin)
	copied.alone = &client
	return copied
}

// noteLoner precedes each of such a client's requests. An admin client does not ask for stable commits.
func (c *Coordinator) noteLoner(group string, request Request) {
	var topics []format.TopicID
	switch r := request.(type) {
	case FetchRequest:
		for i := 0; r.Stable && i < len(r.Partitions); i++ {
			topics = append(topics, r.Partitions[i].Topic)
		}
	case CommitRequest:
		for i := 0; r.From.Generation == NoGeneration && i < len(r.Commits); i++ {
			topics = append(topics, r.Commits[i].Partition.Topic)
		}
	}
	if topics == nil || c.origin.Gone == nil || len(c.alone.ID)+len(group) > maxLonerBytes {
		return
	}
	all, key, id := c.loners, lonerKey{c.origin.Gone, *c.alone, group}, format.ShardOf(group)
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.here[key]
	if l == nil {
		l = &LonerRequest{ID: rand.Uint64(), Client: key.client, Group: group}
	}
	known := len(l.Topics)
	for _, topic := range topics {
		if all.byShard[id] < maxLoners && !slices.Contains(l.Topics, topic) {
			l.Topics = append(l.Topics, topic)
			all.byShard[id]++
		}
	}
	if len(l.Topics) == known {
		return
	}
	if c.tellOfLoner(*l); known == 0 {
		all.here[key] = l
		go c.vouchForLoner(key)
	}
}

// vouchForLoner lasts as long as its connection.
func (c *Coordinator) vouchForLoner(key lonerKey) {
	for all, gone := c.loners, false; !gone; {
		select {
		case <-time.After(lonerInterval):
		case <-key.gone:
			gone = true
		}
		all.mu.Lock()
		l := all.here[key]
		if gone {
			all.byShard[format.ShardOf(key.group)] -= len(l.Topics)
			delete(all.here, key)
			l.Topics = nil
		}
		c.tellOfLoner(*l)
		all.mu.Unlock()
	}
}

// tellOfLoner does not wait. Its caller holds the loners' lock, which keeps what is said of each in order.
func (c *Coordinator) tellOfLoner(l LonerRequest) {
	origin := &deputy.Origin{Caller: auth.Unrestricted}
	askShard[struct{}](c.For(origin), format.ShardOf(l.Group), l)
	time.AfterFunc(lonerInterval, origin.Close)
}

// A leasedLoner is what a shard knows of one.
type leasedLoner struct {
	LonerRequest
	until time.Duration
}

func (r LonerRequest) apply(m *machine, ticket shard.Ticket) error {
	room := maxLoners
	maps.DeleteFunc(m.loners, func(id uint64, l leasedLoner) bool { return id == r.ID || l.until <= m.now })
	for _, l := range m.loners {
		room -= len(l.Topics)
	}
	if r.Topics = r.Topics[:min(len(r.Topics), room)]; len(r.Topics) > 0 {
		if m.loners == nil {
			m.loners = map[uint64]leasedLoner{}
		}
		m.loners[r.ID] = leasedLoner{r, m.now + lonerLease}
	}
	m.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: struct{}{}})
	return nil
}

// lonersTopics has, by group, those of the loners with a client's id and host. A group that has members would refuse their commits.
func (m *machine) lonersTopics(client Client) map[string]map[string]bool {
	all := map[string]map[string]bool{}
	for _, l := range m.loners {
		if l.Client != client || l.until <= m.now || !m.group(l.Group).membership.empty() {
			continue
		}
		for _, id := range l.Topics {
			if topic := m.topics.TopicByID(id); topic != nil {
				if all[l.Group] == nil {
					all[l.Group] = map[string]bool{}
				}
				all[l.Group][topic.Name] = true
			}
		}
	}
	return all
}
