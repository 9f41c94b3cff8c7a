package catalog

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/storeio"
)

func TestAFoldersMarkerAmongTheClaimsStopsNoProducer(t *testing.T) {
	bucket := storeio.NewMemory()
	for _, key := range []string{format.IDBlocksPrefix, format.IDBlockKey(7)} {
		if err := bucket.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
	}
	if id, err := NewProducerIDs(storeio.NewDriver(bucket, storeio.DriverOptions{})).New(t.Context()); id != 8*idsPerBlock {
		t.Errorf("the id is %d: %v", id, err)
	}
}
