package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
	"driftlog/internal/store"
)

const ms = time.Millisecond

var events = format.Partition{Topic: 1}

type memory struct {
	bodies map[format.LaneSlot][]byte
	loads  []fold.Load
}

func (m *memory) Body(id format.LaneSlot) []byte       { return m.bodies[id] }
func (m *memory) Keep(id format.LaneSlot, body []byte) { m.bodies[id] = body }
func (m *memory) Load(load fold.Load) error {
	m.loads = append(m.loads, load)
	return nil
}
func (*memory) Oldest(format.LaneID, format.Position) format.Position { return format.Position{} }

// A rig is a node's replicas in a world where nothing happens unless a test says so. It is their [Shell], and each one's [Driver].
type rig struct {
	testing.TB
	*Set
	now    time.Duration
	view   *routing.View
	owned  *fold.State
	memory memory
	fed    bool
	// slower is added to the store's usual latency.
	slower time.Duration
	// looks have begun, and have not been run.
	looks []Look
	// loans have been asked of mates, and woken counts the runs whose readers have been woken.
	loans []loan
	woken int
	// meanwhile is what happens while a question waits.
	meanwhile func()
}

type loan struct {
	fold.Load
	done func()
}

func newRig(t testing.TB) *rig {
	g := &rig{TB: t, view: &routing.View{Self: &format.Statement{ID: 2, Zone: "a", Condition: format.Ready}, Lanes: make([]routing.Route, 1)}}
	g.memory.bodies, g.meanwhile = map[format.LaneSlot][]byte{}, func() {}
	g.Set = NewSet(rigged{g}, &g.memory, 1)
	return g
}

type rigged struct{ *rig }

func (g rigged) Now() time.Duration               { return g.now }
func (g rigged) View() *routing.View              { return g.view }
func (g rigged) SetFed(_ format.LaneID, fed bool) { g.fed = fed }
func (g rigged) Drive(*Replica) Driver            { return g }
func (g rigged) Look(look Look)                   { g.looks = append(g.looks, look) }
func (g rigged) StoreLatency() time.Duration      { return 150*ms + g.slower }
func (rigged) Changed(format.LaneID)              {}
func (g rigged) Grew(runs []format.Run)           { g.woken += len(runs) }
func (rigged) Tend()                              {}
func (rigged) Follow(bool)                        {}
func (rigged) Interrupt()                         {}
func (rigged) Ask()                               {}
func (g rigged) Borrow(load fold.Load, _ feed.Lender, done func()) {
	g.loans = append(g.loans, loan{load, done})
}
func (rigged) Answered() {}

func (g rigged) InspectOwned(_ format.LaneID, f func(*fold.State)) {
	if g.owned != nil {
		f(g.owned)
	}
}

func (g rigged) Await(_ context.Context, _ time.Duration, holds func() bool) bool {
	if !holds() {
		g.meanwhile()
	}
	return holds()
}

// A scene is an owner's state, and one feed of it whose messages travel only when a test says so.
type scene struct {
	*rig
	state  *fold.State
	owner  *format.Statement
	budget feed.Budget
	supply *feed.Supply
	// undecided is how long the owner has been waiting for the store.
	undecided time.Duration
	replica   *Replica
}

func newScene(t *testing.T) *scene {
	s := &scene{rig: newRig(t), state: fold.NewState(0), owner: &format.Statement{ID: 1, Zone: "a"}, supply: &feed.Supply{}}
	s.view.Lanes[0].Owner = s.owner
	s.replica = s.follow(0)
	s.must(s.state.Open(format.Open{Owner: s.owner.ID}))
	s.commit(&format.Segment{Placement: format.Placement{CatalogSlots: 1, Partitions: []format.Partition{events}, Version: format.Newest}}, nil)
	s.connect()
	return s
}

func (s *rig) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scene) connect() {
	s.supply = &feed.Supply{}
	s.replica.Opened()
	s.must(s.take(feed.Message{Kind: feed.Image, Head: s.state.Bare().Lend()}))
	s.ping()
}

func (s *scene) commit(segment *format.Segment, body []byte) (withheld bool) {
	segment.At = s.state.Next
	s.must(s.state.Apply(segment))
	return feed.Deal(s.now, lane.Commit{Segment: segment, Head: segment.Head(), Body: body}, []*feed.Supply{s.supply}, &s.budget) > 0
}

// append commits a body that stands for one event.
func (s *scene) append(body []byte) (withheld bool) {
	return s.commit(&format.Segment{Runs: []format.Run{{Partition: events, Base: s.state.Partition(events).End, Count: 1, Bytes: int32(len(body))}}}, body)
}

func (s *scene) appendEvent() []byte {
	b := batchtest.Of([]byte("event"))
	b.Place(s.state.Partition(events).End, 0)
	s.append(b)
	return b
}

func (s *scene) ask() (_ feed.Ask, confirm bool) {
	ask, err := feed.ReadAsk(bytes.NewReader(s.replica.Ask(s.owner).Encode()))
	s.must(err)
	return ask, s.supply.Asked(s.now, ask, s.undecided)
}

func (s *scene) take(m feed.Message) error {
	var wire bytes.Buffer
	_, err := m.WriteTo(&wire)
	s.must(err)
	m, err = feed.ReadMessage(&wire)
	s.must(err)
	return s.replica.Take(&m)
}

func (s *scene) deliver() {
	for m, ok := s.supply.Next(); ok; m, ok = s.supply.Next() {
		s.must(s.take(m))
	}
}

func (s *scene) ping() feed.Ask {
	ask, _ := s.ask()
	s.deliver()
	return ask
}

func (s *rig) read(offset int64, leaderEpoch int32) lane.Read {
	reads := []lane.Read{{Partition: events, LeaderEpoch: leaderEpoch, Offset: offset, MaxBytes: 1 << 20}}
	s.Read(0, reads, 1<<20, true)
	return reads[0]
}

func (s *scene) takeOver() {
	s.must(s.state.Open(format.Open{Epoch: s.state.Next.Epoch + 1, ClosingSeal: s.state.Next.Slot}))
}

func TestALiveReaderCausesNoGetAndAnIdleReplicaIsSentNoBodies(t *testing.T) {
	s := newScene(t)
	s.appendEvent()
	if s.deliver(); len(s.memory.bodies)+len(s.memory.loads) > 0 {
		t.Fatal("a body came that nobody wants")
	}
	s.read(1, 0)
	s.ping()
	event := s.appendEvent()
	s.deliver()
	if r := s.read(1, 0); r.End != 2 || !bytes.Equal(slices.Concat(r.Batches...), event) || len(s.memory.loads) > 0 {
		t.Errorf("got %+v, with loads %v", r, s.memory.loads)
	}
	if r := s.read(0, 0); !r.Loading || len(s.memory.loads) == 0 {
		t.Errorf("the body that was not sent is not loaded: %+v", r)
	}
	if s.now += keepUnused; s.ping().MaxBodyBytes+s.ping().MaxBodyBytes > 0 {
		t.Error("it still wants bodies")
	}
}

func TestWhoWantsBodies(t *testing.T) {
	for _, test := range []struct {
		zone             string
		standby, readers bool
		want             int
	}{
		{"a", true, false, format.MaxObjectBytes},
		{"", false, true, format.MaxObjectBytes},
		{"b", true, false, 0},
		{"b", false, true, crossZoneBodyBytes},
	} {
		s := newScene(t)
		if s.view.Self.Zone = test.zone; test.standby {
			s.owner.Claims, s.view.Self.Seat = []format.Claim{{Standby: s.view.Self.ID}}, format.Seat{Taken: true}
		}
		if test.readers {
			s.read(0, 0)
		}
		if got := s.ping().MaxBodyBytes; got != test.want {
			t.Errorf("%+v wants %d", test, got)
		}
	}
}

func TestBodiesCrossZonesForAWhileOnlyIfTheStoreIsSlowForOwnerAndMemberAlike(t *testing.T) {
	for _, test := range []struct {
		undecided, slower time.Duration
		want              int
	}{
		{time.Second, 0, crossZoneBodyBytes},
		{100 * ms, time.Second, crossZoneBodyBytes},
		{time.Second, time.Second, format.MaxObjectBytes},
	} {
		s := newScene(t)
		wanted := func() int {
			s.read(0, 0)
			return s.ping().MaxBodyBytes
		}
		s.view.Self.Zone, s.undecided, s.slower = "b", test.undecided, test.slower
		s.ping()
		for s.undecided, s.slower = 0, 0; s.now < store.LongPatience; s.now += 100 * ms {
			if got := wanted(); got != test.want {
				t.Fatalf("%+v wants %d after %v", test, got, s.now)
			}
		}
		if got := wanted(); got != crossZoneBodyBytes {
			t.Errorf("%+v still wants %d", test, got)
		}
	}
}

func TestOnASlowStoreAReplicaLooksOnlyIfItsOwnerIsSilentOrStuck(t *testing.T) {
	for _, test := range []struct {
		undecided, silent time.Duration
		looks             int
	}{
		{3 * time.Second, 0, 0},
		{3 * time.Second, lateAge, 1},
		{10 * time.Second, 0, 1},
	} {
		s := newScene(t)
		s.now, s.undecided, s.slower = 11*time.Second, test.undecided, time.Second
		s.ping()
		s.now += test.silent
		if r := s.read(0, 0); r.End >= 0 || !r.Loading || len(s.looks) != test.looks {
			t.Errorf("with %+v it tells a reader %+v, and looks %v", test, r, s.looks)
		}
	}
}

// The owner of a lane that is still empty takes a seat for a moment, and its feed outlasts that.
func TestAStandbyThatHasLeftItsSeatWantsNoBodies(t *testing.T) {
	s := newScene(t)
	s.owner.Claims, s.view.Self.Seat = []format.Claim{{Standby: s.view.Self.ID}}, format.Seat{}
	if got := s.ping().MaxBodyBytes; got != 0 {
		t.Errorf("it wants %d bytes", got)
	}
}

func TestAReplicaWhosePingIsLateDeclinesBodiesAndReadsThemFromTheStore(t *testing.T) {
	s, body := newScene(t), make([]byte, 4<<20)
	s.read(0, 0)
	s.ping()
	sent := 0
	for range 20 {
		if s.now += 20 * ms; !s.append(body) {
			sent++
		}
	}
	if ask, _ := s.ask(); ask.MaxBodyBytes > 0 {
		t.Errorf("it asks for %+v", ask)
	}
	if s.deliver(); len(s.memory.loads) != 20-sent || s.memory.loads[0].Bytes != int64(len(body)) {
		t.Errorf("it reads ahead %v", s.memory.loads)
	}
}

func (s *rig) currentAt(now time.Duration) bool {
	s.now = now
	return s.Current(0)
}

func TestAReplicaIsCurrentFromWhenItsPingWasSentNotAnswered(t *testing.T) {
	s := newScene(t)
	s.now = 100 * ms
	s.ask()
	if s.currentAt(650 * ms) {
		t.Error("it is current with no echo")
	}
	if s.deliver(); !s.currentAt(650*ms) || s.currentAt(701*ms) {
		t.Error("the late echo does not count from 100 ms")
	}
	s.ping()
	s.supply.End(chain.End{})
	if s.deliver(); s.Current(0) || !s.supply.Over() {
		t.Error("it trusts an owner that has lost its lane")
	}
}

func TestAnEchoSaysNothingOfPutsThatMayHaveLandedLongAgo(t *testing.T) {
	s := newScene(t)
	s.now, s.undecided = time.Second, 150*ms
	if s.ping(); s.Age(0) != 0 {
		t.Errorf("an ordinary put makes it %v old", s.Age(0))
	}
	s.now, s.undecided = 2*time.Second, time.Second
	s.ping()
	if r := s.read(0, 0); r.End >= 0 || !r.Loading || len(s.looks) != 1 {
		t.Errorf("it tells a reader %+v, and looks %v", r, s.looks)
	}
	if s.Tend(); !s.fed {
		t.Error("it leaves the maps for its owner's trouble")
	}
}

func TestThatThereIsNothingMoreIsSaidOnlyOfAMomentShortlyBeforeTheQuestion(t *testing.T) {
	s := newScene(t)
	s.view.Lanes[0].Owner = nil
	told := func(now, waited time.Duration) bool {
		reads := []lane.Read{{Partition: events, Waited: waited}}
		s.now = now
		s.Read(0, reads, 1, true)
		return reads[0].Err == nil && reads[0].End == 0
	}
	if !told(600*ms, 0) || told(601*ms, 0) || !told(time.Second, 400*ms) || told(time.Second, 399*ms) || told(1601*ms, time.Minute) {
		t.Error("it is not 600 ms before, and at most 1.6 s ago")
	}
	if s.now += patience; !errors.Is(s.read(0, 0).Err, lane.ErrNotOwner) {
		t.Error("a reader is kept waiting for a store that does not answer")
	}
}

func TestAStaleReplicasReadersAreRefusedOnlyIfTheyHaveSomewhereToGo(t *testing.T) {
	s := newScene(t)
	expect := func(when string, r lane.Read, waits bool, err error) {
		if r.Loading != waits || r.Err != err {
			t.Errorf("%s a reader gets %+v", when, r)
		}
	}
	expect("at first", s.read(0, 0), false, nil)
	fresh := newRig(t)
	fresh.view.Lanes[0].Owner = s.owner
	if expect("with no image", fresh.read(0, 0), true, nil); len(fresh.looks) > 0 {
		t.Error("it does not wait for its first image")
	}
	s.now = MaxAge + ms
	if expect("out of touch", s.read(0, 0), false, lane.ErrNotOwner); len(s.looks) > 0 {
		t.Error("it looks for a reader that it refuses")
	}
	s.view.Self.Seat = format.Seat{Taken: true, Serving: true}
	expect("while maps name it", s.read(0, 0), true, nil)
	s.view.Self.Seat, s.view.Lanes[0].Owner = format.Seat{}, nil
	expect("with no owner", s.read(0, 0), true, nil)
	s.view.Lanes[0].Owner = s.owner
	s.appendEvent()
	s.deliver()
	expect("while a late feed flows", s.read(1, 0), true, nil)
}

// An owner that has been replaced fails its confirmations, and its replicas may lack what the next one has acknowledged.
func TestAConfirmationThatFailedConfirmsNoQuestion(t *testing.T) {
	s := newScene(t)
	s.replica.ticket++
	ask, _ := s.ask()
	s.supply.Confirmed(ask.Ticket, lane.ErrNotOwner)
	if s.deliver(); s.replica.confirmed >= ask.Ticket {
		t.Fatal("the replica would answer about the latest on the word of a former owner")
	}
	s.takeOver()
	s.connect()
	s.supply.Confirmed(ask.Ticket, nil)
	if s.deliver(); s.replica.confirmed < ask.Ticket {
		t.Error("the next owner's confirmation does not count")
	}
}

func TestAQuestionWaitsForAConfirmationThatBeganAfterIt(t *testing.T) {
	s := newScene(t)
	answered := func(meanwhile func()) bool {
		s.meanwhile = func() {
			s.meanwhile = func() {}
			meanwhile()
		}
		_, err := s.Confirmed(t.Context(), 0)(events, 0)
		return err == nil
	}
	var first feed.Ask
	if answered(func() {
		var confirm bool
		first, confirm = s.ask()
		if _, again := s.ask(); !confirm || again {
			t.Fatal("the lane is not confirmed exactly once")
		}
		s.deliver()
	}) {
		t.Error("it is confirmed before the answer has come")
	}
	if answered(func() { s.supply.Confirmed(first.Ticket, nil); s.deliver() }) {
		t.Error("an earlier confirmation does for it")
	}
	if answered(func() { s.supply.Confirmed(s.ping().Ticket, lane.ErrNotOwner); s.deliver() }) {
		t.Error("a failure confirms it")
	}
	if !answered(func() {
		s.takeOver()
		s.connect()
		s.appendEvent()
		s.supply.Confirmed(s.ping().Ticket, nil)
		s.deliver()
	}) || s.read(1, 0).End != 1 {
		t.Error("the next owner is not asked, or its answer overtakes what it has committed")
	}
}

func TestAReplicaOutlastsItsOwnerAndNeverGoesBack(t *testing.T) {
	s := newScene(t)
	s.read(0, 0)
	s.ping()
	event, zombie := s.appendEvent(), s.state.Bare().Lend()
	s.deliver()
	if r := s.read(0, 1); r.Err != lane.ErrOutOfRange {
		t.Errorf("a reader from the next leader epoch is not judged again: %v", r.Err)
	}
	s.takeOver()
	s.connect()
	for leaderEpoch := range int32(2) {
		if r := s.read(0, leaderEpoch); r.Err != nil || !bytes.Equal(slices.Concat(r.Batches...), event) {
			t.Errorf("leader epoch %d gets %+v", leaderEpoch, r)
		}
	}
	if err := s.take(feed.Message{Kind: feed.Image, Head: zombie}); !errors.Is(err, errZombie) || s.replica.Tip().Next != s.state.Next {
		t.Errorf("it is at %v after an old image: %v", s.replica.Tip().Next, err)
	}
}

func TestAReplicaDoesNotServeAnOffsetPastItsEnd(t *testing.T) {
	s := newScene(t)
	s.connect()
	s.appendEvent()
	if s.deliver(); s.read(1, 0).Err != nil || s.read(2, 0).Err != lane.ErrOutOfRange {
		t.Errorf("at the end it gives %+v, and past it %+v", s.read(1, 0), s.read(2, 0))
	}
}

func TestSegmentsThatTheImageHasAreSkippedAndAGapIsRefused(t *testing.T) {
	s := newScene(t)
	s.appendEvent()
	s.must(s.take(feed.Message{Kind: feed.Image, Head: s.state.Bare().Lend()}))
	s.appendEvent()
	if s.deliver(); s.read(0, 0).End != 2 {
		t.Errorf("got %+v", s.read(0, 0))
	}
	s.appendEvent()
	s.supply.Next()
	s.appendEvent()
	if m, _ := s.supply.Next(); !errors.Is(s.take(m), format.ErrDamaged) || s.Current(0) {
		t.Error("it goes on across a gap")
	}
}

func FuzzAFeedCannotCrashAReplica(f *testing.F) {
	f.Add(uint8(feed.Segment), int64(0), (&format.Segment{At: format.Position{Slot: 1}}).Head(), []byte{})
	f.Fuzz(func(t *testing.T, kind uint8, number int64, head, body []byte) {
		s := newScene(t)
		_ = s.replica.Take(&feed.Message{Kind: feed.Kind(kind), Number: number, Head: head, Body: body})
		s.read(0, 0)
	})
}

func TestReadersAreWokenForABorrowedBodyOnlyOnceItHasCome(t *testing.T) {
	s := newScene(t)
	s.read(0, 0)
	s.supply.To = 3 // so the lender is another node
	s.ping()
	s.append(make([]byte, 100_000))
	m, _ := s.supply.Next()
	m.Body, s.woken = nil, 0
	if s.must(s.take(m)); len(s.loans) != 1 || s.loans[0].Bytes != 100_000 || len(s.memory.loads) > 0 || s.woken > 0 {
		t.Fatalf("loans %v, loads %v, %d woken", s.loans, s.memory.loads, s.woken)
	}
	if s.loans[0].done(); s.woken != 1 {
		t.Errorf("%d are woken", s.woken)
	}
}

func TestAReplicaSparesItsOwnerWhileEchoesQueue(t *testing.T) {
	const distance = 2 * queueDelay
	s := newScene(t)
	s.read(0, 0)
	s.replica.Opened()
	spares := func(roundTrip time.Duration) bool {
		s.ask()
		s.now += roundTrip
		s.deliver()
		return s.replica.Ask(s.owner).Sharing.Spares
	}
	for i, roundTrip := range []time.Duration{distance, distance, distance, distance + queueDelay, distance, distance + queueDelay} {
		if spares(roundTrip) {
			t.Fatalf("it spares the owner after echo %d", i)
		}
	}
	if !spares(distance + queueDelay) {
		t.Fatal("it goes on taking bodies")
	}
	if s.now += mostSparedPings * links.PingInterval; spares(distance) {
		t.Error("it never tries again")
	}
}
