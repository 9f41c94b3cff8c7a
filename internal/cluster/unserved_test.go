package cluster

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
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
		bucket, core := withheld{storeio.NewMemory(), format.MemberKey(2)}, NewCore(format.Member{ID: 1}, 0)
		if err := bucket.Put(ctx, bucket.key, nil); err != nil {
			t.Fatal(err)
		}
		var reported error
		roster := &Roster{
			Client: storeio.NewDriver(bucket, storeio.DriverOptions{}), View: core.View,
			Update: func(event func(*Core)) { event(core) }, Serving: func() bool { return false },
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

// A choosyLane cannot read the releases of lane 1.
type choosyLane struct {
	stubLane
	adopted []format.LaneID
}

func (l *choosyLane) Adopt(from format.LaneSlot, _ []byte, _ func() lane.Catalog) error {
	if from.Lane == 1 {
		return store.ErrGivenUp
	}
	l.adopted = append(l.adopted, from.Lane)
	return nil
}

func TestAReleaseThatIsNeverServedHoldsUpNoOther(t *testing.T) {
	l, view := &choosyLane{}, viewWith(Role{Action: Keep})
	source := Route{Holdings: &format.Holdings{Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 0}}}}
	view.Lanes = append(view.Lanes[:1], source, source)
	if err := newOwnerships().Begin(0, l, &format.Holdings{}).Receive(view); err == nil || !slices.Equal(l.adopted, []format.LaneID{2}) {
		t.Fatalf("adopted from %v: %v", l.adopted, err)
	}
}
