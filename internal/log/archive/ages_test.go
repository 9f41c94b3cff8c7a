package archive

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"driftlog/internal/format"
)

func TestEventsExpireBehindAPackThatWasStampedInTheFuture(t *testing.T) {
	l := newTestLane(t)
	l.retention[1] = Retention{Millis: 10_000, Bytes: -1}
	truth := l.store.now
	for _, ahead := range []time.Duration{14 * 24 * time.Hour, 0} {
		l.store.now = truth.Add(ahead)
		l.append(part(0), 10, 0)
		l.must(l.pack(PackBytes))
	}
	l.store.now = truth.Add(time.Hour)
	if l.must(l.expire()); l.starts[part(0)] != 2 {
		t.Errorf("with 10 s of retention, the partition starts at %d after an hour", l.starts[part(0)])
	}
}

func TestAStampThatIsTooEarlyTakesNoEarlierPackWithIt(t *testing.T) {
	l := newTestLane(t)
	l.retention[1] = Retention{Millis: 86_400_000, Bytes: -1}
	truth := l.store.now
	for _, behind := range []time.Duration{0, 14 * 24 * time.Hour} {
		l.store.now = truth.Add(-behind)
		l.append(part(0), 10, 0)
		l.must(errors.Join(l.pack(PackBytes), l.expire()))
	}
	l.store.now = truth.Add(time.Hour)
	if l.must(l.expire()); l.starts[part(0)] != 0 {
		t.Errorf("the partition starts at %d", l.starts[part(0)])
	}
}

// packQuietly gives some partitions an event and a pack every 25 s, merges those, and returns when each offset was appended.
func (l *testLane) packQuietly(partitions, packs int) (appended []time.Time) {
	for range packs {
		for i := range partitions {
			l.append(part(i), 10, 0)
		}
		l.must(errors.Join(l.pack(PackBytes), l.merge()))
		appended, l.store.now = append(appended, l.store.now), l.store.now.Add(25*time.Second)
	}
	return appended
}

func TestMergedEventsExpireNeitherEarlyNorLateUnderAnyRetention(t *testing.T) {
	const partitions = few + 1 // so that Expire remembers their ages
	l := newTestLane(t)
	l.keeper.Ages = &Ages{}
	appended := l.packQuietly(partitions, 1024)
	if packs := len(l.store.keys()); packs > 2 {
		t.Fatalf("%d packs are left", packs)
	}
	for retention := 8 * time.Hour; retention > 0; retention -= 7 * time.Minute {
		l.retention[1] = Retention{Millis: retention.Milliseconds(), Bytes: -1}
		l.must(errors.Join(l.expire(), l.sweep(), l.rewrite()))
		for offset, at := range appended {
			over := l.store.now.Sub(at) - retention
			if gone := int64(offset) < l.starts[part(1)]; gone && over < 0 || !gone && over > max(2*time.Second, retention/100) {
				t.Fatalf("with %v of retention, offset %d is %v over its time, and the start is %d", retention, offset, over, l.starts[part(1)])
			}
		}
	}
}

func TestAMergeKeepsItsHeadSmall(t *testing.T) {
	l := newTestLane(t)
	l.packQuietly(200, 512)
	if ref := l.history.Root(part(0)).Refs[0]; ref.Merges < 2 || ref.Length > 4*maxMergeAges {
		t.Errorf("after %d merges a head has %d bytes", ref.Merges, ref.Length)
	}
}

func TestAgesStayFewAndCloseHoweverOftenTheyAreThinned(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var ages []format.Age
	var stamps []int64
	var now int64
	for offset := range int64(30_000) {
		now += 1 + random.Int64N(1<<random.IntN(25))
		stamps, ages = append(stamps, now), append(ages, format.Age{End: offset + 1, Stamp: now})
		ages = append(thinned(ages, now), ages[len(ages)-1])
	}
	if len(ages) > 5000 {
		t.Errorf("%v take %d ages", time.Duration(now)*time.Millisecond, len(ages))
	}
	for offset, stamp := range stamps {
		if late := agesAfter(ages, int64(offset))[0].Stamp - stamp; late < 0 || late > max(ageGrain.Milliseconds(), (now-stamp)/ageShare) {
			t.Fatalf("an event of %d ms seems %d ms younger", now-stamp, late)
		}
	}
}

func (l *testLane) planUnder(minLag, maxLag int64) Plan {
	cleaning := Cleaning{On: true, MinLagMillis: minLag, MaxLagMillis: maxLag, DirtyRatio: 0.5}
	subject := Subject{Root: l.history.Root(part(0)), Stable: l.ends[part(0)], Retention: Retention{Millis: -1, Bytes: -1, Cleaning: cleaning}}
	plans, err := l.keeper.Plan(l.Context(), []Subject{subject}, l.store.now)
	l.must(err)
	return plans[0]
}

func TestMergedEventsAreCleanedByTheirOwnAges(t *testing.T) {
	l := newTestLane(t)
	l.packQuietly(1, 64)
	// The last 24 events are up to 600 s old, and their stamps a second less.
	if plan := l.planUnder(600_000, 900_000); !plan.Due || plan.to != 40 {
		t.Errorf("with a least lag, the plan is %+v", plan)
	}
	l.store.now = l.store.now.Add(2 * liveFor)
	if plan := l.planUnder(0, 900_000); !plan.Due || plan.to != 64 {
		t.Errorf("with none, it is %+v", plan)
	}
}

func TestALongLeastLagDoesNotGiveEachPackItsOwnPass(t *testing.T) {
	const lag = 7 * 24 * time.Hour
	l := newTestLane(t)
	first := l.packQuietly(1, 2)[0]
	for _, over := range []time.Duration{time.Minute, maxUncleaned + time.Minute} {
		l.store.now = first.Add(lag + over)
		if plan := l.planUnder(lag.Milliseconds(), math.MaxInt64); plan.Due != (over > maxUncleaned) {
			t.Errorf("%v after the lag, the plan is %+v", over, plan)
		}
	}
}

func TestAnOffsetIsDatedNoEarlierThanItsAppendAndNotMuchLater(t *testing.T) {
	l := newTestLane(t)
	appended := l.packQuietly(2, 3000)
	l.append(part(1), 10, 0)
	offsets := make([]Dated, len(appended)+1)
	for i := range offsets {
		offsets[i] = Dated{Root: l.history.Root(part(1)), Offset: int64(i)}
	}
	Index{Client: l.store, Cache: NewIndexCache(IndexCacheBytes)}.Date(t.Context(), offsets)
	for i, at := range appended {
		if late := time.UnixMilli(offsets[i].Stamp).Sub(at); late < -time.Millisecond || late > time.Minute+l.store.now.Sub(at)/100 {
			t.Fatalf("offset %d, which is %v old, is dated %v late", i, l.store.now.Sub(at), late)
		}
	}
	if stamp := offsets[len(appended)].Stamp; stamp != 0 {
		t.Errorf("an event that is in no pack has the stamp %d", stamp)
	}
}
