package routing

import (
	"slices"
	"testing"

	"driftlog/internal/format"
)

func TestShardsOfAnOwnerThatClientsCannotReachAreSpreadOverNodesThatTheyCan(t *testing.T) {
	node := func(id format.NodeID, condition format.Condition, unvisited bool) *format.Statement {
		m := &format.Statement{ID: id, Condition: condition}
		m.Unvisited = unvisited
		return m
	}
	owner := node(1, format.Ready, false)
	members := []*format.Statement{owner, node(2, format.Ready, false), node(3, format.Ready, false), node(4, format.Ready, true), node(5, format.Leaving, false)}
	named := func(members ...*format.Statement) (ids []format.NodeID) {
		v := &View{Nodes: members, Lanes: []Route{{Owner: owner, Holdings: &format.Holdings{Shards: 1<<64 - 1}}}}
		for shard := range format.Shard(format.Shards) {
			ids = append(ids, v.Coordinator(shard).ID)
		}
		return ids
	}
	wantNamed := func(ids []format.NodeID, want ...format.NodeID) {
		t.Helper()
		if got := slices.Compact(slices.Sorted(slices.Values(ids))); !slices.Equal(got, want) {
			t.Errorf("clients are sent to %v, want %v", got, want)
		}
	}
	wantNamed(named(members...), 1)
	owner.Unvisited = true
	wantNamed(named(members...), 2, 3)
	wantNamed(named(owner, members[3]), 1)

	before, after := named(members...), named(append(members, node(6, format.Ready, false))...)
	for shard := range before {
		if after[shard] != before[shard] && after[shard] != 6 {
			t.Errorf("a new node moved shard %d from %v to %v", shard, before[shard], after[shard])
		}
	}
}

func TestWhatIsBetweenTwoLanesHasANodeThatClientsCanReach(t *testing.T) {
	cut, other := &format.Statement{ID: 1, Condition: format.Ready, Unvisited: true}, &format.Statement{ID: 2, Condition: format.Ready}
	source := Route{Owner: cut, Crew: []*format.Statement{other}, Holdings: &format.Holdings{Moves: format.Moves{Outgoing: &format.LaneSlot{Lane: 1}}}}
	v := &View{
		Nodes: []*format.Statement{cut, other}, Lanes: []Route{source, {Owner: other, Holdings: &format.Holdings{}}},
		Places: Places{0: {{LeaderEpoch: 7, Released: true}}},
	}
	if leader, leaderEpoch := v.Map(Client{}).Leader(format.Partition{}); leader != other || leaderEpoch != 7 {
		t.Errorf("a partition is led by %+v at epoch %d", leader, leaderEpoch)
	}
	if named := v.Coordinator(0); named != other {
		t.Errorf("a group is sent to %+v", named)
	}
}
