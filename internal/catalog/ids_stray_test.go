package catalog

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
)

func TestAFoldersMarkerAmongTheClaimsStopsNoProducer(t *testing.T) {
	bucket := driver.NewMemory()
	for _, key := range []string{format.IDBlocksPrefix, format.IDBlockKey(7)} {
		if err := bucket.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
	}
	if id, err := NewProducerIDs(driver.NewDriver(bucket, driver.DriverOptions{})).NewProducerID(t.Context()); id != 8*idsPerBlock {
		t.Errorf("the id is %d: %v", id, err)
	}
}
