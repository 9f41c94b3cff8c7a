package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
)

// keepBusy appends until the story ends, and so has the lane pack, merge, expire and collect. Its owner changes now and then.
func (r *rig) keepBusy(partitions ...format.Partition) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			o := r.takeOver()
			for i := range 300 {
				select {
				case <-stopping:
					return
				case <-time.After(200 * time.Millisecond):
					o.send(partitions[i%len(partitions)], tailBytes/100)
				}
			}
			o.Abandon()
		}
	}()
	return func() { close(stopping); <-stopped }
}

// verifyFrom audits over a link on which each request takes so much longer.
func (r *rig) verifyFrom(l *link, delay time.Duration) *verify.Report {
	l.delay = func(store.Op, string) time.Duration { return delay }
	report, err := verify.Run(r.Context(), store.Impatient(driver.NewDriver(l, driver.DriverOptions{})), func(verify.Progress) {})
	r.must(err)
	return report
}

func TestVerifyTellsDamageFromWhatARunningLaneDeletes(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} {
		run(t, func(r *rig) {
			kept, brief := r.topic(1)[0], r.topic(1, "retention.ms", "10000")[0]
			o := r.takeOver()
			o.append(kept, 100)
			time.Sleep(settled)
			o.Abandon()
			lost := r.keys("packs/")[0]
			whole := r.object(lost)
			defer r.keepBusy(kept, brief)()

			for range 5 {
				time.Sleep(7 * time.Second)
				if problems := r.verifyFrom(&link{Memory: r.bucket}, delay).Problems; len(problems) > 0 {
					r.Fatalf("with a delay of %v: %+v", delay, problems)
				}
			}
			for _, key := range r.keys("packs/") { // it may have been merged
				if pack, _ := format.DecodePack(r.objectOrNil(key)); pack != nil && pack.Sections[0].Partition == kept && pack.Sections[0].Refs[0].Base == 0 {
					lost, whole = key, r.object(key)
				}
			}
			r.must(r.bucket.Delete(r.Context(), []string{lost}))
			for range 5 {
				time.Sleep(7 * time.Second)
				problems := r.verifyFrom(&link{Memory: r.bucket}, delay).Problems
				if len(problems) != 1 || problems[0].Key != lost || len(problems[0].Lost) != 1 || problems[0].Lost[0] != offsetsIn(whole)[0] {
					r.Fatalf("with a delay of %v, and without %s: %+v", delay, lost, problems)
				}
			}
		})
	}
}

func (r *rig) objectOrNil(key string) []byte {
	data, _ := r.bucket.Get(r.Context(), key, store.Range{})
	return data
}

func TestVerifyNamesAnObjectThatIsNeverServedAndWaitsOutAnOutage(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		p, o := r.topic(1)[0], r.takeOver()
		o.append(p, 100)
		time.Sleep(settled)
		key := r.keys("packs/")[0]
		problems := r.verifyFrom(&link{Memory: r.bucket, fault: &fault{store.Get, key, silent}}, 0).Problems
		if len(problems) != 1 || problems[0].Key != key || !strings.Contains(problems[0].Reason, "cannot be read") {
			r.Fatalf("%+v", problems)
		}
		away := &link{Memory: r.bucket, fault: &fault{store.Get, "", silent}}
		time.AfterFunc(40*time.Second, away.heal)
		if problems := r.verifyFrom(away, 0).Problems; len(problems) > 0 {
			r.Fatalf("%+v", problems)
		}
	})
}

func TestVerifyCallsNothingMissingOrDamagedBecauseAnObjectIsNotServed(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		p, o := r.topic(1)[0], r.takeOver()
		o.append(p, 100)
		time.Sleep(settled)
		for _, key := range slices.DeleteFunc(r.keys(""), func(key string) bool { return key == format.ClusterKey }) {
			report := r.verifyFrom(&link{Memory: r.bucket, fault: &fault{store.Get, key, silent}}, 0)
			var text strings.Builder
			if report.Write(&text); report.Unserved() != 1 || strings.Contains(text.String(), "lost") || !strings.Contains(text.String(), " 0 missing or damaged") {
				r.Errorf("with %s not served:\n%s", key, &text)
			}
		}
	})
}
