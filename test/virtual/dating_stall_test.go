//go:build synctests

package virtual_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/store"
	"driftlog/test/virtual"
)

func TestAppendsWaitForNoListingOncePacksCanBePutAgain(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const step, patience = 50 * time.Millisecond, 10 * time.Second // with sound listings, acks go on within 7 s
		c.Start(1, shapes["one-lane"], smallNode)
		c.CreateTopic(orders, 1)
		producer := c.Client(kgo.ProducerBatchCompression(kgo.NoCompression()))
		var acks atomic.Int64
		go func() {
			for value := make([]byte, 800_000); t.Context().Err() == nil; time.Sleep(step) {
				if producer.ProduceSync(t.Context(), &kgo.Record{Topic: orders, Value: value}).FirstErr() == nil {
					acks.Add(1)
				}
			}
		}()
		longestGapIn := func(d time.Duration) (longest time.Duration) {
			for began, last := time.Now(), time.Now(); time.Since(began) < d; time.Sleep(step) {
				if longest = max(longest, time.Since(last)); acks.Swap(0) > 0 {
					last = time.Now()
				}
			}
			return longest
		}
		time.Sleep(5 * time.Second)

		healListings := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) { fate.Lost = r.Op == store.List })
		healPacks := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if r.Op == store.Put && strings.HasPrefix(r.Key, "packs/") {
				fate.Err = virtual.ErrInternal
			}
		})
		if gap := longestGapIn(50 * time.Second); gap < patience {
			t.Fatalf("appends have waited only %v for packing", gap)
		}
		healPacks()
		if gap := longestGapIn(30 * time.Second); gap > patience {
			t.Errorf("no ack came for %v", gap)
		} else {
			t.Logf("the longest gap was %v", gap)
		}
		healListings()
		c.Await("acks go on", func() bool { return acks.Load() > 0 })
	})
}
