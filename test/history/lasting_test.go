package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// A fault fails every request of one kind below a prefix, with an error or with no answer.
type fault struct {
	op     store.Op
	prefix string
	silent bool
}

func (l *link) suffer(ctx context.Context, op store.Op, keys ...string) error {
	var f *fault
	l.set(func() { f = l.fault })
	if f == nil || f.op != op || !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, f.prefix) }) {
		return nil
	}
	if f.silent {
		<-ctx.Done()
	}
	return errors.New("403")
}

func (l *link) fail(op store.Op, prefix string, silent bool) {
	l.set(func() { l.fault = &fault{op, prefix, silent} })
}

func (l *link) heal() { l.set(func() { l.fault = nil }) }

// eitherWay runs a story with faults that give errors, and with faults that give no answer.
func eitherWay(t *testing.T, story func(r *rig, silent bool)) {
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent=", silent), func(t *testing.T) {
			t.Parallel()
			run(t, func(r *rig) { story(r, silent) })
		})
	}
}

// metric is the sum of a family's samples for one chore.
func (o *owner) metric(name, chore string) (sum float64) {
	families, err := o.metrics.Gather()
	o.rig.must(err)
	for _, family := range families {
		for _, sample := range family.Metric {
			for _, label := range sample.Label {
				if family.GetName() == name && label.GetValue() == chore {
					sum += sample.GetCounter().GetValue() + sample.GetGauge().GetValue()
				}
			}
		}
	}
	return sum
}

func (o *owner) failures(chore string) float64 {
	return o.metric("driftlog_chore_failures_total", chore)
}

func (o *owner) wantExpiry(p format.Partition) {
	o.rig.Helper()
	o.append(p, 100)
	end := o.lookup(p, lane.Latest, 0).Offset
	if time.Sleep(time.Minute); o.start(p) < end {
		o.rig.Fatal("10 s of retention have not taken effect in a minute")
	}
}

func TestALastingFaultStopsOnlyTheChoresThatNeedItAndIsReported(t *testing.T) {
	for _, c := range []struct {
		op              store.Op
		prefix, reports string
		// These are what cannot go on.
		checkpoints, collection, burial bool
	}{
		{op: store.Delete, prefix: "", reports: "collect", collection: true, burial: true},
		{op: store.Delete, prefix: "checkpoints/", reports: "sweep-chain"},
		{op: store.Delete, prefix: "segments/", reports: "collect", collection: true},
		{op: store.Delete, prefix: "packs/", reports: "bury", burial: true},
		{op: store.List, prefix: "", reports: "sweep"},
		{op: store.List, prefix: "checkpoint-parts/", reports: "sweep-chain"},
		{op: store.Get, prefix: "packs/", reports: "bury", burial: true},
		{op: store.Put, prefix: "checkpoints/", reports: "checkpoint", checkpoints: true, collection: true},
		{op: store.Put, prefix: "packs/00000/3/", reports: "pack"},
	} {
		t.Run(fmt.Sprint(c.op, " ", c.prefix), func(t *testing.T) {
			eitherWay(t, func(r *rig, silent bool) {
				kept, brief, o := r.topic(1)[0], r.topic(1, "retention.ms", "10000")[0], r.takeOver()
				o.link.fail(c.op, c.prefix, silent)
				for range 12 { // enough for a merge
					o.append(kept, 100)
					o.append(brief, 100)
					time.Sleep(27 * time.Second)
				}
				o.flood(kept)
				time.Sleep(settled)
				newest, buried := r.keys("checkpoints/"), o.metric("driftlog_chore_deleted_objects_total", "bury")
				o.wantExpiry(brief)
				time.Sleep(5 * time.Minute)
				switch {
				case !c.checkpoints && r.keys("checkpoints/")[0] == newest[0]:
					r.Error("checkpoints have stopped")
				case !c.collection && len(r.keys("segments/")) > 1:
					r.Errorf("collection has stopped: %q", r.keys("segments/"))
				case !c.burial && o.metric("driftlog_chore_deleted_objects_total", "bury") == buried:
					r.Error("expired packs are not deleted")
				case o.failures(c.reports) == 0:
					r.Errorf("%s has reported nothing", c.reports)
				}
				o.link.heal()
				time.Sleep(2 * settled)
				r.wantTidy()
				o.wantAll(kept)
			})
		})
	}
}

func TestAChoreIsOverdueForAsLongAsItFails(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		r.topic(1)
		o := r.takeOver()
		o.link.fail(store.Put, "checkpoints/", silent)
		time.Sleep(10 * time.Minute)
		overdue := func(chore string) float64 { return o.metric("driftlog_chore_overdue_seconds", chore) }
		if overdue("checkpoint") < 590 || overdue("expire") > 1 {
			r.Fatalf("checkpoint is overdue by %v s, and expire by %v", overdue("checkpoint"), overdue("expire"))
		}
		o.link.heal()
		if time.Sleep(time.Minute); overdue("checkpoint") > 1 {
			r.Fatalf("checkpoint is still overdue by %v s", overdue("checkpoint"))
		}
	})
}

func TestOneKeyThatCannotBeDeletedIsAllThatIsLeft(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		p := r.topic(1)[0]
		stubborn := r.leaveUnpacked(100, p)[37]
		o := r.takeOver()
		o.link.fail(store.Delete, stubborn, silent)
		time.Sleep(5 * time.Minute)
		const closingSealAndEmptySegment = 2
		if left := r.keys("segments/"); len(left) != closingSealAndEmptySegment+1 || !slices.Contains(left, stubborn) {
			r.Fatalf("%q are left", left)
		}
	})
}

func TestRetentionPassesAPackThatCannotBeReadEvenIfItHasAPageOfTheIndex(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		const sectionsPerPage = 128
		p, brief, o := r.topic(1, "retention.ms", "7200000")[0], r.topic(1, "retention.ms", "10000")[0], r.takeOver()
		for range sectionsPerPage + 5 { // one pack each, which this retention is too short to merge
			o.append(p, 10)
			time.Sleep(27 * time.Second)
		}
		o.Abandon()
		o = r.takeOver()
		withPage := format.PackID{Number: sectionsPerPage - 1}.Key()
		o.link.fail(store.Get, withPage, silent)
		o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: p, Before: 1}}) // so that retention needs the page
		o.wantExpiry(brief)
		if time.Sleep(5 * time.Minute); len(r.verify().Problems) > 0 {
			r.Fatal("a sweep has deleted what it could not find its way to")
		}
		o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: p, Before: lane.AllEvents}})
		time.Sleep(10 * time.Minute)
		if left := r.keys("packs/"); !slices.Equal(left, []string{withPage}) || o.failures("sweep") == 0 {
			r.Fatalf("%q are left", left)
		}
	})
}

func TestInheritedSegmentsThatAreNeverServedHoldUpNeitherPackingNorAppends(t *testing.T) {
	for name, all := range map[string]bool{"one": false, "all": true} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, func(r *rig, silent bool) {
				hit, other := r.topic(1)[0], r.topic(1)[0]
				prefix := r.leaveUnpacked(100, hit)[50]
				if all {
					prefix = format.EpochSlotsPrefix(0, 0)
				}
				o := r.takeOver()
				o.link.fail(store.Get, prefix, silent)
				o.flood(other)
				o.link.heal()
				time.Sleep(settled)
				if o.wantAll(hit, other); len(r.verify().Problems) > 0 || o.failures("pack") == 0 {
					r.Fatalf("%+v", r.verify())
				}
			})
		})
	}
}

func TestAQuietLaneWaitsOutErrorsBeforeItSetsASegmentAside(t *testing.T) {
	for lasts, setAside := range map[time.Duration]bool{20 * time.Second: false, 2 * time.Minute: true} {
		run(t, func(r *rig) {
			p := r.topic(1)[0]
			key := r.leaveUnpacked(3, p)[1]
			o := r.takeOver()
			o.link.fail(store.Get, key, false)
			time.Sleep(lasts)
			packed := len(r.keys("packs/")) > 0
			o.link.heal()
			time.Sleep(settled)
			if o.wantAll(p); packed != setAside || slices.Contains(r.keys("segments/"), key) != setAside {
				r.Fatalf("after %v of errors, %q are left", lasts, r.keys(""))
			}
		})
	}
}

func TestASegmentThatIsSetAsideGoesWithTheLastOfItsEvents(t *testing.T) {
	run(t, func(r *rig) {
		partitions := r.topic(2)
		key := r.leaveUnpacked(3, partitions...)[1]
		o := r.takeOver()
		o.link.fail(store.Get, key, false)
		time.Sleep(2 * time.Minute)
		o.link.heal()
		for _, deletion := range []lane.Deletion{{Partition: partitions[0], Before: 2}, {Partition: partitions[1], Before: 1}, {Partition: partitions[1], Before: 2}} {
			if time.Sleep(2 * time.Hour); !slices.Contains(r.keys("segments/"), key) {
				r.Fatalf("%s went before %+v", key, deletion)
			}
			o.DeleteRecords(r.Context(), []*lane.Deletion{&deletion})
		}
		time.Sleep(2 * time.Hour)
		r.wantTidy()
	})
}

func TestALateSealInTheSlotOfASegmentThatWasSetAsideIsCollected(t *testing.T) {
	run(t, func(r *rig) {
		p := r.topic(1)[0]
		key := r.leaveUnpacked(3, p)[1]
		o := r.takeOver()
		o.link.fail(store.Get, key, false)
		time.Sleep(2 * time.Minute)
		o.link.heal()
		o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: p, Before: 2}})
		time.Sleep(2 * time.Hour)
		at, err := format.ParseSlotKey(0, key)
		r.must(err)
		r.must(r.bucket.PutIfAbsent(r.Context(), key, [][]byte{format.Seal{At: at}.Encode()}))
		time.Sleep(2 * time.Hour)
		if slices.Contains(r.keys("segments/"), key) {
			r.Fatalf("the seal at %s stays", key)
		}
	})
}

func TestALaneThatCannotPackFreezesNothingForAMove(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		o.link.fail(store.Put, "packs/", false)
		o.append(p, 100)
		time.Sleep(time.Minute)
		if _, err := o.Send(1, fold.Cargo{Partitions: []format.Partition{p}}, func() {}); !errors.Is(err, chores.ErrNotPacking) {
			r.Fatal(err)
		}
	})
}

func TestALaneIsTakenOverFromTheOlderCheckpointIfTheNewestIsNeverServed(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		p := r.topic(1)[0]
		r.leaveUnpacked(100, p)
		o := r.takeOverDespite(&fault{store.Get, r.keys("checkpoints/")[0], silent})
		o.append(p, 100)
		o.wantAll(p)
	})
}

func TestAPackThatIsNeverServedIsAnErrorToItsReadersAndTakesNothingFromOthers(t *testing.T) {
	eitherWay(t, func(r *rig, silent bool) {
		hit, other, o := r.topic(1)[0], r.topic(1)[0], r.takeOver()
		o.flood(hit)
		o.flood(other)
		time.Sleep(settled)
		key := format.PackID{}.Key()
		for _, candidate := range r.keys("packs/") {
			if pack, _ := format.DecodePack(r.object(candidate)); pack.Sections[0].Partition == hit && pack.Sections[0].Refs[0].Base == 0 {
				key = candidate
			}
		}
		o.link.fail(store.Get, key, silent)
		if _, err := o.fetch(hit, 0, 1); !errors.Is(err, store.ErrGivenUp) || !strings.Contains(err.Error(), key) {
			r.Fatal(err)
		}
		o.wantAll(other)
		o.link.heal()
		time.Sleep(time.Minute)
		o.wantAll(hit)
	})
}
