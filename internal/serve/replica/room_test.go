package replica

import (
	"context"
	"errors"
	"testing"

	"driftlog/internal/admission"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

const wideBytes = 60 << 20

// crowd leaves the node room for one wide lane, and has another take that.
func (s *storedLane) crowd() *admission.Account {
	account := admission.NewLedger(1<<30).Open("replicas", wideBytes)
	s.must(account.Take(s.Context(), wideBytes))
	s.Room = Room{account, func(format.LaneID) int64 { return wideBytes }}
	return account
}

func TestReadersAreTurnedAwayUntilThereIsRoomForTheirLane(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	account, reads := s.crowd(), []lane.Read{{Partition: events, LeaderEpoch: lane.AnyLeaderEpoch}}
	if s.Read(0, reads, 1, true); reads[0].Err != lane.ErrNotOwner {
		t.Errorf("a guest got %v", reads[0].Err)
	}
	if err := s.use(0).Look(t.Context(), s.counter, Look{Leap: true}); !errors.Is(err, ErrNoRoom) || s.counter.requests > 0 {
		t.Errorf("a look made %d requests: %v", s.counter.requests, err)
	}
	if s.ReadTraced(&reads[0], 0, 1, true); reads[0].Err != lane.ErrNotOwner {
		t.Errorf("a reader of a lane with no owner got %v", reads[0].Err)
	}
	if s.Offer(s.state); s.get(0).log.Next() != chain.Nowhere || s.Reached(0) != s.state.Next {
		t.Errorf("after an offer the log is at %v, and the node has seen %v", s.get(0).log.Next(), s.Reached(0))
	}

	account.Give(wideBytes)
	s.now += patience
	s.ReadTraced(&reads[0], 0, 1, true)
	s.runLooks()
	if s.ReadTraced(&reads[0], 0, 1, true); reads[0].Err != nil || reads[0].Loading || account.InUse() != wideBytes {
		t.Errorf("with room, %d bytes are charged and the read is %+v", account.InUse(), reads[0])
	}
	s.now += 2 * keepUnused
	if s.Tend(); account.InUse() != 0 {
		t.Errorf("a replica that is gone holds %d bytes", account.InUse())
	}
}

func TestAMemberFollowsItsLaneWithoutRoom(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	s.crowd()
	if s.feed(); !s.Current(0) {
		t.Error("its replica is not current")
	}
}

// A greediness is the most bytes that were asked for beyond what a log had folded.
type greediness struct {
	store.Client
	log   *lane.SharedLog
	asked map[format.Position]int64
	most  int64
}

func (g *greediness) Start(ctx context.Context, r store.Request) store.Pending {
	if at, err := format.ParseSlotKey(0, r.Key); err == nil && r.Op == store.Get {
		g.asked[at] = r.Range.Length
	}
	var held int64
	for at, bytes := range g.asked {
		if !at.Before(g.log.Next()) {
			held += bytes
		}
	}
	g.most = max(g.most, held)
	return g.Client.Start(ctx, r)
}

func TestALeapOverLongHeadsAndSeveralEpochsKeepsToItsAccount(t *testing.T) {
	const epochs, slots, headBytes = 3, 10, 1 << 20
	s := newStoredLane(t, driver.NewMemory())
	put := func(segment *format.Segment) {
		segment.At, segment.Nonce = s.state.Next, s.state.Nonce
		s.must(store.Do(t.Context(), s.driver, store.Request{Op: store.Put, Key: format.SlotKey(0, segment.At), Body: [][]byte{segment.Head()}}).Err)
		s.must(s.state.Apply(segment))
	}
	put(&format.Segment{Placement: format.Placement{CatalogSlots: 2, Shards: []format.Shard{0}, Version: format.Newest}})
	for range epochs {
		for range slots {
			put(&format.Segment{ShardRecords: []format.ShardRecord{{Key: "k", Value: make([]byte, headBytes)}}})
			s.fill(1)
		}
		var err error
		s.state, err = fold.NewFollower(s.driver, 0).TakeOver(t.Context(), 1, format.NewNonce())
		s.must(err)
	}
	account := admission.NewLedger(128 << 20).Loads
	client := &greediness{Client: s.driver, log: s.use(0).log, asked: map[format.Position]int64{}}
	_, err := client.log.Leap(admission.WithAccount(t.Context(), account), client, nil)
	if err != nil || client.log.Next() != s.state.Next {
		t.Fatalf("it came to %v of %v: %v", client.log.Next(), s.state.Next, err)
	}
	if client.most > 5*headBytes || account.InUse() > 0 {
		t.Errorf("it held %d bytes of heads, and is still charged %d", client.most, account.InUse())
	}
}
