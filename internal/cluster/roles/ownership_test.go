package roles

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// A stubLane notes what its ownership asks of it. Each release takes one partition.
type stubLane struct {
	raises []func(error)
	OwnedLane
	checkpoints int
	released    bool
	sent        []format.Partition
	sendErr     error
}

func (l *stubLane) Inspect(f func(*fold.State))        { f(fold.NewState(0)) }
func (l *stubLane) CheckpointSoon()                    { l.checkpoints++ }
func (l *stubLane) RaiseLeaderEpochs(done func(error)) { l.raises = append(l.raises, done) }
func (l *stubLane) HandOver()                          { l.released = true }

func (l *stubLane) Send(_ format.LaneID, cargo fold.Cargo, starting func()) (fold.Cargo, error) {
	if starting(); l.sendErr != nil {
		return cargo, l.sendErr
	}
	l.sent = append(l.sent, cargo.Partitions[0])
	return fold.Cargo{Partitions: cargo.Partitions[1:]}, nil
}

func newOwnerships() *Ownerships {
	core := cluster.NewCore(format.Statement{ID: 1}, 0)
	return &Ownerships{
		Update: func(event func(*cluster.Core)) { event(core) }, Offer: func(format.LaneID, []byte) {},
		Shards: shard.NewHost(shard.Config{StoreTime: func() time.Time { return time.Time{} }}), Now: func() time.Duration { return 0 }, Logger: slog.New(slog.DiscardHandler),
	}
}

// viewWith has two lanes that are owned, and a role on the first.
func viewWith(role routing.Role) *routing.View {
	route := routing.Route{Owner: &format.Statement{}, Holdings: &format.Holdings{}}
	view := &routing.View{Lanes: []routing.Route{route, route}}
	view.Lanes[0].Role = role
	return view
}

func TestFollowersThatCameWithTheLaneOrChangePlacesGetNoCheckpoint(t *testing.T) {
	l := &stubLane{}
	ownership := newOwnerships().Begin(0, l, &format.Holdings{})
	for _, step := range []struct {
		standby, second format.NodeID
		want            int
	}{{2, 0, 0}, {3, 2, 1}, {2, 3, 1}, {3, 0, 1}, {3, 2, 2}} {
		ownership.Obey(viewWith(routing.Role{Action: routing.Keep, Standby: step.standby, Second: step.second, Inherited: 2}))
		if l.checkpoints != step.want {
			t.Fatalf("%d checkpoints at %+v", l.checkpoints, step)
		}
	}
}

func TestANewStandbyGetsTheNewestHeaderAndACheckpoint(t *testing.T) {
	ownerships, l := newOwnerships(), &stubLane{}
	ownership := ownerships.Begin(0, l, &format.Holdings{})
	ownership.Committed(lane.Commit{Segment: &format.Segment{}, Head: []byte("newest")})

	var offers []string
	ownerships.Offer = func(_ format.LaneID, object []byte) { offers = append(offers, string(object)) }
	for range 2 {
		ownership.Obey(viewWith(routing.Role{Action: routing.Keep, Standby: 2}))
	}
	if !slices.Equal(offers, []string{"newest"}) || l.checkpoints != 1 {
		t.Errorf("offers %q and %d checkpoints, want one of each", offers, l.checkpoints)
	}
}

func TestTwoTermsThatHoldOneShardBothGiveWay(t *testing.T) {
	ownerships, lanes := newOwnerships(), []*stubLane{{}, {}, {}}
	var begun []*Ownership
	for i, shards := range []uint64{0b01, 0b01, 0b10} {
		begun = append(begun, ownerships.Begin(format.LaneID(i), lanes[i], &format.Holdings{Shards: shards}))
	}
	for i, want := range []bool{true, true, false} {
		if begun[i].Obey(viewWith(routing.Role{Action: routing.Keep})); lanes[i].released != want {
			t.Errorf("lane %d is released: %v, want %v", i, lanes[i].released, want)
		}
	}
}

func TestALargeCargoIsSentInSeveralReleases(t *testing.T) {
	l, partitions := &stubLane{}, []format.Partition{{Index: 1}, {Index: 2}}
	ownership := newOwnerships().Begin(0, l, &format.Holdings{})
	ownership.Order(1, fold.Cargo{Partitions: partitions})
	for _, want := range []int{1, 1, 0} {
		if released, err := ownership.Send(viewWith(routing.Role{Action: routing.Keep})); released != want || err != nil {
			t.Fatalf("released %d partitions (%v), want %d", released, err, want)
		}
	}
	if !slices.Equal(l.sent, partitions) {
		t.Errorf("sent %v, want %v", l.sent, partitions)
	}
}

func TestALaneIsReleasedAfterAMoveOfItsShardsFails(t *testing.T) {
	l, view := &stubLane{sendErr: errors.New("no pack")}, viewWith(routing.Role{Action: routing.Keep})
	ownership := newOwnerships().Begin(0, l, &format.Holdings{Shards: 1})
	ownership.Order(1, fold.Cargo{Shards: []format.Shard{0}})
	if _, err := ownership.Send(view); !errors.Is(err, l.sendErr) {
		t.Fatalf("the move ended with %v", err)
	}
	if ownership.Obey(view); !l.released {
		t.Error("the lane is kept, and its frozen shard would stay closed")
	}
}

func TestALaneIsKeptIfAMoveFailsBeforeItsShardsAreFrozen(t *testing.T) {
	for cargo, err := range map[*fold.Cargo]error{
		{Partitions: []format.Partition{{}}, Shards: []format.Shard{0}}: errors.New("no pack"),
		{Shards: []format.Shard{0}}:                                     chores.ErrNotFrozen,
	} {
		l, view := &stubLane{sendErr: err}, viewWith(routing.Role{Action: routing.Keep})
		ownership := newOwnerships().Begin(0, l, &format.Holdings{Shards: 1})
		ownership.Order(1, *cargo)
		_, _ = ownership.Send(view)
		if ownership.Obey(view); l.released {
			t.Errorf("the lane is handed over after %v, and its next owner would fail in the same way", err)
		}
	}
}

func TestLeaderEpochsAreRaisedWhenClientsMustLeaveANode(t *testing.T) {
	ownerships, l, now := newOwnerships(), &stubLane{}, time.Duration(0)
	ownerships.Now = func() time.Duration { return now }
	ownership, member := ownerships.Begin(0, l, &format.Holdings{}), &format.Statement{ID: 2}
	obey := func(why string, want int, condition format.Condition, silent ...int32) {
		t.Helper()
		v := viewWith(routing.Role{Action: routing.Keep})
		v.Brokers = []*format.Statement{{Broker: 7}, {Broker: 8}, {Broker: 9}}
		if v.Silent, v.Nodes = silent, []*format.Statement{{ID: member.ID, Condition: condition}}; condition == format.Ready {
			v.Lanes[0].Crew = v.Nodes
		}
		if ownership.Obey(v); len(l.raises) != want {
			t.Fatalf("%s: %d raises, want %d", why, len(l.raises), want)
		}
	}
	obey("a silence from before the takeover", 0, format.Ready, 7)
	obey("a new silence", 1, format.Ready, 7, 8)
	obey("another, too soon", 1, format.Ready, 7, 8, 9)
	now += minRaiseInterval
	obey("the one that was put off", 2, format.Ready, 7, 8, 9)
	now += minRaiseInterval
	obey("a stranger", 2, format.Ready, 8, 10)
	l.raises[1](errors.New("moving"))
	obey("one that failed", 3, format.Ready, 8)
	now += minRaiseInterval
	obey("a member leaves", 4, format.Leaving, 8)
}

// A choosyLane cannot read the releases of lane 1.
type choosyLane struct {
	stubLane
	adopted []format.LaneID
}

func (l *choosyLane) Adopt(from format.LaneSlot, _ []byte, _ func() lane.Catalog) error {
	if from.Lane == 1 {
		return store.ErrGivenUp
	}
	l.adopted = append(l.adopted, from.Lane)
	return nil
}

func TestAReleaseThatIsNeverServedHoldsUpNoOther(t *testing.T) {
	l, view := &choosyLane{}, viewWith(routing.Role{Action: routing.Keep})
	source := routing.Route{Holdings: &format.Holdings{Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 0}}}}
	view.Lanes = append(view.Lanes[:1], source, source)
	if err := newOwnerships().Begin(0, l, &format.Holdings{}).Receive(view); err == nil || !slices.Equal(l.adopted, []format.LaneID{2}) {
		t.Fatalf("adopted from %v: %v", l.adopted, err)
	}
}

func TestLeaderEpochsRiseWhenANodeThatMayBeAnAliasLosesTheStore(t *testing.T) {
	for after, want := range map[time.Duration]int{time.Second: 2, time.Minute: 1} {
		ownerships, l, now := newOwnerships(), &stubLane{}, time.Duration(0)
		ownerships.Now = func() time.Duration { return now }
		ownership := ownerships.Begin(0, l, &format.Holdings{})
		obey := func(alias format.Condition, silent ...int32) {
			v := viewWith(routing.Role{Action: routing.Keep})
			v.Self = &format.Statement{ID: 1, Broker: 1, Condition: format.Ready}
			v.Nodes = []*format.Statement{v.Self, {ID: 2, Broker: 2, Condition: alias}, {ID: 3, Broker: 3, Condition: format.Ready}}
			v.Brokers, v.Silent = v.Nodes, silent
			ownership.Obey(v)
		}
		obey(format.Ready)
		obey(format.Ready, 3)
		now += after
		obey(format.Storeless)
		now += time.Second
		if obey(format.Storeless); len(l.raises) != want {
			t.Errorf("%v after a silence, they rose %d times, want %d", after, len(l.raises), want)
		}
	}
}
