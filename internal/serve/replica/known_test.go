package replica

import (
	"testing"
	"time"

	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/test/known"
)

// readFromStore has a node with no feed find the lane's end.
func (s *storedLane) readFromStore() {
	s.Helper()
	s.meanwhile = func() { s.runLooks() }
	if found, err := s.Traced(s.Context(), 0)(events, 0); err != nil || found.End != s.end() {
		s.Fatalf("it finds the end at %d, and not %d: %v", found.End, s.end(), err)
	}
}

// A distant shell is that of a node whose reads of the store take so long.
type distant struct {
	rigged
	latency time.Duration
}

func (d distant) StoreLatency() time.Duration { return d.latency }

// A put lands at once, and its answer never reaches the owner. A third node, which the store answers in 30 ms, serves the event.
func TestAMemberDoesNotDenyAnEventThatAnotherNodeServed600MillisecondsAgo(t *testing.T) {
	const servedAt = 90 * ms
	for _, latency := range []time.Duration{150 * ms, 1150 * ms} {
		s := newStoredLane(t, driver.NewMemory())
		s.Set = NewSet(distant{rigged{s.rig}, latency}, &s.memory, 1)
		member, offset := s.feed(), s.end()
		s.fill(1)
		s.atAnotherNode().readFromStore()

		var owner feed.Supply
		s.now = latency
		owner.Asked(s.now, feed.Ask{Ping: s.now}, s.now)
		echo, _ := owner.Next()
		s.must(member.Take(&echo))
		var denied time.Duration
		for ; s.now < 3*time.Second; s.now += 10 * ms {
			if r := s.read(offset, lane.AnyLeaderEpoch); r.Err == nil && r.End == offset {
				denied = s.now
			}
		}
		if denied-servedAt > MaxAge {
			t.Errorf("with a latency of %v, it said so %v after the event was served", latency, denied-servedAt)
		}
	}
}

// Its looks would only add to the store's load, and be as late as the puts.
func TestOnAStoreThatIsSlowForAllAMemberHasItsReadersWaitAndDoesNotLook(t *testing.T) {
	const latency = 2 * time.Second
	s := newStoredLane(t, driver.NewMemory())
	s.Set = NewSet(distant{rigged{s.rig}, latency}, &s.memory, 1)
	member, asked := s.feed(), 5*time.Second
	var owner feed.Supply
	for s.now = asked; s.now <= asked+latency; s.now += 100 * ms {
		owner.Asked(s.now, feed.Ask{Ping: s.now}, latency)
		echo, _ := owner.Next()
		s.must(member.Take(&echo))
		reads := []lane.Read{{Partition: events, Offset: s.end(), Waited: s.now - asked}}
		s.Read(0, reads, 1, true)
		if r, waits := reads[0], s.now-latency < asked-MaxAge; r.Err != nil || r.Loading != waits || r.Undecided != waits || (r.End < 0) != waits {
			t.Errorf("after %v it tells a reader %+v", s.now-asked, r)
		}
	}
	if s.Tend(); len(s.looks) > 0 || !s.fed {
		t.Errorf("it looks %v; it stays in the maps: %t", s.looks, s.fed)
	}
}

// The reader comes from another node with an event that the feed has yet to bring. That node may have served the next one too.
func TestAReaderThatWasAheadIsNotToldOfAnEndWhileAPutIsLongUndecided(t *testing.T) {
	s := newScene(t)
	s.now, s.undecided = 2*time.Second, time.Second
	s.ping()
	read := lane.Read{Partition: events, LeaderEpoch: lane.AnyLeaderEpoch, Err: lane.ErrOutOfRange}
	if left := s.Overtake(t.Context(), 0, []*lane.Read{&read}); len(left) != 1 {
		t.Errorf("with no confirmation, it is told %+v", read)
	}
}

// Time is counted in round trips to the store, each of which is of so many requests that it takes the store's longest.
func TestANewNodeReadsALaneThatHasHadNoCheckpointForTenMinutesWithinTwoSeconds(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	s.fill(int(10 * time.Minute / lane.DefaultLimits.FlushInterval))
	s.readFromStore()
	if took := time.Duration(s.counter.trips) * s.shell.StoreLatency(); took > 2*time.Second {
		known.Shows(t, "cold-lane", "%d round trips of up to %d requests take %v", s.counter.trips, store.MaxListKeys, took)
	}
}
