package recovery

import (
	"context"
	"errors"
	"strings"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// withDeleted shows a bucket in which deleted objects are as they last were. It is only for reading.
type withDeleted struct {
	store.Bucket
	versions store.Versions
	// shows picks the keys to list, and the deleted objects to read.
	shows func(store.KeyHistory) bool
}

// versionSign joins a key to the id of the version that a get is for.
const versionSign = "?version="

func (b withDeleted) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if key, id, exact := strings.Cut(key, versionSign); exact {
		return b.versions.GetVersion(ctx, key, id, r)
	}
	data, err := b.Bucket.Get(ctx, key, r)
	if !errors.Is(err, store.ErrNotFound) {
		return data, err
	}
	keys, _, err := b.versions.ListVersions(ctx, key, "")
	if err != nil {
		return nil, err
	} else if len(keys) == 0 || keys[0].Versions[0].Key != key || !b.shows(keys[0]) {
		return nil, store.ErrNotFound
	}
	return b.versions.GetVersion(ctx, key, keys[0].Versions[0].ID, r)
}

func (b withDeleted) List(ctx context.Context, prefix, after string, limit int) (objects []store.Object, err error) {
	after, _, _ = store.ParseCursor(after)
	keys, more, err := b.versions.ListVersions(ctx, prefix, after)
	for _, h := range keys {
		if after = h.Versions[0].Key; len(objects) < limit && b.shows(h) {
			objects = append(objects, h.Versions[0].Object)
		}
	}
	if more && len(objects) < limit {
		return objects, &store.ShortPage{Cursor: store.Cursor(after, "")}
	}
	return objects, err
}

func rawClientOf(bucket store.Bucket) store.Client {
	return store.Impatient(driver.NewDriver(bucket, driver.DriverOptions{}))
}
