package node

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/test/known"
)

func TestAClusterWithoutAMarkServesAgainOnceItsRecordIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, record := driver.NewMemory(), [][]byte{format.Cluster{ID: format.NewNonce()}.Encode()}
		must(t, bucket.Put(t.Context(), format.ClusterKey, record))
		n := assembleDeafNode(t, bucket)
		go n.checks.WatchBucket(t.Context())
		must(t, bucket.Delete(t.Context(), []string{format.ClusterKey}))
		time.Sleep(5 * time.Second)
		must(t, bucket.Put(t.Context(), format.ClusterKey, record))
		time.Sleep(time.Minute)
		if err := n.checks.HoldWrite(t.Context()); err != nil {
			known.Shows(t, "unmarked-record-lost", "a write gets: %v", err)
		}
	})
}
