package driver_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

type ignoresCondition struct{ store.Bucket }

func (b ignoresCondition) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	return b.Put(ctx, key, body)
}

type checksThenWrites struct{ store.Bucket }

func (b checksThenWrites) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if _, err := b.Get(ctx, key, store.Range{}); err == nil {
		return store.ErrExists
	}
	time.Sleep(time.Millisecond)
	return b.Put(ctx, key, body)
}

type listsBackwards struct{ store.Bucket }

func (b listsBackwards) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	objects, err := b.Bucket.List(ctx, prefix, after, limit)
	slices.Reverse(objects)
	return objects, err
}

type readsStale struct{ store.Bucket }

func (readsStale) Get(context.Context, string, store.Range) ([]byte, error) {
	return nil, store.ErrNotFound
}

type neverDeletes struct{ store.Bucket }

func (neverDeletes) Delete(context.Context, []string) error { return errors.New("500 InternalError") }

func TestDeletesThatFailKeepNoNodeFromStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := driver.Prove(t.Context(), neverDeletes{driver.NewMemory()}); err != nil || time.Since(began) > time.Second {
			t.Errorf("after %v the proof gave %v", time.Since(began), err)
		}
	})
}

func TestTheProofRefusesUnsafeStoresAndTidiesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := driver.NewMemory()
		wantRefusal(t, driver.Prove(t.Context(), ignoresCondition{m}), "atomic conditional writes")
		wantRefusal(t, driver.Prove(t.Context(), checksThenWrites{m}), "atomic conditional writes")
		wantRefusal(t, driver.Prove(t.Context(), listsBackwards{m}), "sorted listings")
		wantRefusal(t, driver.Prove(t.Context(), readsStale{m}), "strongly consistent")
		wantListing(t, m, "", "", 1)
	})
}

func TestTheProofNamesAWrongBucketOrKey(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{StrictBuckets: true, Buckets: []string{"driftlog"}, AccessKey: "test"})
	wantRefusal(t, driver.Prove(t.Context(), open(t, "s3://elsewhere", endpoint)), `no bucket "elsewhere"`)
	t.Setenv("AWS_ACCESS_KEY_ID", "wrong")
	wantRefusal(t, driver.Prove(t.Context(), open(t, localURL, endpoint)), "check AWS_ACCESS_KEY_ID")
}

func TestAnUnreachableStoreIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for f, limit := range map[fate]time.Duration{hang: 20 * time.Second, {refusal: errInternal}: time.Second} {
			b, start := newSlowBucket(roundTrip), time.Now()
			b.script(func(store.Op, int) fate { return f })
			err := driver.Prove(t.Context(), b)
			if took := time.Since(start); err == nil || errors.Is(err, store.ErrMisconfigured) || took > limit {
				t.Errorf("got %v after %v", err, took)
			}
		}
	})
}

func TestTheProofTakesThreeRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		must(t, driver.Prove(t.Context(), newSlowBucket(roundTrip)))
		if trips := time.Since(start) / roundTrip; trips != 3 {
			t.Errorf("it took %d", trips)
		}
	})
}

var everyPassingFault = localstore.Faults{
	ConflictShare: 0.1, ErrorBeforeShare: 0.1, ErrorAfterShare: 0.1, LostAnswerShare: 0.1,
	LateWriteShare: 0.1, LateWriteDelay: localstore.Span{Max: 20 * time.Millisecond},
}

func TestTheProofPassesThroughFaults(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{Faults: everyPassingFault})
	b := open(t, localURL, endpoint)
	for range 10 {
		must(t, driver.Prove(t.Context(), b))
	}
}
