package api

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/kafka/compat"
)

// This file is what the APIs that change topics share.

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
