package driver_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// overwritesLate refuses the first copy of a put, and lets the second replace the object long after.
type overwritesLate struct {
	store.Bucket
	puts *atomic.Int32
}

func (b overwritesLate) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if b.puts.Add(1) == 1 {
		return store.ErrExists
	}
	time.Sleep(time.Second)
	return b.Put(ctx, key, body)
}

func TestASecondWinnerOfAKeyIsReportedEvenAfterTheDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taken := driver.NewMemory()
		must(t, taken.Put(t.Context(), "overwritten", [][]byte{format.EncodeKnock(format.NewNonce())}))
		reported := make(chan string, 3)
		for key, bucket := range map[string]store.Bucket{
			"sound": driver.NewMemory(), "both won": checksThenWrites{driver.NewMemory()}, "overwritten": overwritesLate{taken, new(atomic.Int32)},
		} {
			client := driver.NewDriver(bucket, driver.DriverOptions{WonTwice: func(key string) { reported <- key }})
			store.Do(t.Context(), client, store.Request{Op: store.Claim, Key: key, Twins: 1, Body: [][]byte{format.EncodeKnock(format.NewNonce())}})
		}
		time.Sleep(time.Minute)
		var keys []string
		for len(reported) > 0 {
			keys = append(keys, <-reported)
		}
		if slices.Sort(keys); !slices.Equal(keys, []string{"both won", "overwritten"}) {
			t.Errorf("got %q", keys)
		}
	})
}
