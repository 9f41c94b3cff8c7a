package demo

import "testing"

func TestTheTallyNoticesEachWayToLoseAPayment(t *testing.T) {
	readByAll := func(t *tally, offset int64, payment string) {
		for group := range groups {
			t.read(group, place{0, offset}, payment)
		}
	}
	for name, c := range map[string]struct {
		then func(*tally)
		lost bool
	}{
		"read before its ack":       {func(t *tally) { readByAll(t, 1, "b"); t.acknowledged(place{0, 1}, "b") }, false},
		"read again":                {func(t *tally) { readByAll(t, 0, "a") }, false},
		"somebody else's event":     {func(t *tally) { readByAll(t, 1, "") }, false},
		"another at its offset":     {func(t *tally) { t.acknowledged(place{0, 1}, "b"); readByAll(t, 1, "c") }, true},
		"skipped":                   {func(t *tally) { t.acknowledged(place{0, 1}, "b"); readByAll(t, 2, "c") }, true},
		"an offset given out twice": {func(t *tally) { t.acknowledged(place{0, 0}, "b") }, true},
	} {
		tally := newTally()
		tally.acknowledged(place{0, 0}, "a")
		readByAll(tally, 0, "a")
		if c.then(tally); tally.counts.Checked == 0 || (tally.counts.Lost > 0) != c.lost {
			t.Errorf("%s: %+v", name, tally.counts)
		}
	}
}
