package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestNoNumberOfAbandonedGroupsHidesALiveOnesLag(t *testing.T) {
	now := time.Unix(1e9, 0)
	member := lagSeries{group: "member", lag: 2e6, hasMembers: true}
	committer := lagSeries{group: "committer", lag: 2e6, lastActive: now}
	crashed := lagSeries{group: "crashed", lag: 2e6, lastActive: now.Add(-time.Hour)}
	for abandonedFor, live := range map[time.Duration][]lagSeries{time.Second: {member, committer}, 2 * time.Hour: {crashed}, 100 * time.Hour: {member, committer, crashed}} {
		all := slices.Clone(live)
		for i := range 5000 {
			all = append(all, lagSeries{group: fmt.Sprint("abandoned-", i), lag: 1e9, lastActive: now.Add(-abandonedFor)},
				lagSeries{group: fmt.Sprint("healthy-", i), lag: 5, hasMembers: true})
		}
		chosen, omitted := chooseLagSeries(all, now)
		if len(chosen) > 4*lagSeriesPerRanking || len(chosen)+len(omitted) != len(all) {
			t.Errorf("of %d series, %d are chosen and %d omitted", len(all), len(chosen), len(omitted))
		}
		for _, s := range live {
			if !slices.Contains(chosen, s) {
				t.Errorf("groups abandoned %v ago hide %s", abandonedFor, s.group)
			}
		}
	}
}

func TestBusyGroupsDoNotHideAQuietOneThatHasStalled(t *testing.T) {
	stalled := lagSeries{group: "stalled", lag: 5, seconds: 600, hasMembers: true}
	all := []lagSeries{stalled}
	for i := range 5000 {
		all = append(all, lagSeries{group: fmt.Sprint("busy-", i), lag: 1e5, seconds: 2, hasMembers: true})
	}
	if chosen, _ := chooseLagSeries(all, time.Unix(1e9, 0)); !slices.Contains(chosen, stalled) {
		t.Error("it has no series")
	}
}
