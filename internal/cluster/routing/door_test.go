package routing

import (
	"slices"
	"testing"

	"driftlog/internal/format"
)

func viewWithLanes(count int, busy ...int) *View {
	v := &View{Lanes: make([]Route, count)}
	for i := range v.Lanes {
		if v.Lanes[i].Holdings = new(format.Holdings); slices.Contains(busy, i) {
			v.Lanes[i].Holdings.Partitions = make([]format.HeldPartition, 1)
		}
	}
	return v
}

func TestFewBusyLanesBorrowTheBrokersOfIdleOnes(t *testing.T) {
	for _, test := range []struct {
		lanes int
		busy  []int
		want  []format.LaneID
	}{
		{0, nil, []format.LaneID{0, 0, 0, 0}},
		{1, []int{0}, []format.LaneID{0, 0, 0, 0}},
		{2, []int{0, 1}, []format.LaneID{0, 1, 0, 1}},
		{3, []int{0, 1, 2}, []format.LaneID{0, 1, 2, 0}},
		{6, []int{4}, []format.LaneID{4, 4, 4, 3, 4, 5}},
		{6, []int{1, 5}, []format.LaneID{1, 1, 5, 3, 4, 5}},
		{6, []int{0, 1, 2, 5}, []format.LaneID{0, 1, 2, 3, 4, 5}},
	} {
		if got := viewWithLanes(test.lanes, test.busy...).DoorLanes(); !slices.Equal(got, test.want) {
			t.Errorf("with lanes %v of %d busy, brokers lead to %v", test.busy, test.lanes, got)
		}
	}
	if got := len(viewWithLanes(1000).DoorLanes()); got != format.SoloBroker {
		t.Errorf("1,000 lanes take %d brokers", got)
	}
}

func TestALanesDoorClientsGoToItsMembersAndThenToItsStandby(t *testing.T) {
	node := func(id format.NodeID, seated bool) *format.Statement {
		return &format.Statement{ID: id, DoorAddress: "node:9095", Condition: format.Ready, Seat: format.Seat{Taken: seated, Serving: seated}}
	}
	owner, member, unvisited, doorless, standby := node(1, false), node(2, true), node(3, true), node(4, true), node(5, false)
	owner.Claims, unvisited.Unvisited, doorless.DoorAddress = []format.Claim{{Standby: standby.ID}}, true, ""
	v := viewWithLanes(1, 0)
	v.Nodes, v.Lanes[0].Owner = []*format.Statement{owner, member, unvisited, doorless, standby}, owner
	if crew := v.DoorCrews()[0]; crew[2].Weight != crew[0].Weight {
		t.Errorf("with fewer members than a client has connections, the crew is %v", crew)
	}
	v.BusyLanes = 2
	crew := v.DoorCrews()[0]
	if len(crew) != 3 || crew[0].Node != member || crew[1].Node != unvisited || crew[2].Node != owner || 3*crew[2].Weight != crew[0].Weight {
		t.Errorf("the crew is %v", crew)
	}
	v.Nodes, v.Unreachable, v.Lanes[0].Owner = v.Nodes[1:], v.Nodes[:1], nil
	if next := v.DoorStandIns(0); !slices.Equal(next, []format.NodeID{standby.ID}) {
		t.Errorf("with the owner lost, the stand-ins are %v", next)
	}
}

func TestANodeIsUnfitForDoorsOnlyIfOthersWouldDoBetter(t *testing.T) {
	const ready, storeless = format.Ready, format.Storeless
	for name, test := range map[string]struct {
		nodes                    []format.Condition // its own first
		lost                     int
		silent, witnessed, unfit bool
	}{
		"well":                       {nodes: []format.Condition{ready, ready, ready}},
		"alone without the store":    {nodes: []format.Condition{storeless, ready, ready}, silent: true, witnessed: true, unfit: true},
		"early in an outage":         {nodes: []format.Condition{ready, ready, ready}, silent: true},
		"first to give up in one":    {nodes: []format.Condition{storeless, ready, ready}, silent: true},
		"in an outage":               {nodes: []format.Condition{storeless, storeless, storeless, ready}, silent: true},
		"the only node in an outage": {nodes: []format.Condition{storeless}, silent: true},
		"the only survivor":          {nodes: []format.Condition{ready}, lost: 2},
		"cut from peers and store":   {nodes: []format.Condition{ready}, lost: 2, silent: true, unfit: true},
		"on the smaller side":        {nodes: []format.Condition{format.Yielding, format.Yielding}, lost: 3, unfit: true},
	} {
		v := &View{Unreachable: make([]*format.Statement, test.lost)}
		for i, condition := range test.nodes {
			v.Nodes = append(v.Nodes, &format.Statement{ID: format.NodeID(i), Condition: condition})
		}
		v.Fitness.Refusing, v.Fitness.Witnessed = test.silent, test.witnessed
		if v.Self, v.Fitness.Silent = v.Nodes[0], test.silent; v.Unfit() != test.unfit {
			t.Errorf("%s: unfit is %v", name, !test.unfit)
		}
	}
}
