package driver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
)

// blighted never serves the keys that begin with "bad".
type blighted struct {
	*Memory
	silent bool
}

func (b blighted) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if !strings.HasPrefix(key, "bad") {
		return b.Memory.Get(ctx, key, r)
	}
	if b.silent {
		<-ctx.Done()
	}
	return nil, errors.New("403")
}

func TestImpatientRequestsAreGivenUpAndMakeRoomForOthersBeforeThat(t *testing.T) {
	for _, silent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDriver(blighted{NewMemory(), silent}, DriverOptions{})
			get := func(class store.Class, key string) store.Pending {
				return store.Impatient(d).Start(t.Context(), store.Request{Op: store.Get, Class: class, Key: key})
			}
			began := time.Now()
			var doomed []store.Pending
			for i := range maxRequests[store.Collect] {
				doomed = append(doomed, get(store.Collect, fmt.Sprint("bad", i)))
			}
			time.Sleep(time.Millisecond)
			get(store.Flush, "good").Wait() // which shows that the store works
			if err := get(store.Collect, "good").Wait().Err; err != nil || time.Since(began) > store.Patience/2 {
				t.Errorf("another request took %v, and gave %v", time.Since(began), err)
			}
			for _, p := range doomed {
				if result := p.Wait(); !errors.Is(result.Err, store.ErrGivenUp) || result.Absent() || time.Since(began) > store.Patience+time.Second {
					t.Errorf("got %+v after %v", result, time.Since(began))
				}
			}
		})
	}
}

// longWay has one object, behind 600 pages of delete markers.
type longWay struct{ *Memory }

func (b longWay) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	time.Sleep(100 * time.Millisecond)
	after, token, _ := store.ParseCursor(after)
	if len(token) < 600 {
		return nil, &store.ShortPage{Cursor: store.Cursor(after, token+"x")}
	}
	return b.Memory.List(ctx, prefix, after, limit)
}

func TestAListingThatIsGettingOnIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDriver(longWay{NewMemory()}, DriverOptions{})
		store.Do(t.Context(), d, store.Request{Op: store.Put, Key: "key"})
		listed := store.Do(t.Context(), store.Impatient(d), store.Request{Op: store.List, Class: store.Collect, Limit: 2})
		if objects, err := listed.Listing(); err != nil || len(objects) != 1 || d.Billed() != 602 {
			t.Errorf("after %d requests it has %v, and gave %v", d.Billed(), objects, err)
		}
	})
}

// piecemeal deletes one key at a time.
type piecemeal struct{ *Memory }

func (b piecemeal) Delete(ctx context.Context, keys []string) error {
	time.Sleep(time.Millisecond)
	left := &store.Undeleted{Err: errors.New("InternalError")}
	for at := 1; at < len(keys); at++ {
		left.At = append(left.At, at)
	}
	if err := b.Memory.Delete(ctx, keys[:1]); err != nil || len(left.At) == 0 {
		return err
	}
	return left
}

// This one is also for the race detector.
func TestARequestIsNarrowedBesideItsTwinAndWhileItIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, keys := NewDriver(piecemeal{NewMemory()}, DriverOptions{}), strings.Split("abcdefghij", "")
		deleting := d.Start(t.Context(), store.Request{Op: store.Delete, Class: store.Live, Key: keys[0], Keys: keys, Twins: 2})
		for range keys {
			time.Sleep(time.Millisecond)
			d.Oldest(store.Live)
		}
		if err := deleting.Wait().Err; err != nil {
			t.Error(err)
		}
	})
}
