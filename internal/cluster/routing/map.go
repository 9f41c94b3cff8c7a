package routing

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
)

const (
	// ClientConnections is how many nodes a client's partitions are spread over, at least, if there are so many.
	// It can have only five requests in flight to each, and needs a second to hear that the first has frozen.
	ClientConnections = 4
	// An owner with so many members serves no clients itself. With fewer it serves a share of them.
	AmpleMembers = 3
)

// A Client is whom a map is for.
type Client struct {
	// Key is a hash of what tells it from others.
	Key uint64
	// Zone is empty unless it has named one.
	Zone string
}

// A Map is which node of each crew one client is sent to. All nodes with the same view make the same one, by
// rendezvous hashing of broker ids, so a node that joins or leaves a crew changes only the routes that lead to it.
// Any node serves any partition, so a map can be stale but not wrong. It is for one goroutine.
type Map struct {
	view   *View
	client Client
	// chosen has the client's nodes for each lane that has been asked about.
	chosen [][]choice
}

// A choice is a node, and the client's hash of it.
type choice struct {
	*format.Statement
	hash uint64
}

func (v *View) Map(client Client) *Map { return &Map{view: v, client: client} }

// SameForAll reports whether no lane has members, so that every client is sent to the owners.
func (v *View) SameForAll() bool {
	return !slices.ContainsFunc(v.Lanes, func(r Route) bool { return len(r.Crew) > 0 })
}

// WideNodes are the broker ids that a client's map leads to, in order, if any node wants that map to be wide.
// width is the most times that one node names the client.
func (v *View) WideNodes(client Client) (ids []int32, width int) {
	for _, m := range v.Nodes {
		times := 0
		for _, key := range m.WideClients {
			if key == uint32(client.Key) {
				times++
			}
		}
		width = max(width, min(times, format.MaxWideClients))
	}
	if width == 0 {
		return nil, 0
	}
	for lane, route := range v.Lanes {
		switch {
		case len(route.Holdings.Partitions) == 0:
		case len(route.Crew) > 0:
			for _, c := range v.Map(client).choose(format.LaneID(lane)) {
				ids = append(ids, c.Broker)
			}
		case route.Owner != nil:
			ids = append(ids, route.Owner.Broker)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), width
}

// Deputies are other nodes that will take a lane's appends in place of this one: its members, or else
// its owner, or else the owners of other lanes.
func (v *View) Deputies(lane format.LaneID) []*format.Statement {
	var owners []*format.Statement
	for _, route := range v.Lanes {
		owners = append(owners, route.Owner)
	}
	unfit := func(m *format.Statement) bool {
		return m == nil || m.ID == v.Self.ID || m.Condition != format.Ready || IsShunned(m)
	}
	for _, nodes := range [][]*format.Statement{slices.Clone(v.Lane(lane).Crew), {v.Lane(lane).Owner}, owners} {
		if nodes = slices.DeleteFunc(nodes, unfit); len(nodes) > 0 {
			return nodes
		}
	}
	return nil
}

// Pick is the client's node for a partition of a lane. It is nil if the lane has no members.
func (m *Map) Pick(lane format.LaneID, p format.Partition) (picked *format.Statement) {
	if int(lane) >= len(m.view.Lanes) || len(m.view.Lanes[lane].Crew) == 0 {
		return nil
	}
	if m.chosen == nil {
		m.chosen = make([][]choice, len(m.view.Lanes))
	}
	if m.chosen[lane] == nil {
		m.chosen[lane] = m.choose(lane)
	}
	var highest uint64
	for _, c := range m.chosen[lane] {
		if hash := format.Mix(c.hash+uint64(p.Topic), p.Index); hash >= highest {
			picked, highest = c.Statement, hash
		}
	}
	return picked
}

// choose takes the client's share of a crew: from its own zone if the crew has a node there.
func (m *Map) choose(lane format.LaneID) (chosen []choice) {
	route, lanes := &m.view.Lanes[lane], max(m.view.BusyLanes, 1)
	wanted, key := (ClientConnections+lanes-1)/lanes, format.Mix(m.client.Key, lane)
	add := func(node *format.Statement) { chosen = append(chosen, choice{node, format.Mix(key, node.Broker)}) }
	inZone := func(node *format.Statement) bool {
		return node != nil && !node.Unvisited && m.client.Zone != "" && node.Zone == m.client.Zone
	}
	local := inZone(route.Owner) || slices.ContainsFunc(route.Crew, inZone)
	for _, member := range route.Crew {
		if !local || inZone(member) {
			add(member)
		}
	}
	needed, drawn := len(chosen) < min(wanted, AmpleMembers), int(key%AmpleMembers) >= len(route.Crew)
	if route.Owner != nil && !route.Owner.Unvisited && (!local || inZone(route.Owner)) && (needed || drawn) {
		add(route.Owner)
	}
	chosen = m.withoutCrowded(chosen)
	slices.SortStableFunc(chosen, func(a, b choice) int { return cmp.Compare(b.hash, a.hash) })
	return chosen[:min(wanted, len(chosen))]
}

// withoutCrowded leaves out the nodes that have no room for this client. Only what a node is more crowded than the
// others counts, so some node is always left, and a crew that is full throughout moves nobody.
func (m *Map) withoutCrowded(choices []choice) []choice {
	least := uint8(format.MaxCrowding)
	for _, c := range choices {
		least = min(least, c.Crowding)
	}
	return slices.DeleteFunc(choices, func(c choice) bool {
		return c.Crowding > least && format.Mix(^m.client.Key, c.Broker)%format.MaxCrowding < uint64(c.Crowding-least)
	})
}

// Nodes are all that the client is sent to for a lane.
func (m *Map) Nodes(lane format.LaneID) (nodes []*format.Statement) {
	if route := m.view.Lane(lane); len(route.Crew) == 0 && route.Owner != nil {
		return []*format.Statement{route.Owner}
	} else if len(route.Crew) > 0 {
		for _, c := range m.choose(lane) {
			nodes = append(nodes, c.Statement)
		}
	}
	return nodes
}

// OnlyMaps is a view that has nothing but what [Map.Nodes] needs, and so is cheap to keep.
func (v *View) OnlyMaps() *View {
	small := &View{Lanes: make([]Route, len(v.Lanes)), BusyLanes: v.BusyLanes}
	for i, route := range v.Lanes {
		small.Lanes[i] = Route{Owner: route.Owner, Crew: route.Crew}
	}
	return small
}

// Chosen yields every node that Pick may have returned so far.
func (m *Map) Chosen(yield func(*format.Statement) bool) {
	for _, chosen := range m.chosen {
		for _, c := range chosen {
			if !yield(c.Statement) {
				return
			}
		}
	}
}

// Leader is the client's node for a partition, or nil. While the partition is between two lanes that is still
// a node of the one that it left, which holds its appends.
func (m *Map) Leader(p format.Partition) (*format.Statement, int32) {
	place, known := m.view.Places.Of(p)
	if !known {
		return nil, -1
	}
	return cmp.Or(m.Pick(place.Lane, p), m.view.Lane(place.Lane).Owner), place.LeaderEpoch
}
