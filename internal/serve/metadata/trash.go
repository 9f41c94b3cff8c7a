package metadata

import (
	"cmp"
	"context"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/timing"
)

// A Clock bounds the store's time. Either bound is zero while it is not known.
type Clock interface {
	Earliest() time.Time
	Latest() time.Time
}

// nameLife is how long after a deletion some node may still take the name for that topic's: it goes by a catalog that it
// cannot confirm for policyLife, and then answers the requests that it has. A door's appends take longest.
const nameLife = policyLife + timing.Patience

// DeleteTopic goes by the later of two clocks, and EmptyTrash by the earlier, so one that is wrong shortens no stay.
func (a *Admin) DeleteTopic(ctx context.Context, id format.TopicID) error {
	return a.change(ctx, catalog.Trash(id, a.latest()), false)
}

func (a *Admin) RestoreTopic(ctx context.Context, id format.TopicID, name string) error {
	seen := a.Catalog.Snapshot()
	refusal := a.awaitRenaming(ctx, id, name)
	return a.unlessMade(ctx, a.create(ctx, name, false, func(placedSlots func(int) int64) catalog.Plan {
		restore := catalog.Restore(id, name, format.NewNonce(), placedSlots)
		return func(s *catalog.Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
			change, err := restore(s, lanes)
			return change, cmp.Or(err, refusal, checkSameStay(seen, s, id, name)) // it has not waited, even if the name has been freed since
		}
	}))
}

// awaitRenaming lets a topic have another name only once no node knows it by the old one. Its lanes will take appends again,
// and such a node would send it those for the topic that has the old name now.
func (a *Admin) awaitRenaming(ctx context.Context, id format.TopicID, name string) error {
	s := a.Catalog.Snapshot()
	if !s.Trashed(id) || s.Kept(id).Name == name {
		return nil
	} else if err := s.AdmitName(name); err != nil {
		return err
	}
	forgottenAt := time.UnixMilli(s.Kept(id).Stay.FromMillis).Add(nameLife)
	sleep.For(ctx, min(forgottenAt.Sub(a.earliest()), nameLife))
	return ctx.Err()
}

// checkSameStay refuses another name to a topic that was deleted after the request came, since no wait covers that deletion.
func checkSameStay(seen, now *catalog.Snapshot, id format.TopicID, name string) error {
	renames := now.Trashed(id) && now.Kept(id).Name != name
	if renames && (!seen.Trashed(id) || seen.Kept(id).Stay != now.Kept(id).Stay) {
		return catalog.ErrNotInTrash
	}
	return nil
}

func (a *Admin) PurgeTopic(ctx context.Context, id format.TopicID) error {
	return a.unlessMade(ctx, a.change(ctx, catalog.Purge(id), false))
}

// unlessMade answers a request that is repeated as the first was answered.
func (a *Admin) unlessMade(ctx context.Context, err error) error {
	if err != nil && catalog.Made(err) {
		a.awaitPlacement(ctx)
		return nil
	}
	return err
}

// Snapshot is the catalog as this node knows it.
func (a *Admin) Snapshot() *catalog.Snapshot { return a.Catalog.Snapshot() }

// ListTrash is [catalog.Snapshot.ListTrash], or else says that the cluster can have none yet.
func (a *Admin) ListTrash(wanted func(name string) bool) ([]format.TrashedTopic, error) {
	s := a.Catalog.Snapshot()
	return s.ListTrash(wanted), s.AllowsTrash()
}

// EmptyTrash purges topics as their stays end, or as a node needs their room. Any node safely could, and it falls to the owner of one shard.
func (a *Admin) EmptyTrash(ctx context.Context) {
	var met map[format.NodeID]time.Time
	for looked := a.latest(); sleep.For(ctx, timing.Poll); {
		view := a.Cluster.View()
		met, looked = meet(view.Nodes, met, looked), a.latest()
		if owner := view.ShardOwner(0); owner == nil || owner.ID != view.Self.ID {
			continue
		}
		s := a.Catalog.Snapshot()
		purges := s.Expire(a.earliest())
		if len(purges) == 0 {
			purges = shedForYielders(s, view.Nodes, met)
		}
		if err := a.Catalog.PurgeEach(ctx, purges); err != nil && ctx.Err() == nil {
			a.Logger.Warn("cannot purge deleted topics", "err", err)
		}
	}
}

// meet returns when each of the nodes came, at the earliest. One that is not known has come since the last look.
func meet(nodes []*format.Statement, known map[format.NodeID]time.Time, lastLook time.Time) map[format.NodeID]time.Time {
	met := make(map[format.NodeID]time.Time, len(nodes))
	for _, node := range nodes {
		met[node.ID] = cmp.Or(known[node.ID], lastLook)
	}
	return met
}

// shedForYielders brings back a node that the catalog has outgrown, once enough topics have been deleted for the rest to fit it.
// It spares those that were in the trash before that node came, or else starting one with too little memory would destroy them.
func shedForYielders(s *catalog.Snapshot, nodes []*format.Statement, met map[format.NodeID]time.Time) []catalog.Plan {
	for _, node := range nodes {
		if node.Condition != format.Yielding || node.RoomBytes == 0 {
			continue
		}
		// With less than this it would not have left for the catalog's sake.
		if share := int(admission.CatalogBeside(node.RoomBytes)); s.Bytes() > cluster.Overfill*share {
			if purges := s.Shed(share-share/100, met[node.ID]); len(purges) > 0 { // the share is rounded
				return purges
			}
		}
	}
	return nil
}

// earliest is zero while the store's time is in doubt.
func (a *Admin) earliest() time.Time {
	if now, earliest := time.Now(), a.Clock.Earliest(); earliest.Before(now) {
		return earliest
	}
	return time.Now()
}

func (a *Admin) latest() time.Time {
	if latest := a.Clock.Latest(); latest.After(time.Now()) {
		return latest
	}
	return time.Now()
}
