package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// busyCrew has one lane with all the shards, whose members have had clients for a while, as has its owner if maps name it.
func busyCrew(t *testing.T, nodes int) (n *crewed, owner *testNode) {
	n = newCrewed(t, nodes, 1<<20)
	owner = n.nodes[0]
	holdings := *owner.claims[0].Holdings
	holdings.AsOf.Slot, holdings.Shards = 1, 1<<format.Shards-1
	owner.Hold(0, &holdings)
	owner.local.Owned = []lane.Signs{{Visited: true, Checkpointed: true}}
	for _, node := range n.nodes {
		node.local.Clients.Served = node != owner || nodes <= ampleMembers
	}
	n.pass(5 * time.Second)
	return n, owner
}

// tell has a node give a client one answer.
func (n *crewed) tell(node *testNode, r Referrals) {
	k := &node.local.Clients
	k.Asked, k.Named, k.Sent, k.Sought = true, r.Named, r.Sent, r.Sought
	n.pass(TickInterval)
	k.Asked, k.Named, k.Sent, k.Sought = false, 0, 0, 0
}

// wantNamed checks whether another node's maps send anybody to a node, and the condition that it states.
func (n *crewed) wantNamed(node *testNode, want bool, condition format.Condition) {
	n.Helper()
	named := slices.Contains(slices.Concat(leaders(n.but(node)[0].View(), "")...), node.self.Broker)
	if is := node.View().Self.Condition; named != want || is != condition {
		n.Fatalf("at %v it is %v; named: %v", n.now, is, named)
	}
}

func (n *crewed) wantNoSpellFor(d time.Duration) {
	n.Helper()
	for end := n.now + d; n.now < end; n.pass(TickInterval) {
		if i := slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.health.spell != spell{} }); i >= 0 {
			n.Fatalf("at %v node %d is in a spell: %v", n.now, i, n.nodes[i].health.spell.condition)
		}
	}
}

var everyBroker = Referrals{Named: 1<<64 - 1}

func TestANodeWhoseClientsVanishLeavesTheMapsAndKeepsItsSeatOrLane(t *testing.T) {
	for victim := range 2 {
		n, owner := busyCrew(t, 3)
		node := n.nodes[victim]
		node.local.Clients.Served = false
		n.pass(desertedAfter + 300*time.Millisecond)
		n.wantNamed(node, false, format.Ready)
		if claim := owner.claims[0]; claim.HandingOver || claim.Standby == node.id || len(n.nodes[2].View().Silent) != 1 {
			t.Fatalf("the lane is %+v, and silent are %v", claim, n.nodes[2].View().Silent)
		}
		if node == owner {
			n.pass(shardsWait - desertedAfter - time.Second)
		} else {
			n.pass(blindSpell / 2)
		}
		n.wantNamed(node, false, format.Ready)
		node.local.Clients.Served = true
		n.pass(3 * replanInterval)
		n.wantNamed(node, true, format.Ready)
	}
}

func TestAnOwnerWhoseMembersTakeAllItsClientsIsNotDeserted(t *testing.T) {
	n, owner := busyCrew(t, 1+ampleMembers)
	owner.local.Clients = Clients{Served: true, Shards: 1} // some have old maps, and a group
	n.wantNoSpellFor(time.Minute)
	owner.local.Clients = Clients{Reached: true, Quit: true}
	n.pass(TickInterval)
	owner.local.Clients = Clients{}
	n.tell(n.nodes[1], Referrals{Named: 1, Sent: 1, Sought: 1}) // a tool looks its coordinator up
	n.wantNoSpellFor(3 * time.Minute)
}

func TestANewMemberIsDesertedOnlyIfAClientAtWorkIsSentToItAndDoesNotCome(t *testing.T) {
	n, _ := busyCrew(t, 3)
	added := n.add()
	for range 20 {
		n.tell(n.nodes[1], everyBroker) // a monitor
		n.wantNoSpellFor(15 * time.Second)
	}
	n.wantNamed(added, true, format.Ready)
	n.tell(n.nodes[1], Referrals{Sent: 1 << added.self.Broker})
	n.pass(followTime + desertedAfter + 300*time.Millisecond)
	n.wantNamed(added, false, format.Ready)
}

func TestAMemberThatComesBackStillCutOffLeavesAgainOnceAnyClientIsToldOfIt(t *testing.T) {
	n, _ := busyCrew(t, 5)
	victim := n.nodes[4]
	victim.local.Clients.Served = false
	n.pass(desertedAfter + blindSpell + time.Second)
	n.wantNoSpellFor(time.Minute)
	n.tell(n.nodes[1], everyBroker)
	n.pass(followTime + desertedAfter + 300*time.Millisecond)
	n.wantNamed(victim, false, format.Deserted)
}

func TestACoordinatorThatClientsCannotReachGivesUpItsLane(t *testing.T) {
	for name, cut := range map[string]func(*crewed, *testNode){
		"its members fall silent": func(n *crewed, owner *testNode) {
			owner.local.Clients = Clients{Served: true, Shards: 1}
			n.pass(5 * time.Second)
			owner.local.Clients = Clients{}
			n.pass(desertedAfter)
		},
		"a new group keeps looking for it": func(n *crewed, _ *testNode) {
			n.tell(n.nodes[1], Referrals{Sought: 1})
			n.pass(askedAgainAfter + pingInterval)
			n.tell(n.nodes[2], Referrals{Sought: 1})
			n.pass(followTime + desertedAfter)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, owner := busyCrew(t, 5)
			cut(n, owner)
			if n.pass(desertedWarmUp + 300*time.Millisecond); !owner.claims[0].HandingOver {
				t.Fatal("it keeps its lane")
			}
		})
	}
}

func TestNoMapNamesAnOwnerThatHasLeftThemWhenItsLastMemberGoes(t *testing.T) {
	n, owner := busyCrew(t, 2)
	owner.local.Clients.Served = false
	n.pass(shardsWait - time.Second)
	member := n.nodes[1]
	member.SetStranded(true)
	member.Settle()
	if leader, _ := member.View().Map(Client{}).Leader(format.Partition{}); leader != nil {
		t.Fatalf("clients are sent to %v", leader.Broker)
	}
}

func TestAnOwnerThatHasLeftTheMapsGivesUpItsLaneOnceThatNeedsItsClients(t *testing.T) {
	n, owner := busyCrew(t, 3)
	owner.local.Clients.Served = false
	n.pass(shardsWait - time.Second)
	n.wantNamed(owner, false, format.Ready)
	if n.nodes[1].View().Coordinator(0) != nil {
		t.Fatal("groups are sent to it")
	}
	n.tell(n.nodes[1], Referrals{Sought: 1})
	n.pass(300 * time.Millisecond)
	n.wantNamed(owner, false, format.Deserted)
}

func TestAnOwnerThatHasLeftTheMapsGivesUpItsShardsInTimeThoughNoGroupAsks(t *testing.T) {
	n, owner := busyCrew(t, 3)
	owner.local.Clients.Served = false
	n.pass(shardsWait + 300*time.Millisecond)
	n.wantNamed(owner, false, format.Deserted)
}
