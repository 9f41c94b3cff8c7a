package driver_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

const month = 30 * 24 * time.Hour

// wantTime has two answers come, since one with an early date changes nothing.
func wantTime(t *testing.T, driver *driver.Driver, known bool, stampAhead time.Duration) {
	t.Helper()
	for range 2 {
		must(t, store.Do(t.Context(), driver, store.Request{Op: store.Get, Key: "key"}).Err)
	}
	if got := driver.Time(); got.IsZero() == known || known && time.Since(got).Abs() > time.Hour {
		t.Errorf("the time is %v", got)
	}
	if stamp := driver.Latest(); (time.Until(stamp) - stampAhead).Abs() > time.Hour {
		t.Errorf("the stamp is %v", stamp)
	}
}

func TestTheTimeIsUnknownWhileTheStoresClockHasJumped(t *testing.T) {
	local, endpoint := serve(t, localstore.Config{})
	driver := driver.NewDriver(open(t, localURL, endpoint), driver.DriverOptions{Twins: store.TwinsNone})
	// A month ahead is just what a machine sees that has stood still for a month, so that date is the stamp.
	stampAhead := map[time.Duration]time.Duration{month: month}
	for _, skew := range []time.Duration{0, -month, 0, month, 0, 100 * month, 0} {
		local.SetClockSkew(skew)
		wantTime(t, driver, skew == 0, stampAhead[skew])
	}
}

func TestARefusalDoesNotSetTheClock(t *testing.T) {
	var refusing atomic.Bool
	b := open(t, localURL, serveBehind(t, func(w http.ResponseWriter, r *http.Request, local http.Handler) {
		if !refusing.Load() {
			local.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Date", time.Now().Add(month).UTC().Format(http.TimeFormat))
		refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
	}))
	wantMissing(t, b, "key")
	before := b.Time()
	refusing.Store(true)
	if _, err := b.Get(t.Context(), "key", store.Range{}); store.Decisive(err) || !b.Time().Equal(before) {
		t.Errorf("after %v the time has gone from %v to %v", err, before, b.Time())
	}
}

func TestAStoreWithNoDateHasStampsAndNoTime(t *testing.T) {
	b := open(t, localURL, serveHandler(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Date"] = nil
		refuse(w, http.StatusNotFound, "NoSuchKey")
	})))
	wantTime(t, driver.NewDriver(b, driver.DriverOptions{}), false, 0)
}
