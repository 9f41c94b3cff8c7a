package keeper

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"driftlog/internal/door/protocol"
)

const ms = time.Millisecond

type fakeNode struct {
	id, address             string
	silent, shut, storeless bool
	// flowing sends bytes to clients even while silent, and keeps ignores requests to move them.
	flowing, keeps bool
	roundTrip      time.Duration
	view           *protocol.View
}

type answer struct {
	due, asked time.Duration
	path       *Path
	node       *fakeNode
	wantsView  bool
}

// A world is a door's shell and its nodes, in virtual time.
type world struct {
	*testing.T
	Keeper
	now     time.Duration
	random  *rand.Rand
	nodes   []*fakeNode
	answers []answer
	sent    map[*Path]*protocol.View
	seats   map[netip.AddrPort]*Seat
	ports   uint16
	cuts    []string
	cutAt   time.Duration
	moves   int
	pings   int
}

// newWorld has a lane for each node, whose successor is the next node. Only the first is a seed.
func newWorld(t *testing.T, size int) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(1, 2)), sent: map[*Path]*protocol.View{}, seats: map[netip.AddrPort]*Seat{}}
	w.addCluster("one", "n", size)
	w.SetSeeds([]string{"n0:1"})
	w.run(time.Second)
	return w
}

func (w *world) addCluster(name, prefix string, size int) {
	view := &protocol.View{Cluster: name}
	for i := range size {
		n := &fakeNode{id: fmt.Sprint(prefix, i), address: fmt.Sprint(prefix, i, ":1"), view: view}
		w.nodes = append(w.nodes, n)
		view.Nodes = append(view.Nodes, protocol.Node{ID: n.id, Address: n.address})
		view.Lanes = append(view.Lanes, protocol.Lane{Crew: []protocol.Share{{Node: n.id, Weight: 1}}, Next: []string{fmt.Sprint(prefix, (i+1)%size)}})
	}
}

// change gives some nodes a new view.
func (w *world) change(nodes []*fakeNode, edit func(*protocol.View)) {
	view := *nodes[0].view
	view.Nodes, view.Lanes = slices.Clone(view.Nodes), slices.Clone(view.Lanes)
	edit(&view)
	for _, n := range nodes {
		n.view = &view
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += TickInterval
		w.eachNode(func(p *Path, n *fakeNode) {
			if n.flowing {
				p.Flowed()
			}
		})
		for _, cut := range w.Tick(w.now, w.random.Uint64()) {
			w.cuts, w.cutAt = append(w.cuts, cut.Path.Node+" "+string(cut.Reason)), w.now
			for len(cut.Path.seats) > 0 {
				cut.Path.seats[0].Leave()
			}
		}
		w.eachNode(w.ping)
		w.answers = slices.DeleteFunc(w.answers, w.deliver)
	}
}

func (w *world) eachNode(do func(*Path, *fakeNode)) {
	for _, p := range w.Paths() {
		if i := slices.IndexFunc(w.nodes, func(n *fakeNode) bool { return n.address == p.Address }); i >= 0 {
			do(p, w.nodes[i])
		}
	}
}

func (w *world) ping(p *Path, n *fakeNode) {
	if !p.Due() {
		return
	}
	ping := w.Ping(p)
	w.pings, w.answers = w.pings+1, append(w.answers, answer{w.now + n.roundTrip, w.now, p, n, ping.WantsView})
	for _, moved := range ping.Move {
		client := moved.Client
		if w.moves++; !n.keeps {
			w.seats[client].Leave()
			w.connect(w.seats[client].broker)
		}
	}
}

func (w *world) deliver(a answer) bool {
	if a.node.silent || a.due > w.now {
		return false
	}
	report := protocol.Report{Node: a.node.id, Open: !a.node.shut, Storeless: a.node.storeless}
	if a.wantsView && w.sent[a.path] != a.node.view {
		report.View, w.sent[a.path] = a.node.view, a.node.view
	}
	w.Heard(w.now, a.path, report, a.asked)
	return true
}

// connect returns the node, or "".
func (w *world) connect(broker int) string {
	w.ports++
	client := netip.AddrPortFrom(netip.IPv6Loopback(), w.ports)
	if w.seats[client] = w.Choose(w.now, client, broker, nil, w.random.Uint64()); w.seats[client] == nil {
		return ""
	}
	return w.seats[client].Path.Node
}

func (w *world) leads(broker int, want string) {
	w.Helper()
	if got := w.connect(broker); got != want {
		w.Fatalf("at %v, broker %d leads to %q, want %q", w.now, broker, got, want)
	}
}

func (w *world) fill() {
	for broker := range w.nodes {
		w.connect(broker)
	}
}

func (w *world) wantCuts(want ...string) {
	w.Helper()
	if !slices.Equal(w.cuts, want) {
		w.Fatalf("by %v the cuts were %q, want %q", w.now, w.cuts, want)
	}
}

func (w *world) wantClients(want ...int) {
	w.Helper()
	var got []int
	for _, n := range w.nodes {
		got = append(got, len(w.pathTo(n.address).seats))
	}
	if !slices.Equal(got, want) {
		w.Fatalf("at %v the nodes have %v clients, want %v", w.now, got, want)
	}
}

func TestOneSeedFindsAllNodesAndThreeGiveViews(t *testing.T) {
	w := newWorld(t, 8)
	asked := slices.DeleteFunc(slices.Clone(w.Paths()), func(p *Path) bool { return !p.WantsView() })
	if nodes, open := w.Answering(); nodes != 8 || open != 8 || len(asked) != viewers {
		t.Fatalf("%d nodes answer, %d are open, and %d are asked for views", nodes, open, len(asked))
	}
	for _, n := range w.nodes {
		n.silent = w.pathTo(n.address).viewer
	}
	living := w.nodes[slices.IndexFunc(w.nodes, func(n *fakeNode) bool { return !n.silent })].id
	w.change(w.nodes, func(v *protocol.View) { v.Lanes = []protocol.Lane{{Next: []string{living}}} })
	w.run(500 * ms)
	for broker := range 8 {
		w.leads(broker, living)
	}
}

func TestASilentNodeGetsNoNewClientsAndThenLosesItsOwn(t *testing.T) {
	w := newWorld(t, 3)
	w.fill()
	began := w.now
	w.nodes[1].silent = true
	w.run(350 * ms)
	w.leads(1, "n2")
	w.wantCuts()
	w.run(time.Minute)
	w.wantCuts("n1 silent")
	if took := w.cutAt - began; took < 600*ms || took > 800*ms {
		t.Errorf("that took %v", took)
	}
}

func TestTheClustersWordHastensAResetButIsNotEnough(t *testing.T) {
	w := newWorld(t, 3)
	w.fill()
	w.change(w.nodes, func(v *protocol.View) { v.Nodes[1].Lost = true })
	w.run(10 * time.Second)
	w.wantCuts()
	w.leads(1, "n2")
	w.nodes[1].silent = true
	w.run(175 * ms)
	w.wantCuts("n1 lost")
}

func TestOnlyAResetWatchAndARefusalProveADeath(t *testing.T) {
	w := newWorld(t, 2)
	w.fill()
	for i, how := range []Ending{Reset, Closed} {
		w.nodes[i].silent = true
		w.Ended(w.pathTo(w.nodes[i].address), how)
		w.Ended(w.pathTo(w.nodes[i].address), Refused)
	}
	w.run(TickInterval)
	w.wantCuts("n0 dead")
}

func TestADoorWhoseOwnLinkFailsResetsNobody(t *testing.T) {
	w := newWorld(t, 4)
	w.fill()
	for _, n := range w.nodes {
		n.silent = true
	}
	w.run(time.Minute)
	w.leads(0, "")
	for _, n := range w.nodes { // TCP tries each again at its own time
		n.silent = false
		w.run(100 * ms)
	}
	w.run(time.Second)
	w.wantCuts()
}

func TestADoorThatWasPausedResetsNobodyAndStaysAlert(t *testing.T) {
	w := newWorld(t, 3)
	w.fill()
	w.now += time.Minute
	w.nodes[1].silent = true
	w.run(TickInterval)
	w.leads(1, "n1")
	w.run(500 * ms)
	w.wantCuts()
	w.run(300 * ms)
	w.wantCuts("n1 silent")
}

func TestANodeWhoseBytesStillFlowKeepsItsClients(t *testing.T) {
	w := newWorld(t, 3)
	w.fill()
	w.nodes[1].silent, w.nodes[1].flowing = true, true
	w.change(w.nodes, func(v *protocol.View) { v.Nodes[1].Lost = true })
	w.run(10 * time.Second)
	w.wantCuts()
}

func TestNodesThatStallUnderLoadCauseNoStormOfResets(t *testing.T) {
	w := newWorld(t, 6)
	for round := range 300 { // stalls grow from 100 ms to 1.2 s
		w.fill()
		n := w.nodes[w.random.IntN(len(w.nodes))]
		for _, other := range w.nodes {
			other.roundTrip = time.Duration(min(round, 30)) * 10 * ms
		}
		n.silent = true
		w.run(100*ms + time.Duration(w.random.IntN(1+min(30*round, 1100)))*ms)
		n.silent = false
		w.run(100 * ms)
	}
	w.wantCuts()
}

func TestARemoteSiteStillLeavesAFrozenNodeWithinASecondAndABit(t *testing.T) {
	w := newWorld(t, 3)
	for _, n := range w.nodes {
		n.roundTrip = 150 * ms
	}
	w.run(5 * time.Second)
	w.fill()
	w.nodes[1].silent = true
	w.run(1100 * ms)
	w.wantCuts("n1 silent")
}

func TestANodeThatComesBackIsAvoidedForLongerEachTime(t *testing.T) {
	w := newWorld(t, 3)
	var last time.Duration
	for range 3 {
		w.nodes[1].silent = true
		w.run(2 * time.Second)
		w.nodes[1].silent = false
		back := w.now
		for w.run(TickInterval); w.connect(1) != "n1" && w.now-back < time.Minute; {
			w.run(100 * ms)
		}
		avoided := w.now - back
		if avoided < last+time.Second || avoided > 10*time.Second {
			t.Fatalf("it was avoided for %v, and before that for %v", avoided, last)
		}
		last = avoided
	}
}

func TestAClientGoesToTheCrewTheSuccessorAnyOpenNodeOrAnyAtAll(t *testing.T) {
	w := newWorld(t, 3)
	for _, n := range w.nodes {
		w.leads(3, n.id)
		n.shut = true
		w.run(200 * ms)
	}
	w.nodes[0].silent, w.nodes[2].silent = true, true
	w.run(500 * ms)
	w.leads(3, "n1")
	if w.Choose(w.now, netip.AddrPort{}, 3, []*Path{w.pathTo("n1:1")}, 0) != nil {
		t.Error("a path that had failed was chosen again")
	}
}

func (w *world) setCrew(weights ...int) {
	w.change(w.nodes, func(v *protocol.View) {
		v.Lanes = []protocol.Lane{{}}
		for i, weight := range weights {
			if weight > 0 {
				v.Lanes[0].Crew = append(v.Lanes[0].Crew, protocol.Share{Node: w.nodes[i].id, Weight: weight})
			}
		}
	})
	w.run(200 * ms)
}

func (w *world) connectMany(count int) {
	for i := range count {
		w.connect(i % laneBrokers)
	}
}

func TestACrewSharesClientsByWeightWithinTheDoorsZone(t *testing.T) {
	w := newWorld(t, 3)
	w.setCrew(1, 2, 3)
	w.connectMany(60)
	w.wantClients(10, 20, 30)
	w.Zone = "a"
	w.change(w.nodes, func(v *protocol.View) { v.Nodes[0].Zone = "a" })
	w.run(200 * ms)
	w.connectMany(10)
	w.wantClients(20, 20, 30)
}

func TestManyDoorsWithOneClientEachUseTheWholeCrew(t *testing.T) {
	w := newWorld(t, 2)
	w.setCrew(1, 1)
	chosen := map[string]int{}
	for range 200 {
		seat := w.Choose(w.now, netip.AddrPort{}, 0, nil, w.random.Uint64())
		chosen[seat.Path.Node]++
		seat.Leave()
	}
	if chosen["n0"] < 70 || chosen["n1"] < 70 {
		t.Errorf("they chose %v", chosen)
	}
}

func TestTheViewOfANodeThatIsCutOffIsNotBelieved(t *testing.T) {
	w := newWorld(t, 3)
	w.change(w.nodes[:1], func(v *protocol.View) { v.Nodes[1].Lost, v.Nodes[2].Lost, v.Lanes = true, true, v.Lanes[:1] })
	w.run(200 * ms)
	w.leads(1, "n1")
	w.change(w.nodes[2:], func(v *protocol.View) { v.Lanes = v.Lanes[2:] }) // and the newest news need come from only one
	w.run(200 * ms)
	w.leads(1, "n2")
}

func TestASeedAtAnotherAddressGetsClientsOnlyWhileNoNodesOwnWillDo(t *testing.T) {
	w := newWorld(t, 2)
	w.nodes = append(w.nodes, &fakeNode{id: "n1", address: "nat:1", view: w.nodes[1].view})
	w.SetSeeds([]string{"nat:1"})
	w.nodes[1].silent = true
	w.run(time.Second)
	w.leads(1, "n0")
	w.nodes[0].shut = true
	w.run(200 * ms)
	w.leads(1, "n1")
	w.wantClients(1, 0, 1)
	w.nodes[0].shut, w.nodes[1].silent = false, false
	w.run(20 * time.Second)
	w.wantClients(0, 2, 0)
}

func TestTheFirstClientWaitsAMomentForNodesOwnAddresses(t *testing.T) {
	w := newWorld(t, 0)
	w.addCluster("one", "m", 1)
	w.nodes = append(w.nodes, &fakeNode{id: "m0", address: "nat:1", view: w.nodes[0].view})
	w.nodes[0].silent = true
	w.SetSeeds([]string{"nat:1"})
	w.run(200 * ms)
	w.leads(0, "")
	w.run(300 * ms)
	w.leads(0, "m0")
}

func TestNodesThatAreAllNewAreFoundAndTheOldForgotten(t *testing.T) {
	w := newWorld(t, 3)
	w.fill()
	for _, n := range w.nodes {
		n.silent = true
	}
	w.run(time.Second)
	w.addCluster("one", "m", 2)
	w.SetSeeds([]string{"m1:1"})
	w.run(300 * ms)
	w.leads(0, "m0")
	w.run(time.Second)
	slices.Sort(w.cuts)
	w.wantCuts("n0 silent", "n1 silent", "n2 silent")
	for _, n := range w.nodes[:3] {
		w.Ended(w.pathTo(n.address), Closed)
	}
	if w.run(TickInterval); len(w.Paths()) != 2 {
		t.Errorf("%d paths are left", len(w.Paths()))
	}
}

func TestAnotherClusterGetsNoClientsHoweverLongOursIsSilent(t *testing.T) {
	w := newWorld(t, 1)
	w.addCluster("two", "m", 1)
	w.SetSeeds([]string{"n0:1", "m0:1", "k0:1"})
	w.run(time.Second)
	w.connectMany(4)
	w.wantClients(4, 0)
	w.nodes[0].silent = true
	w.run(time.Minute)
	w.leads(0, "")
	w.addCluster("three", "k", 1)
	w.run(time.Minute)
	w.leads(0, "")
	w.nodes[0].silent = false
	w.run(time.Minute)
	w.leads(0, "n0")
}

func TestClientsAreCutFromAnAddressThatHasPassedToAnotherCluster(t *testing.T) {
	w := newWorld(t, 1)
	w.connectMany(4)
	w.nodes[0].id, w.nodes[0].view = "m0", &protocol.View{Cluster: "two"}
	w.run(500 * ms)
	w.wantCuts("m0 replaced")
	w.leads(0, "")
}

func TestDisplacedClientsAreMovedBackAFewAtATime(t *testing.T) {
	w := newWorld(t, 2)
	w.setCrew(1, 0)
	w.connectMany(300)
	w.setCrew(0, 1)
	w.run(4 * time.Second)
	w.wantClients(300, 0)
	w.run(8 * time.Second)
	if w.moves < 100 || w.moves > 200 {
		t.Errorf("%d have moved", w.moves)
	}
	w.run(time.Minute)
	if w.wantClients(0, 300); w.moves != 300 {
		t.Errorf("that took %d moves", w.moves)
	}
}

func TestANewMemberGetsMostOfItsShareAndThenNobodyMoves(t *testing.T) {
	w := newWorld(t, 4)
	w.setCrew(1, 1, 1, 0)
	w.connectMany(400)
	w.setCrew(1, 1, 1, 1)
	w.run(30 * time.Second)
	moved := w.moves
	w.run(5 * time.Minute)
	if got := len(w.pathTo("n3:1").seats); got < 80 || got > 100 || w.moves != moved || moved != got {
		t.Errorf("it has %d clients after %d moves, and %d came later", got, moved, w.moves-moved)
	}
}

func TestNobodyIsMovedForAMemberThatComesBackToALargeCrew(t *testing.T) {
	w := newWorld(t, 8)
	w.setCrew(1, 1, 1, 1, 1, 1, 1, 0)
	w.connectMany(700)
	w.setCrew(1, 1, 1, 1, 1, 1, 1, 1)
	if w.run(time.Minute); w.moves > 0 {
		t.Errorf("%d were moved", w.moves)
	}
	w.connectMany(100)
	w.wantClients(100, 100, 100, 100, 100, 100, 100, 100)
}

func TestNobodyIsMovedWhoWouldComeBackAndAKeptClientIsAskedOnceAMinute(t *testing.T) {
	w := newWorld(t, 2)
	w.setCrew(1, 0)
	w.connectMany(3)
	w.nodes[1].silent = true
	w.setCrew(0, 1)
	if w.run(time.Minute); w.moves != 0 {
		t.Fatalf("%d were moved toward a silent node", w.moves)
	}
	w.nodes[0].keeps, w.nodes[1].silent = true, false
	if w.run(2 * time.Minute); w.moves != 6 {
		t.Errorf("three clients were asked for %d times", w.moves)
	}
}
