package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestTheWriteVersionIsRaisedOnlyBesideNodesThatCanCarryOn(t *testing.T) {
	node := func(newest format.Version) format.Heartbeat {
		return format.Heartbeat{Statement: &format.Statement{}, Build: format.Build{Newest: newest}}
	}
	for name, c := range map[string]struct {
		census  Census
		from    format.Version
		allowed bool
	}{
		"format 1 with no nodes":       {nil, 1, true},
		"format 1 with release 0.1":    {Census{node(1)}, 1, false},
		"format 1 with a later build":  {Census{node(2)}, 1, false},
		"nodes that read the next one": {Census{node(3), node(4)}, 2, true},
		"one that does not":            {Census{node(3), node(2)}, 2, false},
	} {
		if err := c.census.Allows(c.from, c.from+1); (err == nil) != c.allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACensusHasTheLivingAndNoOthersWhateverDateTheAnswersHave(t *testing.T) {
	for name, date := range map[string]func() time.Time{
		"right":         time.Now,
		"a little fast": func() time.Time { return time.Now().Add(11 * time.Second) },
		"fast":          func() time.Time { return time.Now().Add(40 * time.Second) },
		"slow":          func() time.Time { return time.Now().Add(-time.Hour) },
		"none":          func() time.Time { return time.Time{} },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &Roster{Client: store.Dated(driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), date)}
			expect := func(nodes int) {
				if census, err := TakeCensus(t.Context(), r.Client); err != nil || len(census) != nodes {
					t.Errorf("%s: it has %d nodes, and not %d: %v", name, len(census), nodes, err)
				}
			}
			for i, before := range []time.Duration{0, staleAfter, quietInterval} {
				time.Sleep(before)
				heartbeat := format.Heartbeat{Statement: &format.Statement{ID: format.NodeID(i + 1)}}
				put(t.Context(), r.Client, format.HeartbeatKey(heartbeat.Statement.ID), heartbeat.Encode())
			}
			expect(2)
			time.Sleep(staleAfter + time.Second)
			expect(0)
		})
	}
}

func TestAPreviewOfTheCensusWritesNothingAndMissesNoLivingNode(t *testing.T) {
	for skew, afterCrash := range map[time.Duration]int{0: 0, 40 * time.Second: 1, -time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			date := func() time.Time { return time.Now().Add(skew) }
			r := &Roster{Client: store.Dated(driver.NewDriver(driver.NewMemory(), driver.DriverOptions{}), date)}
			heartbeat := format.Heartbeat{Statement: &format.Statement{ID: 1}}
			put(t.Context(), r.Client, format.HeartbeatKey(1), heartbeat.Encode())
			for _, nodes := range []int{1, afterCrash} {
				if census, err := PreviewCensus(t.Context(), r.Client, time.Now); err != nil || len(census) != nodes {
					t.Errorf("with a skew of %v it has %d nodes, and not %d: %v", skew, len(census), nodes, err)
				}
				time.Sleep(staleAfter + time.Second)
			}
			if all, err := store.Do(t.Context(), r.Client, store.Request{Op: store.List, Class: store.Flush, Limit: 10}).Listing(); len(all) != 1 {
				t.Errorf("with a skew of %v the bucket has %v: %v", skew, all, err)
			}
		})
	}
}
