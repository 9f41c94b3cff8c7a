package roster

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/routing"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
)

// withheld fails every get of one key.
type withheld struct {
	*storeio.Memory
	key string
}

func (b withheld) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if key == b.key {
		return nil, errors.New("403")
	}
	return b.Memory.Get(ctx, key, r)
}

func TestANodeJoinsAlthoughOneHeartbeatIsNeverServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		bucket := withheld{storeio.NewMemory(), format.HeartbeatKey(2)}
		if err := bucket.Put(ctx, bucket.key, nil); err != nil {
			t.Fatal(err)
		}
		var reported error
		roster := &Roster{
			Client: storeio.NewDriver(bucket, storeio.DriverOptions{}), View: func() *routing.View { return &routing.View{Self: &format.Statement{ID: 1}} },
			Update: func(func(Observer)) {}, Serving: func() bool { return false },
			Report: func(string) func(func() error) error {
				return func(round func() error) error {
					reported = round()
					return reported
				}
			},
		}
		if roster.Join(ctx); !errors.Is(reported, store.ErrGivenUp) {
			t.Fatal(reported)
		}
	})
}
