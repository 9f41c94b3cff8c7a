package driver_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

// largePut has parts that are larger than a drop, smaller, and empty.
func largePut(key string) store.Request {
	data := make([]byte, 4<<20)
	rand.Read(data)
	parts := slices.Concat([][]byte{data[:1<<20+1], nil}, slices.Collect(slices.Chunk(data[1<<20+1:], 1000)))
	return store.Request{Op: store.Put, Class: store.Pack, Key: key, Body: parts}
}

func wantStored(t *testing.T, b store.Bucket, r store.Request) {
	t.Helper()
	data, err := b.Get(t.Context(), r.Key, store.Range{})
	if must(t, err); !bytes.Equal(data, slices.Concat(r.Body...)) {
		t.Errorf("%s has %d bytes that are not the body", r.Key, len(data))
	}
}

// Together they take longer than an attempt is given, and flushes overtake them.
func TestPutsShareADripAndAreNotTakenForLost(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{})
	bucket := open(t, localURL, endpoint)
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	ctx, began := driver.NewDrip(2<<20, func() bool { return false }).Over(t.Context()), time.Now()
	puts := []store.Request{largePut("a"), largePut("b")}
	first, second := client.Start(ctx, puts[0]), client.Start(ctx, puts[1])
	must(t, store.Do(ctx, client, store.Request{Op: store.Claim, Key: "slot", Body: body("segment")}).Err)
	must(t, first.Wait().Err)
	must(t, second.Wait().Err)
	if took := time.Since(began); took < 3500*time.Millisecond {
		t.Errorf("8 MiB left in %v, at 2 MiB/s", took)
	}
	if sent := client.Billed(); sent > 4 { // the flush may have had a twin
		t.Errorf("three puts took %d attempts", sent)
	}
	wantStored(t, bucket, puts[0])
	wantStored(t, bucket, puts[1])
}

func TestADripThatIsHurriedLetsTheRestGo(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{})
	bucket := open(t, localURL, endpoint)
	var drops atomic.Int32
	const slow = 512 << 10 // 8 s for all of it
	ctx, began := driver.NewDrip(slow, func() bool { return drops.Add(1) > 2 }).Over(t.Context()), time.Now()
	put := largePut("a")
	must(t, store.Do(ctx, driver.NewDriver(bucket, driver.DriverOptions{}), put).Err)
	if took := time.Since(began); took > 5*time.Second {
		t.Errorf("it took %v", took)
	}
	wantStored(t, bucket, put)
}
