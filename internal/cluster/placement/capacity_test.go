package placement

import (
	"testing"
	"time"
)

func TestANodeCarriesHalfOfWhatHasStrainedItAndSlowlyForgets(t *testing.T) {
	const carries, load, tick = 100 * DefaultLaneLoad, 60 * DefaultLaneLoad, 100 * time.Millisecond
	var c Capacity
	var now, computed time.Duration
	for i, step := range []struct {
		lasting     time.Duration
		load        int64
		busyPercent time.Duration
		holdsBack   bool
		want        int64
	}{
		{time.Minute, load, 70, false, carries},
		{time.Second, load, 0, true, carries},
		{time.Minute, 0, 100, true, carries},
		{5 * time.Second, load, 90, false, load / 2},
		{5 * time.Second, load / 3, 10, true, load / 6},
		{learntLife / 2, load, 10, false, load / 6},
		{learntLife, load, 10, false, load / 3},
		{3 * learntLife, load, 10, false, carries},
		{5 * time.Second, 1, 10, true, DefaultLaneLoad},
	} {
		var got int64
		for end := now + step.lasting; now < end; now, computed = now+tick, computed+tick*step.busyPercent/100 {
			got = c.Tick(now, carries, Effort{Load: step.load, Computed: computed, HoldsBack: step.holdsBack})
		}
		if got != step.want {
			t.Errorf("after step %d it carries %d, want %d", i, got, step.want)
		}
	}
}

func TestATakeoversBacklogIsNoStrainButALoadThatOutlastsItIs(t *testing.T) {
	const carries, load, tick = 9 * DefaultLaneLoad, 8 * DefaultLaneLoad, 100 * time.Millisecond
	for _, trial := range []struct {
		inherited int64
		lasting   time.Duration
		want      int64
	}{{load, backlogsEnd - 2*SteadyAfter, carries}, {load, backlogsEnd + 2*SteadyAfter, load / 2}, {0, 2 * SteadyAfter, load / 2}} {
		var c Capacity
		var got int64
		c.TookOver(0, trial.inherited)
		for now := time.Duration(0); now < time.Minute; now += tick {
			got = c.Tick(now, carries, Effort{Load: load, Computed: min(now, trial.lasting), HoldsBack: now < trial.lasting})
		}
		if got != trial.want {
			t.Errorf("%+v: it carries %d", trial, got)
		}
	}
}
