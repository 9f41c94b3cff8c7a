package main

import (
	"errors"
	"io"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
	"driftlog/internal/tools/recovery"
)

func TestNoRecoveryIsWrittenToAStoreThatIsKnownToBeUnsafe(t *testing.T) {
	ctx, f := t.Context(), recoverFlags{bucket: bucketFlags{url: "file://" + t.TempDir()}, options: recovery.Options{MaxLag: recovery.DefaultMaxLag}}
	bucket, err := f.bucket.open(ctx)
	if err != nil {
		t.Fatal(err)
	}
	first := format.CatalogSlot{Lanes: 1, Shards: make([]format.LaneID, format.Shards), Changes: []format.CatalogChange{{Action: format.RaiseVersion, Version: 2}}}
	err = errors.Join(bucket.Put(ctx, format.CatalogKey(0), [][]byte{first.Encode()}),
		race.Record(ctx, driver.NewDriver(bucket, driver.DriverOptions{}), format.UnsafeStoreKey, "two puts won"))
	if _, dry := f.run(ctx, io.Discard); err != nil || dry != nil {
		t.Fatal(err, dry)
	}
	f.yes = true
	_, err = f.run(ctx, io.Discard)
	if _, refused := errors.AsType[*race.Unsafe](err); !refused {
		t.Errorf("got %v", err)
	}
}
