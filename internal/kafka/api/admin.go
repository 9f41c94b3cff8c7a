package api

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// This file is what the APIs that change topics share.

// Admin changes the catalog.
type Admin interface {
	// Bind is [catalog.Catalog.Bind].
	Bind(ctx context.Context, arrivedAt time.Time) context.Context
	// These validate their arguments, and with dryRun do only that. They return once the
	// change is in the store, and in force on the lanes or the context is nearly over.
	CreateTopic(ctx context.Context, name string, partitions int32, overrides map[string]string, dryRun bool) (*catalog.Topic, error)
	CreateOnFirstUse(ctx context.Context, name string) error
	GrowTopic(ctx context.Context, id format.TopicID, partitions int32, dryRun bool) error
	// ConfigureTopic calls edit on a copy of the newest overrides, again if it loses a race.
	ConfigureTopic(ctx context.Context, id format.TopicID, edit func(overrides map[string]string), dryRun bool) error
	ConfigureCluster(ctx context.Context, edit func(overrides map[string]string), dryRun bool) error
	DeleteTopic(ctx context.Context, id format.TopicID) error
}

var (
	errRepeated    = compat.Refuse(kerr.InvalidRequest.Code, "the request names this more than once")
	errNullSetting = compat.Refuse(kerr.InvalidConfig.Code, "a setting needs a value")
)

// repeats returns the keys that more than one item has. Kafka refuses all such items.
func repeats[Item any, Key comparable](items []Item, keyOf func(Item) Key) map[Key]bool {
	repeated := make(map[Key]bool, len(items))
	for _, item := range items {
		key := keyOf(item)
		_, repeated[key] = repeated[key]
	}
	return repeated
}

// sideBySide makes a request's changes to the catalog, which then share their trips to the store.
// One after another, ten would take longer than a request may.
func sideBySide[Asked, Outcome any](items []Asked, change func(Asked) Outcome) []Outcome {
	const maxChangesAtOnce = 256
	outcomes := make([]Outcome, len(items))
	var changes errgroup.Group
	changes.SetLimit(maxChangesAtOnce)
	for i, asked := range items {
		changes.Go(func() error {
			outcomes[i] = change(asked)
			return nil
		})
	}
	_ = changes.Wait() // errors are outcomes
	return outcomes
}
