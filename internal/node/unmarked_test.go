package node

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/store/driver"
)

func TestAClusterWithoutAMarkServesAgainOnceItsRecordIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, record := driver.NewMemory(), [][]byte{format.Cluster{ID: format.NewNonce()}.Encode()}
		must(t, bucket.Put(t.Context(), format.ClusterKey, record))
		topics := catalog.New(driver.NewDriver(bucket, driver.DriverOptions{}), func() catalog.Layout { return catalog.Layout{} }, func() {})
		must(t, topics.Change(t.Context(), catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
		n := assembleDeafNode(t, bucket)
		go n.checks.WatchBucket(t.Context())
		time.Sleep(time.Second)
		must(t, bucket.Delete(t.Context(), []string{format.ClusterKey}))
		time.Sleep(5 * time.Second)
		must(t, bucket.Put(t.Context(), format.ClusterKey, record))
		time.Sleep(time.Minute)
		if err := n.checks.HoldWrite(t.Context()); err != nil {
			t.Errorf("a write gets: %v", err)
		}
		must(t, bucket.Delete(t.Context(), []string{format.CatalogKey(0), format.ClusterKey}))
		time.Sleep(5 * time.Second)
		if n.checks.HoldWrite(t.Context()) == nil {
			t.Error("the node goes on in an emptied bucket")
		}
	})
}
