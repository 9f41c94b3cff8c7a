package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

func TestOnlyAnOwnerThatIsLostAloneAndWasOnTimeGetsLessPatience(t *testing.T) {
	for name, test := range map[string]struct {
		hangsUp, behind, hasCompany bool
		want                        routing.Role
	}{
		"killed":              {hangsUp: true, want: routing.Role{Action: routing.Take, Lost: true}},
		"frozen":              {want: routing.Role{Action: routing.Watch, Patience: ShortPatience}},
		"busy":                {behind: true, want: routing.Role{Action: routing.Watch, Patience: LongPatience}},
		"busy, and hangs up":  {behind: true, hangsUp: true, want: routing.Role{Action: routing.Watch, Patience: ShortPatience}},
		"across a split":      {hasCompany: true, want: routing.Role{Action: routing.Watch, Patience: LongPatience}},
		"across a reset, too": {hasCompany: true, hangsUp: true, want: routing.Role{Action: routing.Watch, Patience: ShortPatience}},
	} {
		n := newNetwork(t, 4)
		owner := n.owner(0)
		var others []*testNode
		for _, node := range n.nodes {
			if node != owner {
				others = append(others, node)
			}
		}
		watcher := others[0]
		owner.stopped, others[1].stopped = true, test.hasCompany
		for _, node := range others {
			node.noReads = true // so that none takes the lane
		}
		watcher.nodes.Node(owner.id).Behind = test.behind
		if test.hangsUp {
			watcher.Disconnected(owner.id)
		}
		n.run(time.Second)
		got := watcher.role(watcher.lane(0), watcher.id)
		if test.want.Epoch = got.Epoch; got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

func TestANodeThatStartsAgainIsNotSilentToThoseThatMissedItsHangingUp(t *testing.T) {
	n := newNetwork(t, 3)
	dead, witness := n.nodes[0], n.nodes[1]
	broker := dead.View().Self.Broker
	dead.stopped = true
	if n.run(time.Second); !slices.Contains(witness.View().Silent, broker) {
		t.Fatal("it was never silent")
	}
	again := n.add()
	again.self.Broker = broker
	if n.run(time.Second); slices.Contains(witness.View().Silent, broker) {
		t.Error("its clients would be sent to aliases")
	}
}

// A node that has just started knows the first process only by its heartbeat, and so has not seen it hang up.
func TestANodeThatIsKilledAgainIsNotSilentForItsFirstProcess(t *testing.T) {
	n := newNetwork(t, 3)
	first, witness := n.nodes[0], n.nodes[1]
	first.stopped = true
	n.run(time.Second)
	second := n.addAs(first.View().Self.Broker)
	n.run(2 * time.Second)
	second.stopped = true
	for _, node := range n.running() {
		node.Disconnected(second.id)
	}
	if n.run(time.Second); len(witness.View().Silent) > 0 {
		t.Error("its clients would keep aliases, as if it were frozen")
	}
}

func TestAnAlertIsNotSpentOnTheHeartbeatsOfNodesLongLost(t *testing.T) {
	n := newNetwork(t, 4)
	first, second, witness := n.nodes[0], n.nodes[1], n.nodes[2]
	first.stopped = true
	n.run(10 * time.Second)
	second.stopped = true
	if n.run(time.Second); !witness.View().Alert || !slices.Equal(witness.View().Sought, []format.NodeID{second.id}) {
		t.Errorf("on alert: %v, reading %v", witness.View().Alert, witness.View().Sought)
	}
	witness.Knocked()
	if n.run(TickInterval); len(witness.View().Sought) != 2 {
		t.Errorf("after a knock it reads only %v", witness.View().Sought)
	}
}

func TestANodeThatIsStoppedAsItTakesAnEmptyLaneStaysToHandItOn(t *testing.T) {
	n := newNetwork(t, 2)
	owner, heir := n.owner(0), n.owner(1)
	for id, node := range []*testNode{owner, heir} {
		node.Hold(format.LaneID(id), &format.Holdings{AsOf: format.Position{Epoch: n.epochs[id], Slot: 1}})
	}
	n.run(time.Second)
	owner.Disown(0)
	n.deliver(owner, owner.Settle())
	heir.Settle()
	heir.Leave()
	heir.Disown(1)
	if heir.Settle(); heir.View().HandedOver() {
		t.Error("it would exit while its open record may be on its way")
	}
}
