package cluster

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
)

const (
	// clientConnections is how many nodes a client's partitions are spread over, at least, if there are so many.
	// It can have only five requests in flight to each, and needs a second to hear that the first has frozen.
	clientConnections = 4
	// An owner with so many members serves no clients itself. With fewer it serves a share of them.
	ampleMembers = 3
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
	*format.Member
	hash uint64
}

func (v *View) Map(client Client) *Map { return &Map{view: v, client: client} }

// SameForAll reports whether no lane has members, so that every client is sent to the owners.
func (v *View) SameForAll() bool {
	return !slices.ContainsFunc(v.Lanes, func(r Route) bool { return len(r.Crew) > 0 })
}

// Deputies are other nodes that will take a lane's appends in place of this one: its members, or else
// its owner, or else the owners of other lanes.
func (v *View) Deputies(lane format.LaneID) []*format.Member {
	if !v.Crews {
		return nil
	}
	var owners []*format.Member
	for _, route := range v.Lanes {
		owners = append(owners, route.Owner)
	}
	unfit := func(m *format.Member) bool {
		return m == nil || m.ID == v.Self.ID || m.Condition != format.Ready || isShunned(m)
	}
	for _, nodes := range [][]*format.Member{slices.Clone(v.Lane(lane).Crew), {v.Lane(lane).Owner}, owners} {
		if nodes = slices.DeleteFunc(nodes, unfit); len(nodes) > 0 {
			return nodes
		}
	}
	return nil
}

// Pick is the client's node for a partition of a lane. It is nil if the lane has no members.
func (m *Map) Pick(lane format.LaneID, p format.Partition) (picked *format.Member) {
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
		if hash := mix(c.hash+uint64(p.Topic), p.Index); hash >= highest {
			picked, highest = c.Member, hash
		}
	}
	return picked
}

// choose takes the client's share of a crew: from its own zone if the crew has a node there.
func (m *Map) choose(lane format.LaneID) (chosen []choice) {
	route, lanes := &m.view.Lanes[lane], max(m.view.busyLanes, 1)
	wanted, key := (clientConnections+lanes-1)/lanes, mix(m.client.Key, lane)
	add := func(node *format.Member) { chosen = append(chosen, choice{node, mix(key, node.Broker)}) }
	inZone := func(node *format.Member) bool {
		return node != nil && !node.Standing.Unvisited && m.client.Zone != "" && node.Zone == m.client.Zone
	}
	local := inZone(route.Owner) || slices.ContainsFunc(route.Crew, inZone)
	for _, member := range route.Crew {
		if !local || inZone(member) {
			add(member)
		}
	}
	needed, drawn := len(chosen) < min(wanted, ampleMembers), int(key%ampleMembers) >= len(route.Crew)
	if route.Owner != nil && !route.Owner.Standing.Unvisited && (!local || inZone(route.Owner)) && (needed || drawn) {
		add(route.Owner)
	}
	slices.SortStableFunc(chosen, func(a, b choice) int { return cmp.Compare(b.hash, a.hash) })
	return chosen[:min(wanted, len(chosen))]
}

// Chosen yields every node that Pick may have returned so far.
func (m *Map) Chosen(yield func(*format.Member) bool) {
	for _, chosen := range m.chosen {
		for _, c := range chosen {
			if !yield(c.Member) {
				return
			}
		}
	}
}

// Leader is [View.Leader] for this client.
func (m *Map) Leader(p format.Partition) (*format.Member, int32) {
	owner, leaderEpoch := m.view.Leader(p)
	return cmp.Or(m.member(p), owner), leaderEpoch
}

// Server is [View.Server] for this client.
func (m *Map) Server(p format.Partition, first format.LaneID) (*format.Member, int32) {
	server, leaderEpoch := m.view.Server(p, first)
	return cmp.Or(m.member(p), server), leaderEpoch
}

func (m *Map) member(p format.Partition) *format.Member {
	if place, known := m.view.Partition(p); known {
		return m.Pick(place.Lane, p)
	}
	return nil
}
