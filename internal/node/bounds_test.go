package node

import (
	"errors"
	"math"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestANodeWritesNothingThatCouldNotBeReadBack(t *testing.T) {
	bucket := driver.NewMemory()
	n := assembleDeafNode(t, bucket)
	open := format.Open{Epoch: math.MaxInt32}
	key := format.OpenKey(open.Lane, open.Epoch)
	result := store.Do(t.Context(), n.store, store.Request{Op: store.Claim, Key: key, Body: [][]byte{open.Encode()}})
	if _, err := bucket.Get(t.Context(), key, store.Range{}); result.Err == nil || !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("the put gave %+v, and a get %v", result, err)
	}
}
