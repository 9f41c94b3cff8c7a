package catalog

import (
	"errors"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A node of an earlier build would take the catalog for damaged, whatever the value.
func TestAClusterCannotRequireIdempotenceOrNameACodecWhileAnEarlierBuildMayRun(t *testing.T) {
	client := newClient()
	first := format.CatalogSlot{Lanes: 1, Shards: make([]format.LaneID, format.Shards), Changes: []format.CatalogChange{{Action: format.RaiseVersion, Version: 2}}}
	c := open(client, 1)
	if err := errors.Join(store.Do(t.Context(), client, store.Request{Op: store.Put, Key: format.CatalogKey(0), Body: [][]byte{first.Encode()}}).Err, c.Refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"true", "false"} {
		wantRefusal(t, c, ConfigureCluster(setting(RequireIdempotence, value)), format.ErrNotRaised)
	}
	wantRefusal(t, c, ConfigureCluster(setting(CompressionType, "producer")), format.ErrNotRaised)
}
