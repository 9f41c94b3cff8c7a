package lane

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/store"
)

const fortnight = 14 * 24 * time.Hour

// An ager has the chores of an owner whose topics are kept for an hour. Its clock is wrong by off, which it may doubt.
type ager struct {
	owner   *actor
	work    *chores.Chores
	off     time.Duration
	doubted bool
}

func newAger(owner *actor) *ager {
	a, host := &ager{owner: owner}, owner.host(nil)
	host.Topics, host.PackSpan = keptForAnHour{}, func() time.Duration { return 35 * time.Second }
	host.Latest = func() time.Time { return time.Now().Add(a.off) }
	host.Earliest = func() time.Time {
		if a.doubted {
			return time.Time{}
		}
		return host.Latest()
	}
	host.Floor = func() time.Time { return cmp.Or(host.Earliest(), time.Now()) }
	a.work = chores.New(host)
	return a
}

// wantStartAfter runs the chores after a wait.
func (a *ager) wantStartAfter(wait time.Duration, want int64) {
	s := a.owner.stage
	s.Helper()
	time.Sleep(wait)
	_, err := a.work.Pack(s.Context(), archive.PackBytes, archive.PackBytes)
	s.must(err)
	_, err = a.work.Expire(s.Context())
	s.must(err)
	_, _, err = a.work.Rewrite(s.Context(), func(chore func()) { chore() })
	s.must(err)
	if start := a.owner.State().Partition(payments).Start; start != want {
		s.Fatalf("the partition starts at %d, not %d", start, want)
	}
}

func TestAStampThatWasGivenInDoubtIsLoweredForGoodOnceTheClockIsBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		a := newAger(s.found())
		a.owner.commit(0)
		a.off, a.doubted = fortnight, true
		a.wantStartAfter(0, 0)
		a.off, a.doubted = 0, false
		a.wantStartAfter(30*time.Second, 0)
		newAger(s.successor()).wantStartAfter(59*time.Minute, 0)
		newAger(s.successor()).wantStartAfter(62*time.Second, 1)
	})
}

func TestAClockThatIsWronglyBelievedLowersNoStamp(t *testing.T) {
	for _, doubtedBy := range []time.Duration{0, 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			a := newAger(newStage(t).found())
			a.owner.commit(0)
			a.off, a.doubted = doubtedBy, doubtedBy > 0
			a.wantStartAfter(0, 0)
			a.off, a.doubted = -fortnight, false
			a.wantStartAfter(time.Minute, 0)
			a.off = 0
			a.wantStartAfter(time.Minute, 0)
		})
	}
}

func TestInheritedEventsAreDatedByTheStoreAsFarAsTheirWriterTrustedIt(t *testing.T) {
	const down = 30 * time.Minute
	for name, c := range map[string]struct {
		date func(now int64) format.Date
		// Two events come ten minutes apart, and are to be kept for so much longer than their hour.
		late [2]time.Duration
	}{
		"trusted":        {func(now int64) format.Date { return format.Date{Millis: now} }, [2]time.Duration{}},
		"perhaps behind": {func(now int64) format.Date { return format.Date{Millis: now, BehindMillis: 300_000} }, [2]time.Duration{5 * time.Minute, 5 * time.Minute}},
		"doubted":        {func(int64) format.Date { return format.Date{} }, [2]time.Duration{10*time.Minute + down, down}},
		"just set back":  {func(now int64) format.Date { return format.Date{Millis: now + 300_000} }, [2]time.Duration{10*time.Minute + down, down}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t)
				owner := s.found()
				owner.Date = func() format.Date { return c.date(time.Now().UnixMilli()) }
				var due [2]time.Time
				for i, wait := range []time.Duration{10 * time.Minute, down} {
					owner.commit(int32(i))
					due[i] = time.Now().Add(time.Hour + c.late[i])
					time.Sleep(wait)
				}
				a := newAger(s.successor())
				a.wantStartAfter(0, 0)
				if a.wantStartAfter(time.Until(due[0]), 0); due[1].After(due[0]) {
					a.wantStartAfter(2*time.Second, 1)
					a.wantStartAfter(time.Until(due[1]), 1)
				}
				a.wantStartAfter(2*time.Second, 2)
			})
		})
	}
}

func TestAnInheritedEventIsNoOlderThanTheLandingOfTheSegmentsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		owner := s.found()
		owner.Date = func() format.Date { return format.Date{Millis: time.Now().UnixMilli()} }
		owner.Keep(format.Upkeep{Swept: true}, func(error) {})
		straggler := owner.tick()
		owner.event(0)
		owner.flush()
		time.Sleep(10 * time.Minute)
		owner.decide(straggler)
		a := newAger(s.successor())
		a.wantStartAfter(time.Hour, 0)
		a.wantStartAfter(2*time.Second, 1)
	})
}

// uncollecting is a store that fails the test for a request of the lowest class.
type uncollecting struct{ *stage }

func (c uncollecting) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Class == store.Collect {
		c.Errorf("a request for %s waits behind the deletes", r.Key)
	}
	return c.stage.Start(ctx, r)
}

func TestALatePackWaitsForNoRequestOfALowerClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t)
		owner := s.found()
		owner.Date = func() format.Date { return format.Date{Millis: time.Now().UnixMilli()} }
		owner.commit(0)
		time.Sleep(time.Hour)
		host := s.successor().host(nil)
		host.Index.Client, host.PackSpan = uncollecting{s}, func() time.Duration { return time.Minute }
		_, err := chores.New(host).Pack(t.Context(), archive.PackBytes, archive.PackBytes)
		s.must(err)
	})
}
