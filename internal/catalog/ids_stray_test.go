package catalog

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
)

func TestAFoldersMarkerAmongTheClaimsStopsNoProducer(t *testing.T) {
	const newest = 1 << 40 // ahead of the clock
	bucket := driver.NewMemory()
	for _, key := range []string{format.IDBlocksPrefix, format.IDBlockKey(newest)} {
		if err := bucket.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
	}
	if id, err := NewProducerIDs(driver.NewDriver(bucket, driver.DriverOptions{})).NewProducerID(t.Context()); id != (newest+1)*IDsPerBlock {
		t.Errorf("the id is %d: %v", id, err)
	}
}
