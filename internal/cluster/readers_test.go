package cluster

import (
	"testing"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

var payments = format.Partition{Topic: 1}

// withPayments has lane 0 hold a partition, and returns its owner, its standby and some third node.
func (n *network) withPayments() (owner, standby, third *testNode) {
	owner = n.owner(0)
	owner.Hold(0, &format.Holdings{AsOf: format.Position{Slot: 1}, Partitions: []format.HeldPartition{{Partition: payments, LeaderEpoch: 7}}})
	n.run(changeOfHands)
	for _, node := range n.nodes {
		if node.id == owner.claims[0].Standby {
			standby = node
		} else if node != owner {
			third = node
		}
	}
	return owner, standby, third
}

// runWithoutTakeovers is for a store that takes no puts, before any node has noticed that.
func (n *network) runWithoutTakeovers(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += TickInterval {
		for _, node := range n.running() {
			n.deliver(node, node.Tick(n.now, node.local))
		}
	}
}

func (n *network) wantServer(asked, want *testNode) {
	n.Helper()
	server, leaderEpoch := asked.View().Server(payments, 0)
	if (server == nil) != (want == nil) || server != nil && server.ID != want.id || leaderEpoch != 7 {
		n.Fatalf("clients are sent to %+v in leader epoch %d", server, leaderEpoch)
	}
	if want != nil && asked.View().Awaited {
		n.Fatal("clients are kept waiting")
	}
}

func TestReadersGoToTheSuccessorAndThenStayWhereTheyAsked(t *testing.T) {
	n := newNetwork(t, 4)
	owner, standby, third := n.withPayments()
	owner.stopped = true
	n.runWithoutTakeovers(links.Silence + links.PingInterval)
	if n.wantServer(third, nil); !third.View().Awaited || !standby.View().Lane(0).Prepare {
		t.Fatal("clients should wait for the takeover, while the successor gets ready for none")
	}
	n.runWithoutTakeovers(readersWait - links.Silence + links.PingInterval)
	n.wantServer(third, standby)

	standby.stopped = true
	n.runWithoutTakeovers(links.Silence + links.PingInterval)
	n.wantServer(third, third)

	third.local.Store.Silence = time.Second
	n.runWithoutTakeovers(changeOfHands)
	if n.wantServer(third, third); third.View().Lane(0).Prepare {
		t.Fatal("a lane is still mirrored without any reader")
	}
	third.local.Store.ReadSilence = time.Second
	n.runWithoutTakeovers(replanInterval)
	n.wantServer(third, nil)
}

func TestEveryNodeOfAFewGetsReadyForReadersBeforeTheSuccessorIsNamed(t *testing.T) {
	n := newNetwork(t, 4)
	owner, _, third := n.withPayments()
	owner.stopped = true
	n.runWithoutTakeovers(links.Silence + 3*links.PingInterval)
	if n.wantServer(third, nil); !third.View().Lane(0).Prepare {
		t.Fatal("it would begin to read the lane too late, if the successor froze just as it was named")
	}
}

func TestALargeClusterAgreesOnOneReader(t *testing.T) {
	n := newNetwork(t, 2*routing.FewReaders)
	n.withPayments()
	for _, node := range n.nodes {
		node.local.Store.Silence = time.Second
	}
	n.runWithoutTakeovers(readersWait + replanInterval)
	servers := map[format.NodeID]bool{}
	for _, node := range n.nodes {
		server, _ := node.View().Server(payments, 0)
		servers[server.ID] = true
	}
	if len(servers) != 1 {
		t.Fatalf("%d nodes would mirror one lane", len(servers))
	}
}

func TestANodeThatHasLostAllOfManyMirrorsOnlyWhatItIsAskedFor(t *testing.T) {
	n := newNetwork(t, 2*routing.FewReaders)
	_, _, last := n.withPayments()
	for _, node := range n.nodes {
		node.stopped = node != last
	}
	n.runWithoutTakeovers(readersWait + links.Silence)
	if n.wantServer(last, last); last.View().Lane(0).Prepare {
		t.Fatal("it mirrors a lane that has no readers")
	}
}

func TestTheSourceServesTheReadersOfAReleaseThatIsNotAdopted(t *testing.T) {
	n := newNetwork(t, 3)
	owner, _, third := n.withPayments()
	owner.Hold(0, &format.Holdings{AsOf: format.Position{Slot: 2}, Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 1}}})
	n.run(replanInterval)
	n.wantServer(third, nil)
	n.run(timing.Brief + replanInterval)
	n.wantServer(third, owner)
	if from, unowned := owner.View().Unowned(payments, 2); from != 0 || !unowned {
		t.Fatalf("its source would look for it on lane %d: %v", from, unowned)
	}
	if leader, _ := third.View().Leader(payments); leader != nil {
		t.Fatal("writers are given a hint")
	}
}

func TestTheReadersOfAReleaseDoNotWaitAgainIfItsSourceFails(t *testing.T) {
	n := newNetwork(t, 3)
	owner, _, third := n.withPayments()
	owner.Hold(0, &format.Holdings{AsOf: format.Position{Slot: 2}, Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 1}}})
	owner.local.Store.Silence = 500 * time.Millisecond // as it is on its way to a second
	n.run(readersWait + replanInterval)
	owner.local.Store.Silence = time.Second
	n.runWithoutTakeovers(replanInterval)
	if server, _ := third.View().Server(payments, 0); server == nil || third.View().Lane(0).Owner != nil {
		t.Fatalf("they are sent to %v, and the lane's owner is %v", server, third.View().Lane(0).Owner)
	}
}

func TestOnlyAPlannedChangeGivesAPartitionAnInterimLeader(t *testing.T) {
	for name, change := range map[string]func(owner, standby *testNode) (interim *testNode){
		"a move": func(owner, _ *testNode) *testNode {
			owner.Hold(0, &format.Holdings{AsOf: format.Position{Slot: 2}, Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 1}}})
			return owner
		},
		"a stop": func(owner, standby *testNode) *testNode {
			owner.Leave()
			return standby
		},
		"a failure": func(owner, _ *testNode) *testNode {
			owner.stopped = true
			return nil
		},
	} {
		n := newNetwork(t, 3)
		owner, standby, third := n.withPayments()
		want := change(owner, standby)
		for end := n.now + changeOfHands; n.now < end; {
			n.runWithoutTakeovers(TickInterval)
			if leader, _ := third.View().Leader(payments); leader != nil {
				continue
			}
			if interim, leaderEpoch := third.View().Interim(payments); (interim == nil) != (want == nil) || want != nil && (interim.ID != want.id || leaderEpoch != 7) {
				t.Fatalf("%s: clients are sent to %+v in leader epoch %d", name, interim, leaderEpoch)
			}
		}
		if leader, _ := third.View().Leader(payments); leader != nil {
			t.Errorf("%s: it never lacked an owner", name)
		}
	}
}
