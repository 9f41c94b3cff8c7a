package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"driftlog/internal/store"
)

// A Store is the object store that the nodes use. Each call makes one attempt.
type Store interface {
	Put(ctx context.Context, key string, body [][]byte) error
	List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error)
	Delete(ctx context.Context, keys []string) error
}

const (
	// barePutters each put again as soon as they are answered: about 900 samples in 20 s.
	barePutters = 4
	// minBarePutInterval keeps a fast store from being flooded.
	minBarePutInterval = 50 * time.Millisecond
	// usualSegmentRate is how many segments a node writes a second, if no meter says.
	usualSegmentRate = 40
)

// measureR times bare puts of a segment's size through the measured window, and apart from that through the quiet time before it.
func (r *run) measureR(window context.Context, brokers int) {
	if !sleep(window, r.Warmup-r.Quiet) {
		return
	}
	segmentRate := r.usage.segmentRate()
	if segmentRate == 0 || r.Warmup == 0 {
		segmentRate = float64(usualSegmentRate * brokers)
	}
	body := make([]byte, max(r.EventBytes, int(r.Rate*float64(r.EventBytes)/segmentRate)))
	rand.Read(body)
	r.barePutBytes.Store(int64(len(body)))

	var putters sync.WaitGroup
	var keys []string
	for i := range barePutters {
		key := fmt.Sprintf("bench/%s-%d", r.topic, i)
		keys = append(keys, key)
		putters.Go(func() { r.putUntilDone(window, key, body) })
	}
	putters.Wait()

	ctx, cancel := context.WithTimeout(context.WithoutCancel(window), cleanUpTimeout)
	defer cancel()
	if err := r.Store.Delete(ctx, keys); err != nil {
		r.clientErrors.add("deleting the bare puts", err)
	}
}

func (r *run) putUntilDone(window context.Context, key string, body []byte) {
	for window.Err() == nil {
		began := time.Now()
		// The last put is not cut short, or it could land after its key was deleted.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(window), cleanUpTimeout)
		err := r.Store.Put(ctx, key, [][]byte{body})
		cancel()
		if err != nil {
			r.clientErrors.add("bare put", err)
		} else if !r.measures(r.now()) {
			r.quietBarePuts.record(0, time.Since(began))
		} else {
			r.barePuts.record(0, time.Since(began))
		}
		sleep(window, minBarePutInterval-time.Since(began))
	}
}
