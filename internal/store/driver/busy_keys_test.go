package driver_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
	"driftlog/internal/tools/localstore"
)

// oneASecond takes one put-if-absent a second for each key.
type oneASecond struct {
	store.Bucket
	ignoresCondition bool

	mu   sync.Mutex
	last map[string]time.Time
}

func newOneASecond(ignoresCondition bool) *oneASecond {
	return &oneASecond{Bucket: driver.NewMemory(), ignoresCondition: ignoresCondition, last: map[string]time.Time{}}
}

func (b *oneASecond) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.last[key]) < time.Second {
		return store.ErrKeyBusy
	}
	if b.last[key] = time.Now(); b.ignoresCondition {
		return b.Put(ctx, key, body)
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

func TestALimitForAKeyDoesNotHideThatAStoreIgnoresTheCondition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must(t, driver.Prove(t.Context(), newOneASecond(false)))
		err := driver.Prove(t.Context(), newOneASecond(true))
		if _, unsafe := errors.AsType[*race.Unsafe](err); !unsafe {
			t.Errorf("the proof says %v", err)
		}
	})
}

func TestAClaimOfABusyKeyLosesAtOnceAndSlowsNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := driver.NewDriver(newOneASecond(false), driver.DriverOptions{}), time.Now()
		store.Do(t.Context(), d, store.Request{Op: store.Claim, Key: "slot", Body: body("segment")})
		lost := store.Do(t.Context(), d, store.Request{Op: store.Claim, Key: "slot", Body: body("seal")})
		if winner, err := lost.Bytes(); err != nil || lost.Won || string(winner) != "segment" || time.Since(began) > 0 {
			t.Errorf("after %v the second claim has %+v", time.Since(began), lost)
		}
		if h := d.Health(); h.Throttling || h.Refused > 0 || !h.LimitsKeys {
			t.Errorf("the store's health is %+v", h)
		}
	})
}

func TestTheLocalStoreLimitsTheWritesToEachKey(t *testing.T) {
	_, endpoint := serve(t, localstore.Config{Faults: localstore.Faults{KeyWriteRate: 1e-6}})
	b := open(t, localURL, endpoint)
	must(t, b.Put(t.Context(), "key", body("first")))
	wantOnly(t, "a claim", b.PutIfAbsent(t.Context(), "key", body("second")), store.ErrKeyBusy)
	wantOnly(t, "a delete", b.Delete(t.Context(), []string{"key"}), store.ErrKeyBusy)
	beat := store.Request{Op: store.Put, Key: "key", Body: body("third"), Perishable: true}
	wantOnly(t, "a perishable put", store.Do(t.Context(), driver.NewDriver(b, driver.DriverOptions{}), beat).Err, store.ErrKeyBusy)
	wantObject(t, b, "key", store.Range{}, "first")
	must(t, b.Put(t.Context(), "another", body("x")))
}
