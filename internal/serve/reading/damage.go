package reading

import (
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// judgeFailures decides which failed reads of packs are reported. Only the newest root can show that a pack is lost, since
// an owner deletes one as soon as it has replaced it.
func (rt *Router) judgeFailures(ctx context.Context, cold map[format.LaneID][]*lane.Read) {
	doubted := map[format.LaneID][]*lane.Read{}
	for id, reads := range cold {
		for _, r := range reads {
			if r.Err == nil {
				continue
			}
			switch owned := rt.Owner(r.Partition) != nil; {
			case !owned && !rt.Replicas.Current(id):
				r.Err = lane.ErrNotOwner
			case !errors.Is(r.Err, format.ErrDamaged):
			case owned:
				rt.Lanes.Metrics.ReadDamage()
			default:
				doubted[id] = append(doubted[id], r)
			}
		}
	}
	sideBySide(ctx, rt.Stacks, doubted, func(id format.LaneID, reads []*lane.Read) {
		find := rt.Replicas.Confirmed(ctx, id)
		for _, r := range reads {
			switch latest, err := find(r.Partition, lane.AnyLeaderEpoch); {
			case err != nil:
				r.Err = lane.ErrNotOwner
			case r.WentBy(&latest):
				rt.Lanes.Metrics.ReadDamage()
			default:
				r.Err, r.Loading = nil, true
				rt.Lanes.Tail.ChangedOrLoaded.Raise()
			}
		}
	})
}
