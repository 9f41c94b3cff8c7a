package placement

import (
	"cmp"
	"testing"
	"time"
)

// A phase is a time in which a node's effort stays the same.
type phase struct {
	lasting time.Duration
	Effort
	busyPercent time.Duration
	want        int64
}

func play(t *testing.T, carries int64, phases ...phase) {
	t.Helper()
	const tick = 100 * time.Millisecond
	var c Capacity
	var now, computed time.Duration
	for i, p := range phases {
		var got int64
		p.Committing = cmp.Or(p.Committing, p.Load)
		for end := now + p.lasting; now < end; now, computed = now+tick, computed+tick*p.busyPercent/100 {
			p.Computed = computed
			got = c.Tick(now, carries, p.Effort)
		}
		if got != p.want {
			t.Errorf("after phase %d it carries %d, want %d", i, got, p.want)
		}
	}
}

const carries, load = 100 * DefaultLaneLoad, 60 * DefaultLaneLoad

func TestANodeCarriesHalfOfADemandThatHasOutgrownItAndSlowlyForgets(t *testing.T) {
	play(t, carries,
		phase{time.Minute, Effort{Load: load / 4}, 70, carries},
		phase{time.Second, Effort{Load: load, HoldsBack: true}, 0, carries},
		phase{time.Minute, Effort{}, 100, carries},
		phase{5 * time.Second, Effort{Load: load}, 90, load / 2},
		phase{5 * time.Second, Effort{Load: load / 3, HoldsBack: true}, 10, load / 6},
		phase{learntLife / 2, Effort{Load: load}, 10, load / 6},
		phase{learntLife, Effort{Load: load}, 10, load / 3},
		phase{3 * learntLife, Effort{Load: load}, 10, carries},
		phase{5 * time.Second, Effort{Load: 1, HoldsBack: true, Shared: true}, 10, DefaultLaneLoad},
	)
}

func TestStrainUnderALoadThatWasCarriedTeachesOnlyIfItIsSharedOrNeverEnds(t *testing.T) {
	for name, p := range map[string]phase{
		"a narrow link":          {50 * time.Second, Effort{Load: load, Committing: load / 2, HoldsBack: true}, 10, carries},
		"busy processors":        {50 * time.Second, Effort{Load: load}, 100, carries},
		"a backlog at all":       {time.Hour, Effort{Load: load, Committing: 2 * load, HoldsBack: true, Shared: true}, 100, carries},
		"a host that steals":     {time.Hour, Effort{Load: 2 * load, HoldsBack: true, Robbed: true}, 100, carries},
		"all owners are overrun": {5 * time.Second, Effort{Load: load, HoldsBack: true, Shared: true}, 10, load / 2},
		"nothing relieves it":    {70 * time.Second, Effort{Load: load, HoldsBack: true}, 10, load / 2},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, carries, phase{time.Minute, Effort{Load: load}, 30, carries}, p)
		})
	}
}

func TestATakeoversBacklogIsNoStrainButALoadThatOutlastsItIs(t *testing.T) {
	const carries, load, tick = 9 * DefaultLaneLoad, 8 * DefaultLaneLoad, 100 * time.Millisecond
	for _, trial := range []struct {
		inherited int64
		lasting   time.Duration
		want      int64
	}{{load, unrelievedFor - 2*SteadyAfter, carries}, {load, unrelievedFor + 2*SteadyAfter, load / 2}, {0, 2 * SteadyAfter, load / 2}} {
		var c Capacity
		var got int64
		c.TookOver(0, trial.inherited)
		for now := time.Duration(0); now < 2*time.Minute; now += tick {
			got = c.Tick(now, carries, Effort{Load: load, Computed: min(now, trial.lasting), HoldsBack: now < trial.lasting})
		}
		if got != trial.want {
			t.Errorf("%+v: it carries %d", trial, got)
		}
	}
}
