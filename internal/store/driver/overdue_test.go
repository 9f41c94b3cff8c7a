package driver_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A watchedDriver has a log and metrics, and a store whose every attempt has one fate.
type watchedDriver struct {
	*driver.Driver
	log      strings.Builder
	registry *prometheus.Registry
}

func watch(f fate) *watchedDriver {
	b, d := newSlowBucket(roundTrip), &watchedDriver{registry: prometheus.NewRegistry()}
	b.script(func(store.Op, int) fate { return f })
	d.Driver = driver.NewDriver(b, driver.DriverOptions{Logger: slog.New(slog.NewTextHandler(&d.log, nil)), Metrics: d.registry})
	return d
}

func (d *watchedDriver) sum(t *testing.T, metric string) (sum float64) {
	families, err := d.registry.Gather()
	must(t, err)
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == metric {
				sum += m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestARequestThatStaysUndecidedIsLoggedAndMeasured(t *testing.T) {
	for why, f := range map[string]fate{"internal error": {refusal: errInternal}, "has not answered": hang} {
		for _, r := range []store.Request{
			{Op: store.Claim, Class: store.Flush, Key: "stuck", Body: body("x")},
			{Op: store.Get, Class: store.CatchUp, Key: "stuck"},
			{Op: store.Delete, Class: store.Collect, Keys: []string{"stuck"}},
		} {
			synctest.Test(t, func(t *testing.T) {
				d := watch(f)
				ctx, cancel := context.WithCancel(t.Context())
				requests := []store.Pending{d.Start(ctx, r), d.Start(ctx, r), d.Start(ctx, r)}
				time.Sleep(time.Minute)
				age := d.sum(t, "driftlog_store_oldest_request_seconds")
				cancel()
				for _, p := range requests {
					p.Wait()
				}
				log := d.log.String()
				if strings.Count(log, "\n") != 2 || !strings.Contains(log, "op="+r.Op.String()) || !strings.Contains(log, "stuck") || !strings.Contains(log, why) {
					t.Errorf("want two lines in a minute that name %v, its key and %q:\n%s", r.Op, why, log)
				}
				if after := d.sum(t, "driftlog_store_oldest_request_seconds"); age < 59 || after != 0 {
					t.Errorf("the oldest %v was %v s old after a minute, and %v s once it was given up", r.Op, age, after)
				}
			})
		}
	}
}

func TestAShortDeadlineDoesNotHideARequestThatKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := watch(fate{refusal: errInternal})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		store.Do(ctx, d, store.Request{Op: store.Get, Key: "stuck"})
		if d.sum(t, "driftlog_store_overdue_requests_total") != 1 || !strings.Contains(d.log.String(), "key=stuck") {
			t.Errorf("it was not counted, or not logged:\n%s", &d.log)
		}
	})
}
