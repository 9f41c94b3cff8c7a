package driver_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

func TestMemoryConforms(t *testing.T) {
	conform(t, func(*testing.T) store.Bucket { return driver.NewMemory() })
}

func TestFileConforms(t *testing.T) {
	conform(t, func(t *testing.T) store.Bucket { return open(t, "file://"+t.TempDir(), "") })
}

func TestLocalStoreConforms(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{})
	conformS3(t, localstore.DefaultBucket, endpoint)
}

func TestALocalStoreInSeveralPartsConforms(t *testing.T) {
	parts := make([]string, 3)
	for i := range parts {
		_, parts[i] = serve(t, localstore.Config{})
	}
	router, err := localstore.NewRouter(parts)
	must(t, err)
	conformS3(t, localstore.DefaultBucket, serveHandler(t, router))
}

func conformS3(t *testing.T, bucket, endpoint string) {
	prefixes := 0
	conform(t, func(t *testing.T) store.Bucket {
		prefixes++
		return open(t, fmt.Sprintf("s3://%s/%d", bucket, prefixes), endpoint)
	})
}

// conform checks what Bucket promises, each time on an empty one.
func conform(t *testing.T, empty func(*testing.T) store.Bucket) {
	for name, check := range map[string]func(*testing.T, store.Bucket){
		"a put replaces, and a put-if-absent does not": putsReplaceOrRefuse,
		"one of many racing puts wins":                 oneRacerWins,
		"a range is cut at the end":                    rangesAreCut,
		"a body is its parts in order":                 partsAreJoined,
		"listings are in key order":                    listingsAreSorted,
		"a listing may be longer than a page":          listingsSpanPages,
		"a key may have any character":                 keysAreEscaped,
		"a deleted key is free again":                  deletingFreesKeys,
		"objects are dated by the store's clock":       objectsAreDated,
		"the proof passes and leaves nothing":          proofPasses,
	} {
		t.Run(name, func(t *testing.T) { check(t, empty(t)) })
	}
}

func putsReplaceOrRefuse(t *testing.T, b store.Bucket) {
	wantMissing(t, b, "a/key")
	must(t, b.PutIfAbsent(t.Context(), "a/key", body("first")))
	if err := b.PutIfAbsent(t.Context(), "a/key", body("second")); !errors.Is(err, store.ErrExists) {
		t.Errorf("a second put-if-absent: %v", err)
	}
	wantObject(t, b, "a/key", store.Range{}, "first")
	must(t, b.Put(t.Context(), "a/key", body("third")))
	wantObject(t, b, "a/key", store.Range{}, "third")
	must(t, b.Put(t.Context(), "a/empty", nil))
	wantObject(t, b, "a/empty", store.Range{}, "")
}

func oneRacerWins(t *testing.T, b store.Bucket) {
	const races, racers = 20, 8
	for race := range races {
		key := fmt.Sprintf("race/%d/key", race)
		var wins atomic.Int32
		var wg sync.WaitGroup
		for range racers {
			wg.Go(func() {
				nonce := rand.Text()
				if b.PutIfAbsent(t.Context(), key, body(nonce)) == nil {
					wins.Add(1)
					wantObject(t, b, key, store.Range{}, nonce)
				}
			})
		}
		wg.Wait()
		if wins.Load() != 1 {
			t.Fatalf("%d puts won %s", wins.Load(), key)
		}
	}
}

func rangesAreCut(t *testing.T, b store.Bucket) {
	must(t, b.Put(t.Context(), "digits", body("0123456789")))
	for r, want := range map[store.Range]string{
		{Offset: 0, Length: 1}:   "0",
		{Offset: 2, Length: 3}:   "234",
		{Offset: 7}:              "789",
		{Offset: 8, Length: 100}: "89",
		{Offset: 10, Length: 1}:  "",
		{Offset: 99, Length: 5}:  "",
	} {
		wantObject(t, b, "digits", r, want)
	}
	if _, err := b.Get(t.Context(), "missing", store.Range{Offset: 5, Length: 5}); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a range of a missing object: %v", err)
	}
}

func partsAreJoined(t *testing.T, b store.Bucket) {
	whole := make([]byte, 5<<20)
	rand.Read(whole)
	parts := [][]byte{nil, whole[:3<<20], {}}
	parts = slices.AppendSeq(parts, slices.Chunk(whole[3<<20:], 500))
	for _, key := range []string{"once", "again"} { // the first put must leave the parts alone
		must(t, b.PutIfAbsent(t.Context(), key, parts))
		if got, err := b.Get(t.Context(), key, store.Range{}); err != nil || !bytes.Equal(got, whole) {
			t.Errorf("%s reads back as %d other bytes, %v", key, len(got), err)
		}
	}
}

func listingsAreSorted(t *testing.T, b store.Bucket) {
	keys := []string{"a-b", "a.c/1", "a/1", "a/10", "a/2", "a/b/1", "a/c", "a0", "a_", "b/1"}
	for _, key := range slices.Backward(keys) {
		must(t, b.Put(t.Context(), key, body(key)))
	}
	wantListing(t, b, "", "", 100, keys...)
	wantListing(t, b, "a/", "", 1, "a/1")
	wantListing(t, b, "a/1", "", 100, "a/1", "a/10")
	wantListing(t, b, "a/", "a/10", 2, "a/2", "a/b/1")
	wantListing(t, b, "a/", "a/b/0", 100, "a/b/1", "a/c")
	wantListing(t, b, "b/", "a/2", 100, "b/1")
	wantListing(t, b, "a/", "a/c", 100)
	wantListing(t, b, "nothing/here/", "", 100)
}

func listingsSpanPages(t *testing.T, b store.Bucket) {
	const writers = 32
	keys := make([]string, store.MaxListKeys+2)
	for i := range keys {
		keys[i] = fmt.Sprintf("many/%04d", i)
	}
	var wg sync.WaitGroup
	for share := range slices.Chunk(keys, len(keys)/writers) {
		wg.Go(func() {
			for _, key := range share {
				if err := b.Put(t.Context(), key, body(key)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	wantListing(t, b, "many/", "", len(keys)-1, keys[:len(keys)-1]...)
	must(t, b.Delete(t.Context(), keys[:store.MaxDeleteKeys]))
	wantListing(t, b, "many/", "", len(keys), keys[store.MaxDeleteKeys:]...)
}

// The prefix is the operator's to choose.
func keysAreEscaped(t *testing.T, b store.Bucket) {
	const first, second = "a b+c%41&d=?#é/1", "a b+c%41&d=?#é/2"
	for _, key := range []string{first, second} {
		must(t, b.PutIfAbsent(t.Context(), key, body(key)))
		wantObject(t, b, key, store.Range{}, key)
	}
	wantListing(t, b, "a b+c%41&", first, 100, second)
	must(t, b.Delete(t.Context(), []string{second}))
	wantListing(t, b, "", "", 100, first)
}

func deletingFreesKeys(t *testing.T, b store.Bucket) {
	must(t, b.Put(t.Context(), "a/b/doomed", body("old")))
	must(t, b.Put(t.Context(), "a/kept", body("a/kept")))
	must(t, b.Delete(t.Context(), []string{"a/b/doomed", "never/there"}))
	must(t, b.Delete(t.Context(), nil))
	wantMissing(t, b, "a/b/doomed")
	wantListing(t, b, "", "", 100, "a/kept")
	must(t, b.PutIfAbsent(t.Context(), "a/b/doomed", body("new")))
}

func objectsAreDated(t *testing.T, b store.Bucket) {
	must(t, b.Put(t.Context(), "key", body("x")))
	listed, err := b.List(t.Context(), "", "", 1)
	must(t, err)
	if age := b.Time().Sub(listed[0].Modified); b.Time().IsZero() || age.Abs() > time.Hour {
		t.Errorf("an object just written is dated %v at %v", listed[0].Modified, b.Time())
	}
}

func proofPasses(t *testing.T, b store.Bucket) {
	must(t, driver.Prove(t.Context(), b))
	wantListing(t, b, "", "", 100)
}

func wantObject(t *testing.T, b store.Bucket, key string, r store.Range, want string) {
	t.Helper()
	if got, err := b.Get(t.Context(), key, r); err != nil || string(got) != want {
		t.Errorf("%s at %+v is %q, %v; want %q", key, r, got, err, want)
	}
}

func wantMissing(t *testing.T, b store.Bucket, key string) {
	t.Helper()
	if got, err := b.Get(t.Context(), key, store.Range{}); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("%s is %q, %v; want it missing", key, got, err)
	}
}

// wantListing expects each object to hold its own key.
func wantListing(t *testing.T, b store.Bucket, prefix, after string, limit int, want ...string) {
	t.Helper()
	listed := store.Do(t.Context(), driver.NewDriver(b, driver.DriverOptions{}), store.Request{Op: store.List, Key: prefix, After: after, Limit: limit})
	got, err := listed.Listing()
	same := func(o store.Object, key string) bool { return o.Key == key && o.Size == int64(len(key)) }
	if err != nil || !slices.EqualFunc(got, want, same) {
		t.Errorf("%d of %q after %q are %v, %v; want %q", limit, prefix, after, got, err, want)
	}
}
