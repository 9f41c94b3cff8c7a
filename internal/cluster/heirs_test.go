package cluster

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// A busy lane's state takes loadTime to load, and a takeover's three trips takeTime.
const loadTime, takeTime = 2500 * time.Millisecond, 300 * time.Millisecond

// heavy is a network of crews whose lanes take long to load, and change hands.
type heavy struct {
	*crewed
	owners []*testNode
	// loading and taking have since when a node has done so on a lane.
	loading, taking map[following]time.Duration
	// begun counts the loads, and cold the takeovers that had to wait for one.
	begun, begunByMembers, cold int
}

type following struct {
	node *testNode
	lane format.LaneID
}

// newHeavy has had time to find its reserves and seconds.
func newHeavy(t *testing.T, nodes, lanes int) *heavy {
	t.Parallel()
	n := &heavy{crewed: newCrewed(t, nodes, slices.Repeat([]int64{40 << 20}, lanes)...), loading: map[following]time.Duration{}, taking: map[following]time.Duration{}}
	n.owners = slices.Clone(n.nodes[:lanes])
	n.pass(unseatAfter + 3*loadTime)
	n.begun, n.begunByMembers = 0, 0
	return n
}

func (n *heavy) pass(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += TickInterval {
		for _, node := range n.running() {
			node.local.Store.Latency = storeLatency
			for i, owner := range n.owners {
				lane := format.LaneID(i)
				node.SetFed(lane, node.View().InCrew(lane) && !owner.stopped)
				n.follow(following{node, lane}, node.View().Lane(lane).Role)
			}
			n.deliver(node, node.Tick(n.now, node.local))
		}
	}
}

func (n *heavy) follow(f following, role routing.Role) {
	if role.Action == routing.HandOver {
		f.node.Disown(f.lane)
	}
	if role.Action == routing.Ignore || f.node.claims[f.lane] != nil || role.Epoch == format.NoEpoch {
		delete(n.loading, f)
		f.node.SetWarm(f.lane, format.NoEpoch)
	} else if _, loads := n.loading[f]; !loads {
		n.loading[f], n.begun, n.begunByMembers = n.now, n.begun+1, n.begunByMembers+oneIf(f.node.self.Seat.Taken)
	}
	began, loads := n.loading[f]
	if loads && n.now-began >= loadTime {
		f.node.SetWarm(f.lane, role.Epoch)
	}
	owner := n.owners[f.lane]
	if vacant := owner.stopped || owner.claims[f.lane] == nil; !loads || !vacant || role.StandsBy() {
		delete(n.taking, f)
	} else if called, takes := n.taking[f]; !takes {
		n.taking[f] = n.now
	} else if n.now >= max(called, began+loadTime)+takeTime {
		holdings := *f.node.View().Lane(f.lane).Holdings
		holdings.AsOf.Epoch = role.Epoch + 1
		f.node.Own(f.lane, &holdings)
		n.owners[f.lane], n.takeovers, n.cold = f.node, n.takeovers+1, n.cold+oneIf(called < began+loadTime)
	}
}

func (n *heavy) standbyOf(lane format.LaneID) *testNode {
	return n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.id == n.owners[lane].claims[lane].Standby })]
}

func (n *heavy) wantWarmTakeovers(want int) {
	n.Helper()
	if n.takeovers != want || n.cold > 0 {
		n.Errorf("of %d takeovers %d were cold, want %d warm ones", n.takeovers, n.cold, want)
	}
}

func TestTheOwnersOfARowFailOneAfterAnotherAndEachHasAWarmHeir(t *testing.T) {
	n := newHeavy(t, 21, lanesPerReserve)
	for _, owner := range slices.Clone(n.owners) {
		owner.stopped = true
		n.pass(time.Second)
	}
	n.wantWarmTakeovers(lanesPerReserve)
}

func TestAnOwnerThatFailsWithItsStandbyHasAWarmHeir(t *testing.T) {
	for name, nodes := range map[string]int{"a reserve": 21, "a member": 16} {
		t.Run(name, func(t *testing.T) {
			n := newHeavy(t, nodes, lanesPerReserve)
			n.standbyOf(0).stopped, n.owners[0].stopped = true, true
			n.pass(time.Second)
			n.wantWarmTakeovers(1)
		})
	}
}

func TestAnOwnerThatStopsWhileItsStandbyLoadsHandsOverToItsSecond(t *testing.T) {
	n := newHeavy(t, 21, lanesPerReserve)
	n.standbyOf(0).stopped = true
	n.pass(time.Second)
	newcomer := n.add()
	if n.pass(loadTime / 2); n.standbyOf(0) != newcomer {
		t.Fatal("the newcomer is not the standby, so nothing is tested")
	}
	n.owners[0].Leave()
	n.pass(2 * takeTime)
	n.wantWarmTakeovers(1)
}

func TestNoMemberLoadsALaneBetweenOneReserveAndTheNext(t *testing.T) {
	n := newHeavy(t, 21, lanesPerReserve)
	n.owners[0].stopped = true
	n.pass(5 * time.Second)
	n.add()
	n.pass(unseatAfter)
	if n.wantWarmTakeovers(1); n.begun != lanesPerReserve || n.begunByMembers > 0 {
		t.Errorf("lanes were loaded %d times, %d of them by members", n.begun, n.begunByMembers)
	}
}

func TestMembersDialTheHeirWhileItTakesTheLane(t *testing.T) {
	n := newHeavy(t, 21, lanesPerReserve)
	heir := n.standbyOf(0)
	for n.owners[0].stopped = true; n.takeovers == 0; {
		n.pass(TickInterval)
	}
	for _, node := range n.running() {
		if node.self.Seat == (format.Seat{Taken: true, Lane: 0, Serving: node.self.Seat.Serving}) && !node.links.Has(heir.id) {
			t.Errorf("member %v has no link to the new owner", node.id)
		}
	}
}

var churnFor = flag.Duration("churn", 0, "for how long nodes fail in TestHeirsAreWarmWhileNodesKeepFailing")

// Each node fails once in three minutes, and a new one comes 2 to 20 s later. journal/second-heirs.md has the figures.
func TestHeirsAreWarmWhileNodesKeepFailing(t *testing.T) {
	if *churnFor == 0 {
		t.Skip("it takes a minute, with -churn 30m")
	}
	const nodes = 26
	n, random := newHeavy(t, nodes, lanesPerReserve), rand.New(rand.NewPCG(1, 2))
	var due []time.Duration
	samples, bare := 0, 0
	for end := n.now + *churnFor; n.now < end; n.pass(4 * TickInterval) {
		if running := n.running(); random.Float64() < float64(nodes*4*TickInterval)/float64(3*time.Minute) {
			running[random.IntN(len(running))].stopped = true
			due = append(due, n.now+2*time.Second+time.Duration(random.Int64N(int64(18*time.Second))))
		}
		if i := slices.IndexFunc(due, func(at time.Duration) bool { return at <= n.now }); i >= 0 {
			due = slices.Delete(due, i, i+1)
			n.add()
		}
		for i, owner := range n.owners {
			warm := func(node *testNode) bool { return node.isWarm(format.LaneID(i)) }
			samples, bare = samples+1, bare+oneIf(!owner.stopped && !slices.ContainsFunc(n.running(), warm))
		}
	}
	t.Logf("lanes had no warm heir for %.2f%% of the time; %d of %d takeovers were cold; %d loads, %d by members",
		100*float64(bare)/float64(samples), n.cold, n.takeovers, n.begun, n.begunByMembers)
	if bare > samples/100 {
		t.Error("that is over 1%")
	}
}
