package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestTheWriteVersionIsRaisedOnlyForNodesThatReadItAndShareTheirSecurity(t *testing.T) {
	node := func(newest format.Version, offered format.Security) format.Heartbeat {
		return format.Heartbeat{Statement: &format.Statement{}, Build: format.Build{Newest: newest, Offered: offered}}
	}
	open, secured := node(2, format.Security{}), node(2, format.Security{Passwords: true, SuperUsers: []string{"User:root"}})
	for name, c := range map[string]struct {
		census           Census
		allowed, secured bool
	}{
		"no nodes":          {nil, true, false},
		"a later build":     {Census{open, node(3, format.Security{TLS: true})}, true, false},
		"an old node":       {Census{open, node(1, format.Security{})}, false, false},
		"secured nodes":     {Census{secured, secured}, true, true},
		"one open node":     {Census{open, secured}, false, false},
		"other super users": {Census{secured, node(2, format.Security{Passwords: true})}, false, false},
	} {
		if shared, err := c.census.Allows(1, 2); (err == nil) != c.allowed || shared.Authenticates() != c.secured {
			t.Errorf("%s: %+v, %v", name, shared, err)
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
				r.put(t.Context(), format.HeartbeatKey(heartbeat.Statement.ID), heartbeat.Encode())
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
			r.put(t.Context(), format.HeartbeatKey(1), heartbeat.Encode())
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
