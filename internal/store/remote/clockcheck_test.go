package remote

import (
	"testing"
	"time"
)

func TestTheStoresClockIsBelievedOnlyWhileThisMachinesBearItOut(t *testing.T) {
	const day, month = 24 * time.Hour, 30 * 24 * time.Hour
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	// An answer comes so long after the start. The store's clock and the machine's are each wrong by so much.
	type answer struct {
		at, store, machine time.Duration
		believed           bool
	}
	for name, answers := range map[string][]answer{
		"a long silence":            {{0, 0, 0, true}, {month, 0, 0, true}},
		"a machine hours off":       {{0, 0, -5 * time.Hour, true}, {time.Minute, 0, -5 * time.Hour, true}},
		"a machine's jumps":         {{0, 0, 0, true}, {time.Minute, 0, month, true}, {time.Hour, 0, -month, true}},
		"drift":                     {{0, 0, 0, true}, {day, 40 * time.Second, 0, true}, {2 * day, 80 * time.Second, 0, true}},
		"behind for a while":        {{0, 0, 0, true}, {time.Minute, -month, 0, false}, {day, -month, 0, false}, {2 * day, 0, 0, true}},
		"hours ahead for a while":   {{0, 0, 0, true}, {time.Minute, 3 * time.Hour, 0, false}, {day, 3 * time.Hour, 0, false}, {2 * day, 0, 0, true}},
		"years ahead for a while":   {{0, 0, 0, true}, {time.Minute, 100 * month, 0, false}, {time.Hour, 0, 0, true}},
		"a date that stands still":  {{0, 0, 0, true}, {2 * time.Minute, -2 * time.Minute, 0, false}, {day, -day, 0, false}},
		"behind from the start":     {{0, -month, 0, false}, {day, -month, 0, false}, {2 * day, 0, 0, true}},
		"ahead from the start":      {{0, month, 0, false}, {time.Minute, 0, 0, true}},
		"both ahead for a while":    {{0, 0, 0, true}, {time.Minute, month, month, false}, {time.Hour, month, month, false}, {2 * time.Hour, 0, 0, true}},
		"put right, and stays so":   {{0, time.Hour, 0, true}, {time.Minute, 0, 0, false}, {time.Hour, 0, 0, false}, {2 * time.Hour, 0, 0, true}},
		"a machine that was asleep": {{0, 0, 0, true}, {time.Minute, day, day, false}, {2 * time.Hour, day, day, true}},
		"asleep, and hours off":     {{0, 0, 5 * time.Hour, true}, {time.Minute, day, day + 5*time.Hour, false}, {2 * time.Hour, day, day + 5*time.Hour, true}},
	} {
		var c ClockCheck
		for i, a := range answers {
			truth := start.Add(a.at)
			now, date := moment{truth.Add(a.machine), a.at}, truth.Add(a.store)
			c.hear(&storeClock{newest: date}, now, now)
			if got := c.Time(); a.believed && !got.Equal(date) || !a.believed && !got.IsZero() {
				t.Errorf("%s: after answer %d the time is %v", name, i, got)
			}
			if floor := c.floor(now); floor.After(truth) && !a.believed {
				t.Errorf("%s: after answer %d, at %v, the floor is %v", name, i, truth, floor)
			}
			if stamp := c.latest(now); stamp.Before(truth) || stamp.Sub(truth) > month+day {
				t.Errorf("%s: after answer %d, at %v, the stamp is %v", name, i, truth, stamp)
			}
		}
	}
}

// Neither clock of a virtual machine need show that it was stopped.
func TestAMachineThatHasStoodStillStampsNothingEarly(t *testing.T) {
	var c ClockCheck
	now := moment{wall: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)}
	for _, days := range []int{0, 3, 90} {
		truth := now.wall.AddDate(0, 0, days)
		c.hear(&storeClock{newest: truth}, now, now)
		if stamp := c.latest(now); stamp.Before(truth) {
			t.Errorf("after %d days the stamp is %v early", days, truth.Sub(stamp))
		}
	}
}

func TestANodeThatStartsWhileTheStoreIsHoursBehindStampsNothingEarly(t *testing.T) {
	var c ClockCheck
	now := moment{wall: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)}
	c.hear(&storeClock{newest: now.wall.Add(-5 * time.Hour)}, now, now)
	if early := now.wall.Sub(c.latest(now)); early > 0 {
		t.Errorf("the stamp is %v early", early)
	}
}

func TestANodeThatStartsWithTwoTimesGoesByBothUntilOneIsBorneOut(t *testing.T) {
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, off := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		var c ClockCheck
		var now moment
		var truth time.Time
		hear := func(at, store, machine time.Duration) {
			truth = start.Add(at)
			now = moment{truth.Add(machine), at}
			c.hear(&storeClock{newest: truth.Add(store)}, now, now)
		}
		want := func(when string, apart time.Duration) {
			t.Helper()
			earliest, latest := c.Skew().Earliest(c.Time()), c.latest(now)
			if earliest.After(truth) || latest.Before(truth) || !earliest.IsZero() && latest.Sub(earliest) != apart {
				t.Errorf("%v off, %s: at %v it is from %v to %v", off, when, truth, earliest, latest)
			}
		}
		hear(0, off, 0)
		want("the store is wrong", off.Abs())
		hear(48*time.Hour, off, 0)
		c.BearOut(time.Time{})
		c.BearOut(truth)
		want("no peer believes it", off.Abs())
		hear(49*time.Hour, 0, 0)
		want("it is put right", off.Abs())
		hear(51*time.Hour, 0, 0)
		want("it has stayed right", 0)

		c = ClockCheck{}
		hear(0, 0, off)
		want("the machine is wrong", off.Abs())
		hear(time.Minute, 0, 0)
		want("that is put right", 0)

		c = ClockCheck{}
		hear(0, 0, off)
		c.BearOut(truth.Add(-time.Second))
		hear(2*time.Hour, 0, off)
		want("a peer bears the store out", 0)
	}
}

func TestADateThatIsBrieflyAheadEndsNothingEarly(t *testing.T) {
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, machine := range []time.Duration{0, 20 * time.Second, -20 * time.Second} {
		for _, jumpAt := range []time.Duration{time.Minute, driftInterval} {
			var c ClockCheck
			var clock storeClock
			for at := time.Duration(0); at < jumpAt+2*time.Minute; at += time.Second {
				truth := start.Add(at)
				if clock.note(truth); at == jumpAt {
					clock.note(truth.Add(55 * time.Second))
				}
				now := moment{truth.Add(machine), at}
				c.hear(&clock, now, now)
				// While the date is the same as the machine's, nothing speaks against it.
				if off := c.Skew().Earliest(c.Time()).Sub(truth); off.Abs() > maxLead && (machine == 0 || (off-machine).Abs() > maxLead) {
					t.Fatalf("%v after the jump, things expire %v early", at-jumpAt, off)
				}
			}
		}
	}
}

func TestAShortSuspendPutsNoDateInDoubt(t *testing.T) {
	var c ClockCheck
	now := moment{wall: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)}
	for range 2 {
		if c.hear(&storeClock{newest: now.wall}, now, now); c.Skew() != 0 || !c.Time().Equal(now.wall) {
			t.Errorf("the time is %v, give or take %v", c.Time(), time.Duration(c.Skew()))
		}
		now.wall = now.wall.Add(50 * time.Second)
	}
}

func TestADateThatIsALittleBehindStampsNothingEarly(t *testing.T) {
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, jumpAt := range []time.Duration{time.Minute, driftInterval - time.Minute} {
		var c ClockCheck
		var clock storeClock
		var behind time.Duration
		for at := time.Duration(0); at < jumpAt+2*time.Minute; at += time.Second {
			if at == jumpAt {
				behind = 55 * time.Second
			}
			now := moment{start.Add(at), at}
			clock.note(now.wall.Add(-behind))
			if c.hear(&clock, now, now); now.wall.Sub(c.latest(now)) > maxLead {
				t.Fatalf("%v after the jump, a stamp is %v early", at-jumpAt, now.wall.Sub(c.latest(now)))
			}
		}
	}
}

func TestANodeThatStartsWhileTheStoreIsALittleBehindStampsNothingEarly(t *testing.T) {
	for _, off := range []time.Duration{-55 * time.Second, -5 * time.Second, 55 * time.Second} {
		var c ClockCheck
		now := moment{wall: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)}
		c.hear(&storeClock{newest: now.wall.Add(off)}, now, now)
		c.BearOut(now.wall) // by a peer whose gateway has the right time
		if early := now.wall.Sub(c.latest(now)); early > maxLead {
			t.Errorf("%v off: the stamp is %v early", off, early)
		}
		if early := c.Skew().Earliest(c.Time()).Sub(now.wall); early > maxLead {
			t.Errorf("%v off: things expire %v early", off, early)
		}
		if c.hear(&storeClock{newest: now.wall}, now, now); c.Skew() != 0 {
			t.Errorf("%v off: the skew outlasts the fault", off)
		}
	}
}

func TestADateThatIsALittleOffAtTheStartEndsNothingEarlyOnItsWayBack(t *testing.T) {
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, steps := range [][]time.Duration{{-55, -49, 0}, {55, 49, 0}, {55, 0, 0}} {
		var c ClockCheck
		var clock storeClock
		for at := time.Duration(0); at < 3*time.Minute; at += time.Second {
			now := moment{start.Add(at), at}
			clock.note(now.wall.Add(steps[at/time.Minute] * time.Second))
			c.hear(&clock, now, now)
			if early := max(now.wall.Sub(c.latest(now)), c.Skew().Earliest(c.Time()).Sub(now.wall)); early > maxLead {
				t.Fatalf("with steps %d, after %v things end %v early", steps, at, early)
			}
		}
	}
}

func TestASlowFirstAnswerIsNoSkew(t *testing.T) {
	var c ClockCheck
	sent := moment{wall: time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)}
	if c.hear(&storeClock{newest: sent.wall}, sent, moment{sent.wall.Add(10 * time.Second), 10 * time.Second}); c.Skew() != 0 {
		t.Errorf("the skew is %v", time.Duration(c.Skew()))
	}
}
