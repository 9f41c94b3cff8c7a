package api

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
)

func (b *fakeBackend) TopicByID(id format.TopicID) *catalog.Topic { return b.copyOf(id) }

// TopicDeleted may always say no, as a node that is behind does.
func (b *fakeBackend) TopicDeleted(format.TopicID) bool { return false }
func (b *fakeBackend) TopicTrashed(format.TopicID) bool { return false }

// fakeGroups is a real coordinator of every shard, over a chain that commits at once.
type fakeGroups struct {
	*shard.Host
	*group.Coordinator
	transactions *transaction.Coordinator
	mu           sync.Mutex
	stored       [format.Shards]map[string][]byte
	turn         int
}

func newFakeGroups(topics group.Topics) *fakeGroups {
	host := shard.NewHost(shard.Config{StoreTime: time.Now})
	g := &fakeGroups{Host: host}
	g.Coordinator = group.NewCoordinator(host, group.Config{Topics: topics, Lists: func(ctx context.Context, from shard.Repeater, list func([]format.Shard) error) error {
		if !host.IsOpen(0) {
			return errors.New("a shard has no owner")
		}
		return host.ListOpen(ctx, from, list)
	}})
	g.transactions = transaction.NewCoordinator(host, transaction.Config{})
	for shard := range g.stored {
		g.stored[shard] = map[string][]byte{}
	}
	g.takeOver()
	return g
}

// takeOver forgets all but what is stored.
func (g *fakeGroups) takeOver() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turn++
	for shard, records := range g.stored {
		g.Open(format.Shard(shard), maps.Clone(records), fakeChain{g, g.turn})
	}
}

func (g *fakeGroups) closeAll() {
	for shard := range format.Shard(format.Shards) {
		g.Close(shard)
	}
}

type fakeChain struct {
	groups *fakeGroups
	turn   int
}

func (c fakeChain) Confirm(_ format.Shard, done func(error)) { c.Write(nil, done) }

func (c fakeChain) Write(records []format.ShardRecord, done func(error)) { done(c.store(records)) }

func (c fakeChain) store(records []format.ShardRecord) error {
	c.groups.mu.Lock()
	defer c.groups.mu.Unlock()
	if c.turn != c.groups.turn {
		return context.Canceled
	}
	for _, record := range records {
		if c.groups.stored[record.Shard][record.Key] = record.Value; len(record.Value) == 0 {
			delete(c.groups.stored[record.Shard], record.Key)
		}
	}
	return nil
}
