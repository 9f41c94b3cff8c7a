package cluster

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A network is cores in virtual time. Its lanes go to whoever the cores say, with no store to
// object, so a test sees what the cores would try.
type network struct {
	// anyLeft says that some node has been unvisited.
	anyLeft bool
	*testing.T
	now       time.Duration
	nodes     []*testNode
	epochs    []format.Epoch
	cuts      map[[2]format.NodeID]bool
	takeovers int
	// busy are the lanes that have clients.
	busy map[format.LaneID]bool
	// roundTrip, if set, is what two nodes measure between them. Messages arrive at once all the same.
	roundTrip func(a, b *testNode) time.Duration
}

type testNode struct {
	*Core
	id               format.NodeID
	local            Local
	stopped, probing bool
	beats            uint64
	storeDelay       time.Duration
	ailments
}

func newNetwork(t *testing.T, nodes int) *network {
	n := &network{T: t, cuts: map[[2]format.NodeID]bool{}}
	for range nodes {
		n.add()
	}
	n.run(time.Second)
	n.epochs = slices.Repeat([]format.Epoch{format.NoEpoch}, nodes)
	n.run(3 * time.Second)
	n.wantEvenlyOwned()
	n.takeovers = 0
	return n
}

func (n *network) add() *testNode { return n.addAs(int32(len(n.nodes))) }

func (n *network) addAs(broker int32) *testNode {
	id := format.NodeID(format.Mix(uint64(len(n.nodes)), int32(1)))
	node := &testNode{Core: NewCore(format.Statement{ID: id, Broker: broker}, n.now), id: id}
	n.nodes = append(n.nodes, node)
	n.readHeartbeats(node)
	node.Listed()
	return node
}

func (n *network) readHeartbeats(node *testNode) {
	for _, other := range n.nodes {
		if other != node {
			node.ReadHeartbeat(format.Heartbeat{Statement: other.View().Self, Beat: other.beats, Serving: other.local.Serving})
		}
	}
}

func (n *network) cut(a, b *testNode) {
	n.cuts[[2]format.NodeID{a.id, b.id}], n.cuts[[2]format.NodeID{b.id, a.id}] = true, true
}

func (n *network) running() []*testNode {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool { return node.stopped })
}

const storeLatency = 150 * time.Millisecond

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += TickInterval {
		for _, node := range n.running() {
			node.local.Lanes = len(n.epochs)
			node.local.Store.Latency = storeLatency + node.storeDelay
			n.work(node)
			n.deliver(node, node.Tick(n.now, node.local))
			if node.View().Alert && n.now%roster.AlertBeatInterval == 0 {
				node.beats++
				n.readHeartbeats(node)
			}
			node.KnockLanded()
			n.act(node)
			n.anyLeft = n.anyLeft || node.self.Unvisited
		}
	}
}

func (n *network) deliver(from *testNode, envelopes []links.Envelope) {
	dials := func(a, b *testNode) bool {
		return slices.ContainsFunc(a.View().Dial, func(m *format.Statement) bool { return m.ID == b.id })
	}
	for _, to := range n.running() {
		if to == from || n.cuts[[2]format.NodeID{from.id, to.id}] || len(envelopes) == 0 || !dials(from, to) && !dials(to, from) {
			continue
		}
		for _, e := range envelopes {
			if e.To == to.id || e.To == links.Everyone {
				if e.Message.Echo != 0 && n.roundTrip != nil {
					e.Message.Arrived = e.Message.Echo + n.roundTrip(from, to)
				}
				to.Received(from.id, e.Message)
			}
		}
	}
}

// act stands in for the lanes. A watched chain stalls if no running node owns it and pulses.
func (n *network) act(node *testNode) {
	for i, route := range node.View().Lanes {
		lane := format.LaneID(i)
		owner := n.owner(lane)
		if node.noReads && node.claims[lane] == nil {
			continue
		}
		switch role := route.Role; role.Action {
		case routing.Follow:
			node.SetWarm(lane, role.Epoch)
		case routing.HandOver, routing.Abandon:
			node.Disown(lane)
		case routing.Watch, routing.Take:
			if owner != nil {
				node.Observed(lane, n.epochs[lane], owner.id)
				node.SetWarm(lane, n.epochs[lane])
			}
			if owner == nil || role.Epoch == n.epochs[lane] && (role.Lost || role.Patience.At(storeLatency) > 0 && owner.local.Store.Silence > 0) {
				n.epochs[lane]++
				n.takeovers++
				node.Own(lane, &format.Holdings{AsOf: format.Position{Epoch: n.epochs[lane]}, Shards: 1 << lane})
				n.redirect(lane, node)
			}
		}
	}
	n.deliver(node, node.Settle())
}

func (n *network) owner(lane format.LaneID) *testNode {
	for _, node := range n.running() {
		if claim := node.claims[lane]; claim != nil && claim.Epoch == n.epochs[lane] {
			return node
		}
	}
	return nil
}

// wantEvenlyOwned checks that the nodes, by default all that run, share the lanes and agree on it.
func (n *network) wantEvenlyOwned(nodes ...*testNode) {
	n.Helper()
	if nodes == nil {
		nodes = n.running()
	}
	owned := 0
	for _, node := range nodes {
		owned += len(node.claims)
		if fair := len(n.epochs) / len(nodes); len(node.claims) < fair || len(node.claims) > fair+1 {
			n.Fatalf("a node owns %d of %d lanes among %d", len(node.claims), len(n.epochs), len(nodes))
		}
		for i, route := range node.View().Lanes {
			if route.Owner == nil || route.Owner.ID != n.owner(format.LaneID(i)).id {
				n.Fatalf("a node sends lane %d's clients to %+v", i, route.Owner)
			}
		}
	}
	if owned != len(n.epochs) {
		n.Fatalf("%d of %d lanes are owned", owned, len(n.epochs))
	}
}

func (n *network) wantTakeovers(want int) {
	n.Helper()
	if n.takeovers != want {
		n.Fatalf("%d takeovers, want %d", n.takeovers, want)
	}
}

func TestAHandOverWaitsAWhileForANodeWhoseStoreIsSlow(t *testing.T) {
	for delayLater, within := range map[time.Duration]time.Duration{0: 4 * time.Second, 400 * time.Millisecond: farPatience} {
		n := newNetwork(t, 3)
		n.nodes[0].stopped = true
		n.run(time.Second)
		newcomer := n.add()
		newcomer.storeDelay = 400 * time.Millisecond
		if n.run(5 * time.Second); len(newcomer.claims) > 0 {
			t.Fatal("it was handed a lane")
		}
		newcomer.storeDelay = delayLater
		n.run(within)
		n.wantEvenlyOwned()
	}
}

func TestTheStandbyInheritsAndANewNodeGetsTheLaneBack(t *testing.T) {
	n := newNetwork(t, 3)
	dead := n.nodes[0]
	claim := dead.View().Self.Claims[0]
	dead.stopped = true
	n.run(time.Second)
	if owner := n.owner(claim.Lane); owner == nil || owner.id != claim.Standby {
		t.Fatalf("the lane went to %v", owner)
	}
	n.add()
	n.run(3 * time.Second)
	n.wantEvenlyOwned()
	n.wantTakeovers(2)
}

func TestAFrozenNodeIsSilentAndOneThatHungUpIsNot(t *testing.T) {
	n := newNetwork(t, 3)
	living, frozen, killed := n.nodes[0], n.nodes[1], n.nodes[2]
	frozen.stopped, killed.stopped = true, true
	living.Disconnected(killed.id)
	n.run(time.Second)
	living.Disconnected(frozen.id) // as the mesh does, in the end
	n.run(time.Second)
	if got := living.View().Silent; !slices.Equal(got, []int32{frozen.View().Self.Broker}) {
		t.Errorf("silent are %v", got)
	}
	frozen.stopped = false
	n.run(3 * time.Second)
	if got := living.View().Silent; len(got) > 0 {
		t.Errorf("after it woke, silent are %v", got)
	}
}

// Only a node's neighbours see it hang up. The others must not take its successor at that address for frozen.
func TestARestartedNodeIsNotSilentUntilItFreezes(t *testing.T) {
	n := newNetwork(t, 3)
	witness, killed := n.nodes[0], n.nodes[1]
	killed.stopped = true
	n.run(2 * time.Second)
	restarted := n.addAs(killed.View().Self.Broker)
	n.run(2 * time.Second)
	for _, node := range n.running() {
		if got := node.View().Silent; len(got) > 0 {
			t.Errorf("broker %d finds %v silent", node.View().Self.Broker, got)
		}
	}
	restarted.stopped = true
	n.run(2 * time.Second)
	if got := witness.View().Silent; !slices.Contains(got, restarted.View().Self.Broker) {
		t.Errorf("after it froze, silent are %v", got)
	}
}

func TestAnEmptyLaneIsTakenOverAsFastAsAnyOnceSomethingIsReleasedToIt(t *testing.T) {
	n := newNetwork(t, 3)
	source, dead := n.owner(0), n.owner(1)
	dead.Hold(1, &format.Holdings{AsOf: format.Position{Epoch: n.epochs[1], Slot: 1}})
	n.run(time.Second)
	patience := func() time.Duration { return source.role(source.lane(1), source.id).Patience.At(storeLatency) }
	dead.stopped = true
	source.Disconnected(dead.id)
	idle := patience()
	source.Hold(0, &format.Holdings{AsOf: format.Position{Epoch: n.epochs[0], Slot: 1}, Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 1}}})
	source.Settle()
	if awaited := patience(); idle <= LongPatience.At(storeLatency) || awaited != ShortPatience.At(storeLatency) {
		t.Fatalf("the successor waits %v, and %v after the release", idle, awaited)
	}
}

func TestACutThatAThirdNodeBridgesChangesNothing(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		n := newNetwork(t, 3)
		if n.cut(n.nodes[0], n.nodes[1]); oneWay {
			delete(n.cuts, [2]format.NodeID{n.nodes[0].id, n.nodes[1].id})
		}
		n.run(time.Minute)
		n.wantEvenlyOwned()
		n.wantTakeovers(0)
	}
}

func TestAnIsolatedNodeYieldsAndComesBack(t *testing.T) {
	n := newNetwork(t, 3)
	n.cut(n.nodes[0], n.nodes[1])
	n.cut(n.nodes[0], n.nodes[2])
	n.run(time.Minute)
	n.wantEvenlyOwned(n.nodes[1:]...)
	clear(n.cuts)
	n.run(3 * time.Second)
	n.wantEvenlyOwned()
	n.wantTakeovers(2)
}

func TestAnIsolatedNodeYieldsToItsStandbyAtTheFirstHeartbeatThatMissesIt(t *testing.T) {
	for victim := range 4 {
		n := newNetwork(t, 4)
		isolated := n.nodes[victim]
		claim := isolated.View().Self.Claims[0]
		for _, other := range n.nodes {
			n.cut(isolated, other)
		}
		n.run(links.Silence + 2*roster.AlertBeatInterval)
		if condition := isolated.View().Self.Condition; condition != format.Yielding {
			t.Fatalf("it is still %v", condition)
		}
		n.run(time.Second)
		if owner := n.owner(claim.Lane); owner == nil || owner.id != claim.Standby {
			t.Fatalf("lane %d did not go to its standby", claim.Lane)
		}
	}
}

func TestOfTwoNodesCutApartTheOneWithClientsGetsTheLanes(t *testing.T) {
	n := newNetwork(t, 2)
	n.nodes[0].local.Serving, n.nodes[1].local.Serving = true, true
	n.cut(n.nodes[0], n.nodes[1])
	n.run(time.Minute)
	n.wantEvenlyOwned()
	n.wantTakeovers(0)

	n.nodes[1].local.Serving = false
	n.run(3 * time.Second)
	n.wantEvenlyOwned(n.nodes[0])
}

func TestALateHeartbeatOfANodeLongDeadDoesNotMakeTheLastOneYield(t *testing.T) {
	n := newNetwork(t, 3)
	last, dead, other := n.nodes[0], n.nodes[1], n.nodes[2]
	n.cut(last, dead)
	n.cut(last, other)
	n.run(3 * time.Second)
	dead.stopped = true // after it has proved its life, and while it has a peer
	n.run(time.Second)
	clear(n.cuts)
	n.run(2 * presence.AlertPeriod.At(storeLatency))
	dead.beats++ // a put that was in flight lands
	other.stopped = true
	n.run(links.Silence + 3*roster.AlertBeatInterval)
	n.wantEvenlyOwned()
}

func TestTheLastNodeLeftTakesEverything(t *testing.T) {
	n := newNetwork(t, 4)
	for _, node := range n.nodes[1:] {
		node.stopped = true
	}
	n.run(time.Minute)
	n.wantEvenlyOwned()
	n.wantTakeovers(3)
}

func TestANodeThatLosesAllOfManyDoesNotWatchEveryLane(t *testing.T) {
	n := newNetwork(t, 12)
	isolated := n.nodes[0]
	for _, other := range n.nodes[1:] {
		n.cut(isolated, other)
	}
	for range 5 * time.Second / TickInterval {
		n.run(TickInterval)
		for _, r := range isolated.lanes {
			if r.Standby != isolated.id && isolated.View().Lane(r.Lane).Role.Action == routing.Watch {
				t.Fatalf("at %v it watches lane %d", n.now, r.Lane)
			}
		}
	}
}

func TestTheLastOfManyStillTakesEverything(t *testing.T) {
	n := newNetwork(t, 12)
	for _, node := range n.nodes[1:] {
		node.stopped = true
	}
	n.run(5 * time.Second)
	n.wantEvenlyOwned()
}

func TestANodeWithoutTheStoreLosesItsLane(t *testing.T) {
	n := newNetwork(t, 3)
	n.nodes[0].local.Store = store.Health{Silence: time.Second}
	n.run(time.Minute)
	n.wantEvenlyOwned(n.nodes[1:]...)
	n.wantTakeovers(1)
}

func TestALaneThatEachNodeLeavesToTheOtherIsRescued(t *testing.T) {
	n := newNetwork(t, 3)
	dead, a, b := n.nodes[0], n.nodes[1], n.nodes[2]
	lane := dead.View().Self.Claims[0].Lane
	dead.stopped = true
	// As if the owner had changed its standby, and only one of them had heard.
	a.lanes[lane].Standby, b.lanes[lane].Standby = b.id, a.id
	n.run(5 * time.Second)
	n.wantEvenlyOwned()
}

func TestTheLivingFindEachOtherAmongManyDead(t *testing.T) {
	n := &network{T: t}
	for range 5 * presence.StrangersDialled {
		n.add().stopped = true
	}
	a, b := n.add(), n.add()
	n.run(presence.ForgetAfter / 3)
	if len(a.View().Nodes) != 2 || len(b.View().Nodes) != 2 {
		t.Fatal("the two that run have not met")
	}
}

func TestLinksStayFewAsTheClusterGrows(t *testing.T) {
	n := newNetwork(t, 30)
	for _, node := range n.nodes {
		if len(node.links.Peers()) > 3*presence.LinksWanted {
			t.Fatalf("a node has %d links", len(node.links.Peers()))
		}
	}
}

func TestLosingOneOfManyTroublesOnlyAFew(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 40)
	n.run(presence.AlertPeriod.At(storeLatency))
	lost := n.nodes[0]
	lost.stopped = true
	n.run(2 * time.Second)
	dialling := slices.DeleteFunc(n.running(), func(node *testNode) bool {
		return !slices.ContainsFunc(node.View().Dial, func(m *format.Statement) bool { return m.ID == lost.id })
	})
	alert := slices.DeleteFunc(n.running(), func(node *testNode) bool { return !node.View().Alert })
	if len(dialling) > 3*presence.LinksWanted || len(alert) > 3*presence.LinksWanted {
		t.Errorf("%d nodes dial it, and %d are on alert", len(dialling), len(alert))
	}
	n.wantTakeovers(1)
}

func TestOneOfManyThatIsIsolatedYieldsAndTakesNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 40)
	n.run(presence.AlertPeriod.At(storeLatency))
	for _, other := range n.nodes[1:] {
		n.cut(n.nodes[0], other)
	}
	n.run(4 * time.Second)
	n.wantEvenlyOwned(n.nodes[1:]...)
	n.wantTakeovers(1)
}

func FuzzMessage(f *testing.F) {
	for _, m := range []links.Message{
		{Digest: 1, Statements: []*format.Statement{{ID: 2, Hears: []format.NodeID{1}, Claims: []format.Claim{{Lane: 1, Holdings: &format.Holdings{}}}}}},
		{Lane: 1, Offer: []byte("head")},
	} {
		f.Add(mesh.Frame(func(e *format.Encoder) { new(links.Codec).Encode(e, m, format.Newest) }))
	}
	decode := func(d *format.Decoder) links.Message { return new(links.Codec).Decode(d, format.Newest) }
	f.Fuzz(func(_ *testing.T, body []byte) {
		if m, err := mesh.ReadFrame(bytes.NewReader(body), decode); err == nil {
			core := NewCore(format.Statement{ID: 1}, 0)
			core.Listed()
			core.Received(2, m)
			core.Tick(TickInterval, Local{})
		}
	})
}
