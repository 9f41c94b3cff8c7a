package routing

import "driftlog/internal/format"

// CannotStandBy reports whether a standby should do without its lane's state, since the lanes that its node owns, and those before
// this one that it stands by, fill the room for so many partitions. It loads the state when the owner fails or ails, which takes a second or so more.
//
// One that is not warm is handed no lane to even the load, so no more is sent to a node that is full.
func (v *View) CannotStandBy(id format.LaneID, maxPartitions int) bool {
	route := v.Lane(id)
	if maxPartitions == 0 || route.Role.Action != Follow || route.Owner == nil || route.Owner.Condition != format.Ready {
		return false
	}
	others := 0
	for i, other := range v.Lanes {
		if action := other.Role.Action; action != Ignore && (action != Follow || format.LaneID(i) < id) {
			others += len(other.Holdings.Partitions)
		}
	}
	own := len(route.Holdings.Partitions)
	return others > 0 && own > 0 && others+own > maxPartitions
}
