package sim

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"driftlog/internal/store"
)

// dayOne is what the store's clock reads when a run begins.
var dayOne = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A bucket is the store's content. As a [store.Client] it is the auditor's view: it answers at
// once, and never fails.
type bucket struct {
	*world
	objects map[string]object
	keys    []string // sorted
}

type object struct {
	data     []byte
	modified time.Time
}

func (b *bucket) Time() time.Time {
	if b.copies != nil {
		return clockZero.Add(b.now).Truncate(time.Second) // a recovery compares nodes' dates with the store's
	}
	return dayOne.Add(b.now).Truncate(time.Second)
}

func (b *bucket) Start(_ context.Context, r store.Request) store.Pending {
	call := store.Call{Request: r}
	result, _ := call.Observe(store.Send, b.apply(r))
	return decided(result)
}

type decided store.Result

func (d decided) Wait() store.Result { return store.Result(d) }

// apply carries out one attempt, atomically.
func (b *bucket) apply(r store.Request) store.Answer {
	stored, exists := b.objects[r.Key]
	switch {
	case r.Op == store.Get && !exists:
		return store.Answer{Err: store.ErrNotFound}
	case r.Op == store.Get:
		return store.Answer{Data: within(stored.data, r.Range)}
	case r.Op == store.Claim && exists:
		return store.Answer{Err: store.ErrExists}
	case r.Op == store.List:
		return store.Answer{Objects: b.list(r.Key, r.After, r.Limit)}
	case r.Op == store.Delete:
		b.delete(r.Keys)
	default:
		b.put(r.Key, bytes.Join(r.Body, nil))
	}
	return store.Answer{}
}

func within(data []byte, r store.Range) []byte {
	if r == (store.Range{}) {
		return slices.Clip(data)
	}
	size := int64(len(data))
	return slices.Clip(data[min(r.Offset, size):min(r.Offset+r.Length, size)])
}

func (b *bucket) put(key string, data []byte) {
	if i, found := slices.BinarySearch(b.keys, key); !found {
		b.keys = slices.Insert(b.keys, i, key)
	}
	b.objects[key] = object{data, b.Time()}
	b.copies.note(b.now, key, data)
	b.truth.landed(key, data)
}

func (b *bucket) list(prefix, after string, limit int) (listed []store.Object) {
	first, _ := slices.BinarySearch(b.keys, max(prefix, after+"\x00"))
	for _, key := range b.keys[first:] {
		if len(listed) == limit || !strings.HasPrefix(key, prefix) {
			break
		}
		listed = append(listed, store.Object{Key: key, Size: int64(len(b.objects[key].data)), Modified: b.objects[key].modified})
	}
	return listed
}

func (b *bucket) under(prefix string) []store.Object { return b.list(prefix, "", len(b.keys)) }

func (b *bucket) delete(keys []string) {
	for _, key := range keys {
		if i, found := slices.BinarySearch(b.keys, key); found {
			b.tracef("store deletes %s", key)
			b.keys = slices.Delete(b.keys, i, i+1)
			delete(b.objects, key)
			b.copies.note(b.now, key, nil)
			b.truth.deleted(key)
		}
	}
}
