package laneio

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// maxLanesReadAtOnce bounds a survey's memory, and its requests.
const maxLanesReadAtOnce = 8

// Demands are what some lanes show that the rest of the bucket must have.
type Demands struct {
	CatalogSlots int64
	Needs        format.Needs
}

// ReadDemands folds each lane as far as it can be read. Damage is no error here, since the lane's next owner will report it.
func ReadDemands(ctx context.Context, client store.Client, lanes []format.LaneID) (Demands, error) {
	var all Demands
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(maxLanesReadAtOnce)
	for _, id := range lanes {
		reads.Go(func() error {
			state, err := fold.ReadBare(ctx, client, id)
			mu.Lock()
			defer mu.Unlock()
			all = Demands{max(all.CatalogSlots, state.CatalogSlots), all.Needs.With(state.Needs...)}
			if errors.Is(err, format.ErrDamaged) {
				return nil
			}
			return err
		})
	}
	err := reads.Wait()
	return all, err
}
