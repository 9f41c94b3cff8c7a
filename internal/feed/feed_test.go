package feed

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/chain"
	"driftlog/internal/cluster"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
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

// A scene is an owner's state, and one feed of it whose messages travel only when a test says so.
type scene struct {
	*testing.T
	now    time.Duration
	state  *fold.State
	owner  *format.Member
	view   *cluster.View
	budget Budget
	supply *Supply
	memory memory
	copy   *Copy
}

func newScene(t *testing.T) *scene {
	s := &scene{T: t, state: fold.NewState(0), owner: &format.Member{ID: 1, Zone: "a"}, supply: &Supply{}}
	s.view = &cluster.View{Self: &format.Member{ID: 2, Zone: "a"}, Lanes: []cluster.Route{{Owner: s.owner}}}
	s.memory.bodies = map[format.LaneSlot][]byte{}
	s.copy = NewCopy(0, &s.memory, 0)
	s.must(s.state.Open(format.Open{Owner: s.owner.ID}))
	s.commit(&format.Segment{Placement: format.Placement{CatalogSlots: 1, Partitions: []format.Partition{events}, Version: format.Newest}}, nil)
	s.connect()
	return s
}

func (s *scene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scene) connect() {
	s.supply = &Supply{}
	s.copy.Opened()
	s.must(s.take(Message{Kind: Image, Head: s.state.Bare().Lend()}))
	s.ping()
}

func (s *scene) commit(segment *format.Segment, body []byte) (withheld bool) {
	segment.At = s.state.Next
	s.must(s.state.Apply(segment))
	return s.supply.Committed(s.now, lane.Commit{Segment: segment, Head: segment.Head(), Body: body}, &s.budget)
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

func (s *scene) ask() (_ Ask, confirm bool) {
	ask, err := ReadAsk(bytes.NewReader(s.copy.Ask(s.now, s.view, s.owner).Encode()))
	s.must(err)
	return ask, s.supply.Asked(ask)
}

func (s *scene) take(m Message) error {
	var wire bytes.Buffer
	_, err := m.WriteTo(&wire)
	s.must(err)
	m, err = ReadMessage(&wire)
	s.must(err)
	_, err = s.copy.Take(s.now, &m)
	return err
}

func (s *scene) deliver() {
	for m, ok := s.supply.Next(); ok; m, ok = s.supply.Next() {
		s.must(s.take(m))
	}
}

func (s *scene) ping() Ask {
	ask, _ := s.ask()
	s.deliver()
	return ask
}

func (s *scene) read(offset int64, leaderEpoch int32) lane.Read {
	reads := []lane.Read{{Partition: events, LeaderEpoch: leaderEpoch, Offset: offset, MaxBytes: 1 << 20}}
	s.copy.Read(s.now, reads, 1<<20, true)
	return reads[0]
}

func (s *scene) takeOver() {
	s.must(s.state.Open(format.Open{Epoch: s.state.Next.Epoch + 1, ClosingSeal: s.state.Next.Slot}))
}

func TestALiveReaderCausesNoGetAndAnIdleCopyIsSentNoBodies(t *testing.T) {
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
	if s.now += readersStay; s.ping().MaxBodyBytes+s.ping().MaxBodyBytes > 0 {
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
			s.owner.Claims = []format.Claim{{Standby: s.view.Self.ID}}
		}
		if test.readers {
			s.read(0, 0)
		}
		if got := s.ping().MaxBodyBytes; got != test.want {
			t.Errorf("%+v wants %d", test, got)
		}
	}
}

func TestASlowCopyGetsHeadsAndIsDroppedWhenThosePileUp(t *testing.T) {
	s, body := newScene(t), make([]byte, 4<<20)
	s.read(0, 0)
	s.ping()
	sent := 0
	for range 20 {
		if s.now += 20 * ms; !s.append(body) {
			sent++
		}
	}
	if ask, _ := s.ask(); sent != shortQueueBytes/len(body) || ask.MaxBodyBytes > 0 {
		t.Errorf("%d bodies are queued, and it asks for %+v", sent, ask)
	}
	if s.deliver(); len(s.memory.loads) != 20-sent || s.memory.loads[0].Bytes != int64(len(body)) {
		t.Errorf("it reads ahead %v", s.memory.loads)
	}
	for range maxQueuedMessages + 1 {
		s.append(body[:1])
	}
	if !s.supply.Over() {
		t.Error("it is still fed")
	}
}

func TestAnOwnerFeedsNoMoreThanItsBudget(t *testing.T) {
	const bodyBytes, seconds = 2 << 20, 10
	var budget Budget
	sent := 0
	for now := time.Duration(0); now < seconds*time.Second; now += ms {
		if budget.spend(now, bodyBytes) {
			sent += bodyBytes
		}
	}
	if rate := sent / seconds; rate < BudgetBytes || rate > BudgetBytes*105/100 {
		t.Errorf("it feeds %d bytes a second", rate)
	}
}

func TestACopyIsCurrentFromWhenItsPingWasSentNotAnswered(t *testing.T) {
	s := newScene(t)
	s.now = 100 * ms
	s.ask()
	s.now = 650 * ms
	if s.copy.Current(s.now) {
		t.Error("it is current with no echo")
	}
	if s.deliver(); !s.copy.Current(s.now) || s.copy.Current(s.now+51*ms) {
		t.Error("the late echo does not count from 100 ms")
	}
	s.supply.End(chain.End{})
	if s.deliver(); s.copy.Current(s.now) || !s.supply.Over() {
		t.Error("it trusts an owner that has lost its lane")
	}
}

func TestAStaleCopysReadersAreRefusedOnlyIfTheyHaveSomewhereToGo(t *testing.T) {
	s := newScene(t)
	expect := func(when string, c *Copy, want Way) {
		if got := c.Way(s.now, s.view); got != want {
			t.Errorf("%s the way is %d, want %d", when, got, want)
		}
	}
	expect("at first", s.copy, FromCopy)
	expect("with no image", NewCopy(0, &s.memory, 0), Awaiting)
	s.now = MaxStaleness + ms
	expect("out of touch", s.copy, Refused)
	s.view.Self.Seat = format.Seat{Taken: true, Serving: true}
	expect("while maps name it", s.copy, FromMirror)
	s.view.Self.Seat, s.view.Lanes[0].Owner = format.Seat{}, nil
	expect("with no owner", s.copy, FromMirror)
}

func TestAQuestionWaitsForAConfirmationThatBeganAfterIt(t *testing.T) {
	s := newScene(t)
	first := s.copy.NewTicket()
	ask, confirm := s.ask()
	if _, again := s.ask(); !confirm || again {
		t.Fatal("the lane is not confirmed exactly once")
	}
	second := s.copy.NewTicket()
	s.appendEvent()
	s.supply.Confirmed(ask.Ticket, nil)
	if s.copy.Confirmed(first) {
		t.Error("it is confirmed before the answer has come")
	}
	s.deliver()
	if p, _ := s.copy.Sight(events, 0); !s.copy.Confirmed(first) || s.copy.Confirmed(second) || p.End != 1 {
		t.Errorf("the copy ends at %d, and has confirmed %d", p.End, s.copy.confirmed)
	}

	ask, _ = s.ask()
	s.supply.Confirmed(ask.Ticket, lane.ErrNotOwner)
	if s.deliver(); s.copy.Confirmed(second) {
		t.Error("a failure confirms it")
	}
	s.takeOver()
	if s.connect(); s.supply.ticket != second {
		t.Error("the next owner is not asked")
	}
}

func TestACopyOutlastsItsOwnerAndNeverGoesBack(t *testing.T) {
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
	if err := s.take(Message{Kind: Image, Head: zombie}); !errors.Is(err, errBehind) || s.copy.State().Next != s.state.Next {
		t.Errorf("it is at %v after an old image: %v", s.copy.State().Next, err)
	}
}

func TestACopyDoesNotServeAnOffsetPastItsEnd(t *testing.T) {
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
	s.must(s.take(Message{Kind: Image, Head: s.state.Bare().Lend()}))
	s.appendEvent()
	if s.deliver(); s.read(0, 0).End != 2 {
		t.Errorf("got %+v", s.read(0, 0))
	}
	s.appendEvent()
	s.supply.Next()
	s.appendEvent()
	if m, _ := s.supply.Next(); !errors.Is(s.take(m), format.ErrDamaged) || s.copy.Current(s.now) {
		t.Error("it goes on across a gap")
	}
}

func TestEachZoneHasAServerOnWhichAllNodesAgree(t *testing.T) {
	var nodes []*format.Member
	for i, zone := range []string{"a", "a", "b", "b", "c", "c", "c", ""} {
		nodes = append(nodes, &format.Member{ID: format.NodeID(i + 1), Broker: int32(i), Zone: zone, Condition: format.Ready})
	}
	guests := map[int32]bool{}
	for lanes := 1; lanes <= 32; lanes++ {
		view := cluster.View{Crews: true, Members: nodes, Lanes: slices.Repeat([]cluster.Route{{Owner: nodes[0], Crew: nodes[2:4]}}, lanes)}
		server := func(at *format.Member, zone string, consumer uint64) *format.Member {
			view.Self = at
			return NewZones(&view).Server(format.LaneID(lanes-1), zone, consumer)
		}
		guest := server(nodes[7], "c", 0)
		guests[guest.Broker] = true
		for _, at := range nodes {
			if server(at, "a", 1) != nodes[0] || server(at, "c", 1) != guest || server(at, "d", 0) != nil || server(at, "", 0) != nil {
				t.Fatalf("node %d disagrees", at.Broker)
			}
		}
		if server(nodes[0], "b", 0) == server(nodes[0], "b", 1) || server(nodes[2], "b", 1) != nodes[2] {
			t.Fatal("a zone's members do not share its readers, or pass them on")
		}
	}
	if len(guests) != 3 {
		t.Errorf("only %v are ever guests", guests)
	}
}

func FuzzAFeedCannotCrashACopy(f *testing.F) {
	f.Add(uint8(Segment), int64(0), (&format.Segment{At: format.Position{Slot: 1}}).Head(), []byte{})
	f.Fuzz(func(t *testing.T, kind uint8, number int64, head, body []byte) {
		s := newScene(t)
		_, _ = s.copy.Take(0, &Message{Kind(kind), number, head, body})
		if s.copy.Current(0) {
			s.read(0, 0)
		}
	})
}
