package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/cluster/storecheck"
	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestANodeThatWakesInAnotherClustersBucketChangesNothingThere(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := driver.NewMemory()
			n := assembleDeafNode(t, bucket)
			must(t, bucket.Put(t.Context(), "theirs", [][]byte{{1}}))
			if replaced {
				must(t, bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{ID: format.NewNonce()}.Encode()}))
			}
			time.Sleep(2 * pause.Long) // nothing of the node runs meanwhile

			for _, r := range []store.Request{
				{Op: store.Delete, Keys: []string{"theirs"}},
				{Op: store.Claim, Key: format.SlotKey(0, format.Position{}), Body: [][]byte{format.Seal{}.Encode()}},
			} {
				if err := store.Do(t.Context(), n.store, r).Err; replaced && !errors.Is(err, storecheck.ErrReplaced) || !replaced && err != nil {
					t.Errorf("%v gave %v; the bucket was replaced: %v", r.Op, err, replaced)
				}
			}
			if _, err := bucket.Get(t.Context(), "theirs", store.Range{}); (err == nil) != replaced {
				t.Errorf("a get of what it deleted gave %v; the bucket was replaced: %v", err, replaced)
			}
		})
	}
}

func TestABucketThatHasLostOnlyTheClustersRecordIsNotTakenForEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := driver.NewMemory()
		n := assembleDeafNode(t, bucket)
		go n.checks.WatchBucket(t.Context())
		must(t, bucket.Delete(t.Context(), []string{format.ClusterKey}))
		time.Sleep(time.Minute)
		must(t, n.checks.HoldWrite(t.Context()))

		must(t, bucket.Put(t.Context(), format.MarkKey, [][]byte{format.EncodeMark(format.NewNonce())}))
		time.Sleep(3 * time.Second)
		if err := n.checks.HoldWrite(t.Context()); !errors.Is(err, storecheck.ErrReplaced) {
			t.Errorf("with another cluster's mark in the bucket, a write gets %v", err)
		}
	})
}
