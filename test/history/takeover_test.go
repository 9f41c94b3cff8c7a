package history

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

func TestTenSecondsOfRetentionHoldAlthoughNoOwnerLastsThreeSeconds(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1, "retention.ms", "10000")[0], r.takeOver()
		var appended []time.Time
		// The first owner leaves the most that one can: 24 s of segments.
		for began, term := time.Now(), 24*time.Second; time.Since(began) < 2*time.Minute; term = 2900 * time.Millisecond {
			for opened := time.Now(); time.Since(opened) < term; time.Sleep(25 * time.Millisecond) {
				appended = append(appended, time.Now())
				o.send(p, 10)
			}
			start := o.start(p)
			if start > 0 && time.Since(appended[start-1]) < 10*time.Second {
				r.Fatalf("offset %d went early", start-1)
			} else if time.Since(appended[start]) > time.Minute {
				r.Fatalf("offset %d is still there", start)
			}
			o.Abandon()
			o = r.takeOver()
		}
		if packs, slots := len(r.keys("packs/")), len(r.keys("segments/")); packs > 10 || slots > 1000 {
			r.Fatalf("%d packs and %d slots are left", packs, slots)
		}
	})
}

func TestAQuietPartitionDoesNotKeepPacksThatRetentionHasThinnedOut(t *testing.T) {
	run(t, func(r *rig) {
		partitions, o := r.topic(2, "retention.ms", "-1", "retention.bytes", "100000"), r.takeOver()
		busy, quiet := partitions[0], partitions[1]
		for range 300 {
			o.append(busy, 50_000)
			o.append(quiet, 10)
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Minute)
		if r.wantTidy(); r.verify().Bytes > 1<<20 {
			r.Fatalf("%d bytes are left of 15 MB", r.verify().Bytes)
		}
		o.Abandon()
		r.takeOver().wantAll(quiet)
	})
}

// A segment that is lost before it is packed holds up packing, and so in time appends. Everything
// else stays readable meanwhile, and either way out lets the appends go on.
func TestALaneCarriesOnOnceALostSegmentIsRestoredOrGivenUp(t *testing.T) {
	for _, wayOut := range []string{"restore", "delete records"} {
		t.Run(wayOut, func(t *testing.T) {
			run(t, func(r *rig) {
				partitions, o := r.topic(2), r.takeOver()
				hit, other := partitions[0], partitions[1]
				o.append(hit, 100)
				var key string
				o.Inspect(func(s *lane.State) { key = format.SlotKey(0, s.OldestUnpacked()) })
				o.append(hit, 100)
				time.Sleep(15 * time.Second) // for two checkpoints
				o.Abandon()
				segment, err := r.bucket.Get(r.Context(), key, store.Range{})
				r.must(errors.Join(err, r.bucket.Delete(r.Context(), []string{key})))

				o = r.takeOver()
				o.append(other, tailBytes*2/3)
				o.append(other, tailBytes*2/3)
				waiting := o.send(other, 100)
				time.Sleep(5 * time.Second)
				if _, err := o.fetch(hit, 0, 1); !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), key) || len(waiting) > 0 {
					r.Fatalf("reading the lost offset gave %v, and %d appends went on", err, len(waiting))
				}
				_, err = o.fetch(hit, 1, 1)
				r.must(err)
				o.wantAll(other)

				if wayOut == "restore" {
					r.must(r.bucket.Put(r.Context(), key, [][]byte{segment}))
				} else {
					o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: hit, Before: 1}})
				}
				r.must(<-waiting)
				time.Sleep(settled)
				r.wantTidy()
			})
		})
	}
}

func TestOpeningALaneCostsTheSameAfterHoursAsAfterAMinute(t *testing.T) {
	requestsAfter := func(age time.Duration) (requests int) {
		run(t, func(r *rig) {
			p, o := r.topic(1, "retention.ms", "10000000")[0], r.takeOver() // too short for merging, so the index grows pages
			for began := time.Now(); time.Since(began) < age; time.Sleep(26 * time.Second) {
				o.append(p, 10)
			}
			time.Sleep(settled)
			o.Abandon()
			o = r.takeOver()
			for _, op := range []store.Op{store.Get, store.List, store.Put} {
				requests += o.link.count(op, "")
			}
			if n := o.link.count(store.Get, "packs/"); n > 0 {
				r.Fatalf("%d gets of packs", n)
			}
		})
		return requests
	}
	if young, old := requestsAfter(time.Minute), requestsAfter(2*time.Hour); young != old {
		t.Fatalf("%d requests, and then %d", young, old)
	}
}

func TestWhatCrashesLeaveIsSweptAlthoughNoOwnerLastsThreeSeconds(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1, "retention.ms", "10000000")[0], r.takeOver() // too short for merging
		for range 100 {
			o.append(p, 100)
			o.Abandon()

			crashing := r.takeOver() // as its first pack lands
			crashing.link.set(func() {
				crashing.link.freezes = func(op store.Op, key string) bool { return op == store.Put && slices.Contains(r.keys("packs/"), key) }
			})
			time.Sleep(2 * time.Second)
			crashing.Abandon()

			o = r.takeOver()
			time.Sleep(2900 * time.Millisecond)
		}
		if dead := r.verify().DeadPacks; dead > 25 {
			r.Fatalf("100 crashes have left %d dead packs", dead)
		}
	})
}
