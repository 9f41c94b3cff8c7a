package relay

import (
	"testing"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

func readsOf(partitions int32) (reads []lane.Read) {
	for i := range partitions {
		reads = append(reads, lane.Read{Partition: format.Partition{Index: i}, Offset: sceneExtent.End})
	}
	return reads
}

func (s *scene) rollOwning(all bool) {
	s.now += time.Second
	s.reading = s.steering.Roll(s.now, 0, Picture{Self: &s.self, Others: s.others, OwnsAll: all, Holds: func(format.Partition) bool { return true }})
	for _, a := range s.reading.Relays {
		s.poll(a)
	}
}

func TestWhoGetsALifeline(t *testing.T) {
	for _, c := range []struct {
		partitions int32
		zone       string
		others     []string
		want       format.NodeID
	}{
		{3, "", []string{"b"}, 1},
		{2, "", []string{"b"}, 0},
		{3, "", nil, 0},
		{3, "home", []string{"b", "home"}, 2},
		{3, "home", []string{"b"}, 0},
		{3, "nowhere", []string{"b"}, 1},
	} {
		s, got := newScene(t, 0, c.others...), format.NodeID(0)
		s.steering.NeedsLifeline(s.now, c.zone, readsOf(c.partitions))
		if s.rollOwning(true); len(s.reading.Relays) > 0 {
			got = s.reading.Relays[0].Relay
		}
		if got != c.want {
			t.Errorf("%+v: the relay is %d", c, got)
		}
	}
}

func TestALifelineIntroducesItsRelayAndLastsUntilAnotherNodeOwnsSomething(t *testing.T) {
	s, reads := newScene(t, 0, "home"), readsOf(5)
	s.steering.NeedsLifeline(s.now, "", reads)
	s.rollOwning(true)
	fetchAfter := func(wait time.Duration) (steered int) {
		s.now += wait
		for i := range reads {
			if _, ok := s.steering.Steer(s.now, "", &reads[i]); ok {
				steered++
			}
		}
		s.now += introductionTime // the fetch waits for events
		s.steering.NeedsLifeline(s.now, "", reads)
		return steered
	}
	if got := [...]int{fetchAfter(0), fetchAfter(0), fetchAfter(0), fetchAfter(0), fetchAfter(0)}; got != [...]int{1, 0, 0, 1, 0} {
		t.Errorf("fetches had %v partitions steered", got)
	}

	s.readers = []*sceneReader{{partition: 0, at: 1}, {partition: 1, at: 1}}
	for range 2 * coolRolls {
		if s.rollOwning(true); len(s.reading.Relays) != 2 {
			t.Fatalf("at %v the relays are %v", s.now, s.reading.Relays)
		}
	}
	if s.rollOwning(false); len(s.reading.Relays) > 0 {
		t.Errorf("%v are left", s.reading.Relays)
	}
}

func TestARelayKeepsReadersOnlyFromASilentOwnerOfEverything(t *testing.T) {
	p, owner, other := format.Partition{}, &format.Member{ID: 1, Broker: 1}, &format.Member{ID: 2, Broker: 2}
	owning := func(m *format.Member) []cluster.Route {
		return []cluster.Route{{Owner: m, Holdings: &format.Holdings{Partitions: make([]format.HeldPartition, 1)}}}
	}
	for name, c := range map[string]struct {
		view      cluster.View
		withdrawn bool
		silence   time.Duration
		want      bool
	}{
		"answering":    {cluster.View{Members: []*format.Member{owner}, Lanes: owning(owner)}, false, 0, false},
		"silent":       {cluster.View{Members: []*format.Member{owner}, Lanes: owning(owner)}, false, maxStaleness, true},
		"withdrawn":    {cluster.View{Members: []*format.Member{owner}, Lanes: owning(owner)}, true, maxStaleness, false},
		"out of reach": {cluster.View{Lanes: owning(nil)}, true, 0, true},
		"for too long": {cluster.View{Lanes: owning(nil)}, true, maxKeep, false},
		"taken over":   {cluster.View{Lanes: owning(other)}, true, maxStaleness, false},
	} {
		copies := NewCopies(1)
		copies.Take(copies.start(p, owner), Answer{{held: true, extent: sceneExtent}}, 0)
		if c.withdrawn {
			copies.drop(p, copies.copies[p])
		}
		if holds, silent := copies.Lifeline(c.silence, &c.view, p); (holds && silent) != c.want {
			t.Errorf("%s: it holds: %v, and the owner is silent: %v", name, holds, silent)
		}
	}
}
