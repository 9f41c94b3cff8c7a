package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
)

func TestAClusterIsMixedWhileItHasAnOldNodeAndForAWhileAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Roster{Client: driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})}
		builds, upgraded, old := Builds{Client: r.Client}, &format.Statement{ID: 1}, &format.Statement{ID: 2}
		expect := func(now time.Duration, mixed bool, nodes ...*format.Statement) {
			if t.Helper(); builds.Mixed(t.Context(), nodes, now) != mixed {
				t.Errorf("after %v, with %d nodes, mixed is not %v", now, len(nodes), mixed)
			}
		}
		r.put(t.Context(), format.HeartbeatKey(1), format.Heartbeat{Statement: upgraded, Build: ThisBuild(format.Security{})}.Encode())
		expect(0, false, upgraded, old) // whose heartbeat is not there yet
		r.put(t.Context(), format.HeartbeatKey(2), format.Heartbeat{Statement: old}.Encode())
		expect(rereadAfter, true, upgraded, old)
		expect(time.Hour, true, upgraded, old)
		expect(time.Hour+mixedFor-1, true, upgraded)
		if builds.AnyOld([]*format.Statement{upgraded}) {
			t.Error("the old node counts after it has gone")
		}
		expect(time.Hour+mixedFor, false, upgraded)
	})
}

// As a client's one leader it would store its own part of each request, and refuse the rest.
func TestABuildThatReadsTheNewestVersionIsOldIfItServesOnlyItsOwnPartitionsBeforeTheRaise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Roster{Client: driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})}
		builds, earlier := Builds{Client: r.Client}, &format.Statement{ID: 1}
		r.put(t.Context(), format.HeartbeatKey(1), format.Heartbeat{Statement: earlier, Build: format.Build{Newest: format.Newest}}.Encode())
		if !builds.Mixed(t.Context(), []*format.Statement{earlier}, 0) {
			t.Error("the cluster is not mixed")
		}
	})
}
