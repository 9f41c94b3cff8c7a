package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const megabyte = 1_000_000

// A scene is one owner, other nodes that relay at once whatever they are appointed to, and readers
// that go where they are told.
type scene struct {
	*testing.T
	steering *Steering
	now      time.Duration
	self     format.Member
	others   []*format.Member
	// ownTraffic is what each of the others sends for its own partitions.
	ownTraffic map[format.NodeID]int64
	readers    []*sceneReader
	reading    format.Reading
	sent       int64 // by the owner, in the last second
	moves      int
}

type sceneReader struct {
	partition int32
	perSecond int
	zone      string
	cold      bool
	at        format.NodeID // 0 is the owner
}

var sceneExtent = lane.Extent{ColdEnd: 10, End: 100, Root: &format.Root{KeptFrom: 10}}

// newScene has one other node for each zone that is given.
func newScene(t *testing.T, othersSend int64, zones ...string) *scene {
	s := &scene{T: t, steering: NewSteering(DefaultBusyBytes), self: format.Member{Zone: "home"}, ownTraffic: map[format.NodeID]int64{}}
	for i, zone := range zones {
		m := &format.Member{ID: format.NodeID(i + 1), Broker: int32(i + 1), Zone: zone, Reading: format.Reading{Sending: othersSend}}
		s.others, s.ownTraffic[m.ID] = append(s.others, m), othersSend
	}
	return s
}

func atHome(nodes int) []string { return slices.Repeat([]string{"home"}, nodes) }

func (s *scene) add(count int, r sceneReader) {
	for range count {
		s.readers = append(s.readers, new(r))
	}
}

func (s *scene) run(seconds int) {
	for range seconds {
		s.now, s.sent = s.now+time.Second, 0
		for _, m := range s.others {
			m.Reading.Sending = s.ownTraffic[m.ID]
		}
		for _, a := range s.reading.Relays {
			s.poll(a)
		}
		for i, r := range s.readers {
			s.fetch(uint64(i), r)
		}
		picture := Picture{Self: &s.self, Others: s.others, Holds: func(format.Partition) bool { return true }}
		s.reading = s.steering.Roll(s.now, s.sent, picture)
	}
}

func (s *scene) poll(a format.Appointment) {
	w, written := want{partition: a.Partition, first: 50, next: 100, current: true}, 0
	for _, r := range s.readers {
		if r.partition == a.Partition.Index && r.at == a.Relay {
			w.reads, w.sentBytes, written = w.reads+1, w.sentBytes+int64(r.perSecond), r.perSecond
		}
	}
	if s.steering.polled(s.now, a.Relay, w) {
		s.sent += int64(written)
	}
	s.steering.told(a.Relay, w, &update{held: true, extent: sceneExtent, base: 100, next: 100})
}

func (s *scene) fetch(consumer uint64, r *sceneReader) {
	read := &lane.Read{Partition: format.Partition{Index: r.partition}, Consumer: consumer, Offset: sceneExtent.End, Bytes: r.perSecond}
	if r.cold {
		read.Offset = 0
		read.LeaveToPacks(sceneExtent.Root)
	}
	if r.at != 0 && !slices.Contains(s.reading.Relays, format.Appointment{Partition: read.Partition, Relay: r.at}) {
		r.at, s.moves = 0, s.moves+1
	}
	if r.at == 0 {
		if broker, steered := s.steering.Steer(s.now, r.zone, read); steered {
			r.at, s.moves = format.NodeID(broker), s.moves+1
		}
	}
	if r.at == 0 {
		s.steering.Sent(s.now, r.zone, read)
		s.sent += int64(r.perSecond)
	} else {
		s.others[r.at-1].Reading.Sending += int64(r.perSecond)
	}
}

func (s *scene) wantBusiestAtMost(limit int64) {
	s.Helper()
	busiest := s.sent
	for _, m := range s.others {
		busiest = max(busiest, m.Reading.Sending)
	}
	s.Logf("the owner sends %d MB/s and the busiest %d, with %d relays", s.sent/megabyte, busiest/megabyte, len(s.reading.Relays))
	if busiest > limit {
		s.Fatalf("that is over %d", limit/megabyte)
	}
}

func (s *scene) wantNoMoreMoves() {
	s.Helper()
	before := s.moves
	if s.run(1000); s.moves != before {
		s.Fatalf("readers moved %d more times", s.moves-before)
	}
}

func TestAHotPartitionsReadersSpreadAndThenStay(t *testing.T) {
	s := newScene(t, 170*megabyte, atHome(39)...)
	s.add(12, sceneReader{perSecond: 42 * megabyte})
	s.run(5)
	s.wantBusiestAtMost(260 * megabyte)
	s.wantNoMoreMoves()
}

func TestNobodyIsSteeredUnlessItPays(t *testing.T) {
	for name, c := range map[string]struct {
		othersSend                int64
		partitions, readers, each int
	}{
		"a small cluster":         {0, 1, 12, 2},
		"an even one":             {400 * megabyte, 1, 12, 40},
		"one reader a partition":  {0, 12, 1, 40},
		"others have no room yet": {90 * megabyte, 1, 3, 50},
	} {
		s := newScene(t, c.othersSend, atHome(5)...)
		for partition := range int32(c.partitions) {
			s.add(c.readers, sceneReader{partition: partition, perSecond: c.each * megabyte})
		}
		if s.run(100); s.moves > 0 || len(s.reading.Relays) > 0 {
			t.Errorf("%s: %d readers moved", name, s.moves)
		}
	}
}

func TestReadersOfOldDataSpreadWithoutAFeed(t *testing.T) {
	s := newScene(t, 0, atHome(3)...)
	for partition := range int32(8) {
		s.add(1, sceneReader{partition: partition, perSecond: 50 * megabyte, cold: true})
	}
	s.run(5)
	s.wantBusiestAtMost(100 * megabyte)
	s.wantNoMoreMoves()
}

func TestReadersComeBackOnceThePartitionHasCooled(t *testing.T) {
	s := newScene(t, 0, atHome(3)...)
	s.add(12, sceneReader{perSecond: 10 * megabyte})
	s.run(5)
	for _, r := range s.readers {
		r.perSecond = megabyte / 10
	}
	if s.run(coolRolls / 2); len(s.reading.Relays) == 0 {
		t.Fatal("a short lull ended the appointments")
	}
	if s.run(coolRolls); len(s.reading.Relays) > 0 {
		t.Fatalf("there are still relays: %v", s.reading.Relays)
	}
}

func TestASwampedRelayIsReplaced(t *testing.T) {
	s := newScene(t, 0, atHome(9)...)
	s.add(12, sceneReader{perSecond: 10 * megabyte})
	s.run(5)
	swamped := s.reading.Relays[0].Relay
	s.ownTraffic[swamped] = 100 * megabyte
	s.run(2 * swampedRolls)
	s.wantBusiestAtMost(100 * megabyte)
	s.wantNoMoreMoves()
}

func TestAZoneHasOneRelayForAPartition(t *testing.T) {
	s := newScene(t, 0, "home", "b", "b", "c")
	for _, zone := range []string{"", "home", "b", "c", "nowhere"} {
		s.add(3, sceneReader{perSecond: 1000, zone: zone})
	}
	s.run(3)
	at := map[string]format.NodeID{}
	for _, r := range s.readers {
		at[r.zone] = max(at[r.zone], r.at)
	}
	if want := (map[string]format.NodeID{"": 0, "home": 0, "b": 2, "c": 4, "nowhere": 0}); !maps.Equal(at, want) || len(s.reading.Relays) != 2 {
		t.Fatalf("readers are at %v, with the relays %v", at, s.reading.Relays)
	}
	s.add(1, sceneReader{zone: "b"})
	if s.run(1); s.readers[len(s.readers)-1].at != at["b"] {
		t.Error("a newcomer's first fetch was served from outside its zone")
	}
	s.wantNoMoreMoves()
}

func TestAReaderIsSteeredOnlyToARelayThatCanServeIt(t *testing.T) {
	s := newScene(t, 0, "b")
	s.add(1, sceneReader{zone: "b"})
	s.run(1)
	steered := func(after time.Duration, offset int64) bool {
		_, steered := s.steering.Steer(s.now+after, "b", &lane.Read{Offset: offset})
		return steered
	}
	if steered(0, 100) {
		t.Error("steered before the relay has polled")
	}
	s.poll(s.reading.Relays[0])
	if steered(pollSilence, 100) || steered(0, 20) || steered(0, 101) {
		t.Error("steered to a relay that is silent, or lacks the offset")
	}
	if !steered(0, 100) || steered(0, 100) {
		t.Error("a reader should be steered, and served if it comes straight back")
	}
}
