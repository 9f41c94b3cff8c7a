package laneio

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

// failingGets answers each get with what a function gives.
type failingGets struct {
	*storeio.Memory
	answer func(key string) error
}

func (b failingGets) Get(_ context.Context, key string, _ store.Range) ([]byte, error) {
	return nil, b.answer(key)
}

func TestASpillIsTakenForLostOnlyIfTheStoreRefusesItAlone(t *testing.T) {
	refused := errors.New("403")
	for name, c := range map[string]struct {
		spill, others error
		lost          bool
	}{
		"refused":    {refused, store.ErrNotFound, true},
		"throttled":  {store.ErrThrottled, store.ErrNotFound, false},
		"store away": {refused, refused, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := failingGets{storeio.NewMemory(), func(key string) error {
				if key == format.ClusterKey {
					return c.others
				}
				return c.spill
			}}
			_, err := NewRecaller(storeio.NewDriver(bucket, storeio.DriverOptions{}), 1<<20).spill(spillName{payments, format.SpillRef{Producers: 1}})
			if err == nil || errors.Is(err, format.ErrDamaged) != c.lost {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
