package store

import (
	"context"
	"time"
)

// Versions reads what a bucket with versioning has kept. Each method makes one attempt, as a [Bucket]'s does.
type Versions interface {
	// ListVersions returns, in key order, the first few keys that have the prefix and sort after a key. If there are more, it returns one at least.
	ListVersions(ctx context.Context, prefix, after string) (keys []KeyHistory, more bool, err error)
	GetVersion(ctx context.Context, key, id string, r Range) ([]byte, error)
}

// A KeyHistory is what a key has held.
type KeyHistory struct {
	// Versions has one at least, and the newest first.
	Versions []Version
	// Deleted is when the newest was, by the store's clock. It is zero if that is the key's current object.
	Deleted time.Time
}

// A Version is an object that a key holds, or once did.
type Version struct {
	Object
	ID string
}
