package routing

import (
	"slices"

	"driftlog/internal/format"
)

// ShardOwner is the owner of a shard's lane, or nil, whether or not clients can reach it.
func (v *View) ShardOwner(shard format.Shard) *format.Statement {
	for _, route := range v.Lanes {
		if route.Owner != nil && route.Holdings.Shards&(1<<shard) != 0 {
			return route.Owner
		}
	}
	return nil
}

// Coordinator is where a shard's clients are sent, or nil: to its owner, unless they may be unable to reach
// that, or the shard is between two lanes. Then it is a deputy, which passes their requests on. Every node picks the same one.
func (v *View) Coordinator(shard format.Shard) *format.Statement {
	owner := v.ShardOwner(shard)
	if needsDeputy := owner != nil && owner.Unvisited || owner == nil && v.inTransit(shard); !needsDeputy {
		return owner
	}
	rank := func(m *format.Statement) uint64 { return format.Mix(m.ID, uint64(shard)) }
	deputy := owner
	for _, m := range v.Nodes {
		if m.Condition == format.Ready && !m.Unvisited && (deputy == owner || rank(m) > rank(deputy)) {
			deputy = m
		}
	}
	return deputy
}

// inTransit reports whether a shard is in no lane, while some lane has made a release.
func (v *View) inTransit(shard format.Shard) bool {
	return !slices.ContainsFunc(v.Lanes, func(r Route) bool { return r.Holdings.Shards&(1<<shard) != 0 }) &&
		slices.ContainsFunc(v.Lanes, func(r Route) bool { return r.Holdings.Moves.Outgoing != nil })
}
