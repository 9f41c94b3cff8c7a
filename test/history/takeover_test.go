package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

func TestTenSecondsOfRetentionHoldAlthoughNoOwnerLastsThreeSeconds(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1, "retention.ms", "10000")[0], r.takeOver()
		var appended []time.Time
		// The first owner leaves the most that one can: 24 s of segments.
		for began, ownership := time.Now(), 24*time.Second; time.Since(began) < 2*time.Minute; ownership = 2900 * time.Millisecond {
			for opened := time.Now(); time.Since(opened) < ownership; time.Sleep(25 * time.Millisecond) {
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

// Retention runs from the append, and not from its ack. So a producer that waits at a frozen node for longer than that
// is acknowledged for an event that readers have had, and that has gone.
func TestARetryAfterItsEventHasExpiredGetsItsOffsetAndStoresNothing(t *testing.T) {
	run(t, func(r *rig) {
		const retention = 15 * time.Second
		p, first := r.topic(1, "retention.ms", fmt.Sprint(retention.Milliseconds()))[0], r.takeOver()
		draft := batchtest.Draft(batchtest.Events([]byte("a click"))...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
		b, digest, err := batch.Validate(batchtest.Seal(draft), math.MaxInt32)
		r.must(err)
		offsetAt := func(o *owner) int64 {
			done := make(chan struct{})
			a := &lane.Append{Partition: p, Batch: b, Digest: digest, Waiter: waiter(func() { close(done) })}
			o.Append([]*lane.Append{a})
			<-done
			r.must(a.Err)
			return a.Offset
		}

		first.append(p, 10)
		sent, offset := time.Now(), offsetAt(first) // an ack that never reaches the producer
		first.Abandon()
		o := r.takeOver()
		for time.Since(sent) < retention {
			_, err := o.fetch(p, offset, 1)
			r.must(err)
			time.Sleep(time.Second)
		}

		time.Sleep(time.Minute)
		if again := offsetAt(o); again != offset {
			r.Errorf("the retry got offset %d, and its original %d", again, offset)
		}
		if _, err := o.fetch(p, offset, 1); !errors.Is(err, lane.ErrOutOfRange) {
			r.Errorf("reading the expired event gave %v", err)
		}
		if end := o.lookup(p, lane.Latest, 0).Offset; end != offset+1 {
			r.Errorf("the partition ends at %d, not %d", end, offset+1)
		}
	})
}
