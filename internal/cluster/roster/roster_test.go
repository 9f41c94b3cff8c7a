package roster

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// withheld fails every get of one key.
type withheld struct {
	*driver.Memory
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
		bucket := withheld{driver.NewMemory(), format.HeartbeatKey(2)}
		if err := bucket.Put(ctx, bucket.key, nil); err != nil {
			t.Fatal(err)
		}
		var reported error
		roster := &Roster{
			Client: driver.NewDriver(bucket, driver.DriverOptions{}), View: func() *routing.View { return &routing.View{Self: &format.Statement{ID: 1}} },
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

// readers notes whose heartbeats were read.
type readers struct {
	store.Client
	keys []string
}

func (c *readers) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op == store.Get {
		c.keys = append(c.keys, r.Key)
		r.Key = "nothing"
	}
	return c.Client.Start(ctx, r)
}

func TestTheLivingAreToldFromTheDeadWhateverDateTheAnswersHave(t *testing.T) {
	for name, date := range map[string]func() time.Time{
		"right":    time.Now,
		"fast":     func() time.Time { return time.Now().Add(40 * time.Second) },
		"far fast": func() time.Time { return time.Now().Add(time.Hour) },
		"slow":     func() time.Time { return time.Now().Add(-time.Hour) },
		"none":     func() time.Time { return time.Time{} },
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &readers{Client: store.Dated(driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), date)}
			roster := &Roster{
				Client: client, View: func() *routing.View { return &routing.View{Self: &format.Statement{ID: 1}} },
				Update: func(func(Observer)) {}, Serving: func() bool { return false },
			}
			dead, living := format.HeartbeatKey(2), format.HeartbeatKey(3)
			put(t.Context(), roster.Client, dead, nil)
			time.Sleep(deleteAfter)
			put(t.Context(), roster.Client, living, nil)
			time.Sleep(quietInterval)
			roster.Join(t.Context())
			if doomed := *roster.dead.Load(); !slices.Equal(client.keys, []string{format.HeartbeatKey(1), living}) || !slices.Equal(doomed, []string{dead, format.TrialKey(2)}) {
				t.Errorf("%s: it read %v, and would delete %v", name, client.keys, doomed)
			}
		})
	}
}

// throttling answers every get with a 503.
type throttling struct{ *driver.Memory }

func (throttling) Get(context.Context, string, store.Range) ([]byte, error) {
	return nil, store.ErrThrottled
}

func TestARefusedHeartbeatHoldsUpNoRoundOnAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view, began := &routing.View{Sought: []format.NodeID{2, 3}}, time.Now()
		roster := &Roster{Client: driver.NewDriver(throttling{driver.NewMemory()}, driver.DriverOptions{}), View: func() *routing.View { return view }}
		if err := roster.readUnreachable(t.Context()); err != nil || time.Since(began) >= AlertBeatInterval {
			t.Errorf("the round ended after %v: %v", time.Since(began), err)
		}
	})
}
