package driver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

func TestEachClusterListsItsOwnKeysInOrderAndInFullPages(t *testing.T) {
	bucket := NewMemory()
	marks := []format.Mark{"", "0123456789abcdef", "fedcba9876543210"}
	keys := map[format.Mark][]string{}
	for slot := range 3000 {
		mark, key := marks[slot%7%3], format.SlotKey(0, format.Position{Slot: format.Slot(slot / 2)})
		keys[mark] = append(keys[mark], key)
		if err := bucket.Put(t.Context(), mark.Stored(key), nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, mark := range marks {
		want := slices.Compact(keys[mark])
		for _, limit := range []int{1, 17, store.MaxListKeys} {
			var got []string
			for after, full := format.EpochSlotsPrefix(0, 0), true; full && len(got) < 40*limit; {
				page, err := listMarked(t, bucket, mark, format.SlotsPrefix(0), after, limit)
				if full = len(page) == limit; err != nil {
					t.Fatal(err)
				}
				for _, object := range page {
					got, after = append(got, object.Key), object.Key
				}
			}
			if !slices.Equal(got, want[:min(len(want), 40*limit)]) {
				t.Errorf("mark %q, %d at a time: listed %d keys of %d, or the wrong ones", mark, limit, len(got), len(want))
			}
		}
	}
}

func listMarked(t *testing.T, bucket store.Bucket, mark format.Mark, prefix, after string, limit int) ([]store.Object, error) {
	d := NewDriver(bucket, DriverOptions{})
	d.UseMark(mark, nil)
	listed := store.Do(t.Context(), d, store.Request{Op: store.List, Key: prefix, After: after, Limit: limit})
	return listed.Listing()
}

// interrupted fails its first put-if-absent, after a call of meanwhile.
type interrupted struct {
	store.Bucket
	first     sync.Once
	meanwhile func()
}

func (b *interrupted) PutIfAbsent(ctx context.Context, key string, body [][]byte) (err error) {
	if b.first.Do(func() { b.meanwhile(); err = errors.New("reset") }); err != nil {
		return err
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

// With the mark, that key is the catalog's first slot, and no node would ever start. A retry stands for a twin that gets a core late.
func TestNoAttemptToPutTheMarkGoesToAMarkedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		object, bucket := format.EncodeMark(format.NewNonce()), &interrupted{Bucket: NewMemory()}
		d := NewDriver(bucket, DriverOptions{})
		bucket.meanwhile = func() { d.UseMark(format.MarkIn(object), nil) }
		store.Do(t.Context(), d, store.Request{Op: store.Claim, Class: store.Flush, Key: format.MarkKey, Body: [][]byte{object}})
		if stored, err := bucket.List(t.Context(), "", "", store.MaxListKeys); err != nil || len(stored) != 1 || stored[0].Key != format.MarkKey {
			t.Errorf("the bucket has %v (%v)", stored, err)
		}
	})
}

func TestAMessageNamesObjectsAsTheyAreStored(t *testing.T) {
	const mark = format.Mark("0123456789abcdef")
	pack := format.PackID{Number: 11}
	names := map[string]string{
		format.SlotKey(1, format.Position{}):              "segments/00001/0000000000/s0000000000000000000.0123456789abcdef",
		format.CheckpointKey(1, format.Position{}):        "checkpoints/00001/2147483647/s9223372036854775807.0123456789abcdef",
		format.CheckpointPartKey(1, format.Position{}, 2): "checkpoint-parts/00001/0000000000/s0000000000000000000/00002.0123456789abcdef",
		format.CatalogCheckpointKey(3):                    "marked-catalog-checkpoints/9223372036854775804.0123456789abcdef",
	}
	for _, key := range []string{format.OpenKey(1, 2), format.CatalogKey(3), pack.Key(), pack.SparseKey(), format.SpillRef{}.Key(format.Partition{})} {
		names[key] = key + "." + string(mark)
	}
	for _, key := range []string{format.CheckpointsPrefix(1), format.EpochSlotsPrefix(1, 2), format.TrialKey(1), format.BrokerKey(1), format.IDBlockKey(1)} {
		names[key] = key
	}
	for key, stored := range names {
		for _, named := range []string{key, stored} {
			if got := StoredKeysIn("object "+named+": lost", mark); got != "object "+stored+": lost" {
				t.Errorf("%s gave %q", named, got)
			}
		}
	}
}

func TestAListingShowsNoKeyThatAGetWouldMiss(t *testing.T) {
	const mark = format.Mark("0123456789abcdef")
	for prefix, keys := range map[string][]string{
		format.CatalogCheckpointsPrefix: {format.CatalogCheckpointKey(64), format.CatalogCheckpointKey(32)},
		format.CheckpointsPrefix(0):     {format.CheckpointKey(0, format.Position{Epoch: 1}), format.CheckpointKey(0, format.Position{Slot: 9})},
		format.CheckpointPartsPrefix(0): {format.CheckpointPartKey(0, format.Position{}, 1), format.PartsGuardKey(0)},
		format.SlotsPrefix(0):           {format.SlotKey(0, format.Position{Slot: 9}), format.SlotKey(0, format.Position{Epoch: 1})},
	} {
		bucket := NewMemory()
		for _, key := range keys {
			for _, stored := range []string{mark.Stored(key), key, key + "." + string(mark), mark.StoredPrefix(key), mark.StoredPrefix(prefix)} {
				if err := bucket.Put(t.Context(), stored, nil); err != nil {
					t.Fatal(err)
				}
			}
		}
		for i, after := range []string{"", keys[0], keys[1]} {
			listed, err := listMarked(t, bucket, mark, prefix, after, store.MaxListKeys)
			if err != nil || !slices.EqualFunc(listed, keys[i:], func(o store.Object, key string) bool { return o.Key == key }) {
				t.Errorf("%s after %q has %v, %v", prefix, after, listed, err)
			}
		}
	}
}
