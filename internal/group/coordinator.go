package group

import (
	"context"
	"log/slog"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// Topics is this node's view of the catalog, which may be behind but never goes back.
type Topics interface {
	TopicByName(name string) *catalog.Topic
	TopicByUUID(uuid [16]byte) *catalog.Topic
	TopicByID(id format.TopicID) *catalog.Topic
	AllTopics() []*catalog.Topic
	RefreshTopics(ctx context.Context) error
}

// Config is what a Coordinator needs from its node.
type Config struct {
	Topics Topics
	// StoreTime is the store's clock, or the zero time while that is not known.
	StoreTime func() time.Time
	Logger    *slog.Logger
}

// A Coordinator serves the shards whose lanes this node owns.
type Coordinator struct{ config Config }

func NewCoordinator(config Config) *Coordinator { return &Coordinator{config: config} }

// Run lets time pass for the open shards until ctx ends.
func (c *Coordinator) Run(ctx context.Context) { <-ctx.Done() }

// Open starts to serve a shard from its committed records. It keeps the map.
func (c *Coordinator) Open(shard format.Shard, records map[string][]byte, chain Chain) {}

// Close stops serving a shard.
func (c *Coordinator) Close(shard format.Shard) {}
