package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// busyCrew has one lane with all the shards, whose members have had clients for a while, as has its owner if maps name it.
func busyCrew(t *testing.T, nodes int) (n *crewed, owner *testNode) {
	n = newCrewed(t, nodes, 1<<20)
	owner = n.nodes[0]
	holdings := *owner.claims[0].Holdings
	holdings.AsOf.Slot, holdings.Shards = 1, 1<<format.Shards-1
	owner.Hold(0, &holdings)
	owner.local.Owned = []lane.Signs{{Checkpointed: true}}
	for _, node := range n.nodes {
		node.local.Clients.Served = node != owner || nodes <= routing.AmpleMembers
	}
	n.pass(5 * time.Second)
	return n, owner
}

// tell has a node give a client one answer.
func (n *crewed) tell(node *testNode, r fitness.Referrals) {
	k := &node.local.Clients
	k.Asked, k.Referrals = true, r
	n.pass(TickInterval)
	k.Asked, k.Referrals = false, fitness.Referrals{}
}

// wantNamed checks whether another node's maps send anybody to a node, and the condition that it states.
func (n *crewed) wantNamed(node *testNode, want bool, condition format.Condition) {
	n.Helper()
	named := slices.Contains(slices.Concat(leaders(n.but(node)[0].View(), "")...), node.self.Broker)
	if is := node.View().Self.Condition; named != want || is != condition {
		n.Fatalf("at %v it is %v; named: %v", n.now, is, named)
	}
}

func (n *crewed) wantAllVisitedFor(d time.Duration) {
	n.Helper()
	for end := n.now + d; n.now < end; n.pass(TickInterval) {
		if i := slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.self.Unvisited }); i >= 0 {
			n.Fatalf("at %v node %d has left the maps", n.now, i)
		}
	}
}

var everyBroker = fitness.Referrals{Named: 1<<64 - 1}

func TestANodeWhoseClientsVanishLeavesTheMapsAndKeepsItsSeatOrLane(t *testing.T) {
	for victim := range 2 {
		n, owner := busyCrew(t, 3)
		node := n.nodes[victim]
		node.local.Clients.Served = false
		n.pass(missedAfter + 300*time.Millisecond)
		n.wantNamed(node, false, format.Ready)
		if claim := owner.claims[0]; claim.HandingOver || claim.Standby == node.id || len(n.nodes[2].View().Silent) != 1 {
			t.Fatalf("the lane is %+v, and silent are %v", claim, n.nodes[2].View().Silent)
		}
		n.pass(blindSpell / 2)
		n.wantNamed(node, false, format.Ready)
		node.local.Clients.Served = true
		n.pass(3 * replanInterval)
		n.wantNamed(node, true, format.Ready)
	}
}

func TestAnOwnerWhoseMembersTakeAllItsClientsIsNotDeserted(t *testing.T) {
	n, owner := busyCrew(t, 1+routing.AmpleMembers)
	owner.local.Clients = fitness.Clients{Served: true, Grouped: true} // some have old maps, and a group
	n.wantAllVisitedFor(time.Minute)
	owner.local.Clients = fitness.Clients{Reached: true, Quit: true}
	n.pass(TickInterval)
	owner.local.Clients = fitness.Clients{}
	n.tell(n.nodes[1], fitness.Referrals{Named: 1, Sent: 1, Sought: 1}) // a tool looks its coordinator up
	n.wantAllVisitedFor(3 * time.Minute)
}

func TestCommitsThroughDeputiesAloneMakeAnOwnerExpectNobody(t *testing.T) {
	n, owner := busyCrew(t, 1+routing.AmpleMembers)
	owner.local.Clients = fitness.Clients{Grouped: true}
	n.wantAllVisitedFor(time.Minute)
}

func TestANewMemberIsDesertedOnlyIfAClientAtWorkIsSentToItAndDoesNotCome(t *testing.T) {
	n, _ := busyCrew(t, 3)
	added := n.add()
	for range 20 {
		n.tell(n.nodes[1], everyBroker) // a monitor
		n.wantAllVisitedFor(15 * time.Second)
	}
	n.wantNamed(added, true, format.Ready)
	n.tell(n.nodes[1], fitness.Referrals{Sent: 1 << added.self.Broker})
	n.pass(followTime + missedAfter + 300*time.Millisecond)
	n.wantNamed(added, false, format.Ready)
}

func TestAMemberThatComesBackStillCutOffLeavesAgainOnceAnyClientIsToldOfIt(t *testing.T) {
	n, _ := busyCrew(t, 5)
	victim := n.nodes[4]
	victim.local.Clients.Served = false
	n.pass(missedAfter + blindSpell + time.Second)
	n.wantAllVisitedFor(time.Minute)
	n.tell(n.nodes[1], everyBroker)
	n.pass(followTime + missedAfter + 300*time.Millisecond)
	n.wantNamed(victim, false, format.Ready)
}

func TestACoordinatorThatClientsCannotReachHasItsGroupsSentElsewhere(t *testing.T) {
	for name, cut := range map[string]func(*crewed, *testNode){
		"its members fall silent": func(n *crewed, owner *testNode) {
			owner.local.Clients = fitness.Clients{Served: true, Grouped: true}
			n.pass(5 * time.Second)
			owner.local.Clients = fitness.Clients{}
			n.pass(missedAfter)
		},
		"its last clients fall silent, while its groups commit through deputies": func(n *crewed, owner *testNode) {
			owner.local.Clients = fitness.Clients{Served: true}
			n.pass(5 * time.Second)
			owner.local.Clients = fitness.Clients{Grouped: true}
			n.pass(missedAfter)
		},
		"a new group keeps looking for it": func(n *crewed, _ *testNode) {
			n.tell(n.nodes[1], fitness.Referrals{Sought: 1})
			n.pass(time.Second + links.PingInterval)
			n.tell(n.nodes[2], fitness.Referrals{Sought: 1})
			n.pass(followTime + missedAfter)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, owner := busyCrew(t, 5)
			cut(n, owner)
			n.pass(300 * time.Millisecond)
			if named := n.nodes[1].View().Coordinator(0); named == nil || named.ID == owner.id || owner.claims[0].HandingOver {
				t.Fatalf("groups are sent to %v, and the lane is %+v", named, owner.claims[0])
			}
		})
	}
}

func TestAnOwnerThatHasLeftTheMapsHasDeputiesWhenItsLastMemberGoes(t *testing.T) {
	n, owner := busyCrew(t, 2)
	owner.local.Clients.Served = false
	n.pass(2 * missedAfter)
	member := n.nodes[1]
	n.unfed[member] = true
	n.pass(time.Second)
	if leader, _ := member.View().Map(routing.Client{}).Leader(format.Partition{}); member.self.Seat.Serving || leader == nil || leader.ID != member.id {
		t.Fatalf("clients are sent to %v", leader)
	}
}
