package replica

import (
	"maps"
	"slices"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// maxZoneServers bounds a lane's in one zone. Metadata lists them all as replicas, of each partition.
const maxZoneServers = 4

// Zones says who serves the readers that name a zone. It follows from a view alone, so nodes agree without a word.
type Zones struct {
	View *routing.View
	// servers has each lane's, with those of a zone together.
	servers [][]*format.Statement
}

func NewZones(view *routing.View) *Zones {
	z, ready := &Zones{view, make([][]*format.Statement, len(view.Lanes))}, map[string][]*format.Statement{}
	for _, m := range view.Nodes {
		if m.Zone != "" && m.Condition == format.Ready && !m.Unvisited {
			ready[m.Zone] = append(ready[m.Zone], m)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(ready)) {
		for i := range view.Lanes {
			z.servers[i] = append(z.servers[i], serversIn(zone, format.LaneID(i), &view.Lanes[i], ready[zone])...)
		}
	}
	return z
}

// serversIn are a lane's members in a zone, or else its owner, or else one of the zone's nodes as a guest.
func serversIn(zone string, lane format.LaneID, route *routing.Route, ready []*format.Statement) (servers []*format.Statement) {
	for _, m := range route.Crew {
		if m.Zone == zone && len(servers) < maxZoneServers {
			servers = append(servers, m)
		}
	}
	switch {
	case len(servers) > 0:
		return servers
	case route.Owner != nil && route.Owner.Zone == zone && !route.Owner.Unvisited:
		return []*format.Statement{route.Owner}
	}
	// By rendezvous hashing, so a lane's readers stay where they are when other nodes come and go.
	guest := ready[0]
	for _, m := range ready[1:] {
		if rank(lane, m) > rank(lane, guest) {
			guest = m
		}
	}
	return []*format.Statement{guest}
}

func rank(lane format.LaneID, m *format.Statement) uint64 {
	x := (uint64(lane)<<32 | uint64(m.Broker)) * 0x9e3779b97f4a7c15
	return (x ^ x>>29) * 0xbf58476d1ce4e5b9
}

// Servers are all to which a lane's readers may be steered.
func (z *Zones) Servers(lane format.LaneID) []*format.Statement {
	if int(lane) >= len(z.servers) {
		return nil
	}
	return z.servers[lane]
}

// Meant reports whether any of a lane's readers belong at this node.
func (z *Zones) Meant(lane format.LaneID) bool {
	return z.View.InCrew(lane) || slices.ContainsFunc(z.Servers(lane), func(m *format.Statement) bool { return m.ID == z.View.Self.ID })
}

// Server is where a consumer in a zone should read a lane, or nil if that zone has no node. It is this node, if that will do.
func (z *Zones) Server(lane format.LaneID, zone string, consumer uint64) *format.Statement {
	inZone, servers := func(m *format.Statement) bool { return m.Zone == zone }, z.Servers(lane)
	first, count := slices.IndexFunc(servers, inZone), 1
	if first < 0 {
		return nil
	} else if inZone(z.View.Self) && z.Meant(lane) {
		return z.View.Self
	}
	for first+count < len(servers) && inZone(servers[first+count]) {
		count++
	}
	return servers[first+int(consumer%uint64(count))]
}
