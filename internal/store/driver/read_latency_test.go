package driver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
)

// A latePutBucket answers each put six seconds after it has landed.
type latePutBucket struct{ *Memory }

func (b latePutBucket) Put(ctx context.Context, key string, body [][]byte) error {
	defer time.Sleep(6 * time.Second)
	return b.Memory.Put(ctx, key, body)
}

func TestSlowPutsAreNoPartOfTheLatencyOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDriver(latePutBucket{NewMemory()}, DriverOptions{})
		for range trustedSamples {
			store.Do(t.Context(), d, store.Request{Op: store.Get, Class: store.Flush, Key: "a", Range: store.Range{Length: 1}})
			store.Do(t.Context(), d, store.Request{Op: store.Put, Class: store.Flush, Key: "a", Body: [][]byte{{1}}})
		}
		if h := d.Health(); h.Latency < 6*time.Second || h.ReadLatency > 0 {
			t.Errorf("the latency is %v, and that of reads %v", h.Latency, h.ReadLatency)
		}
		time.Sleep(time.Minute) // for the twins
	})
}
