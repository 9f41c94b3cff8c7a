// Package reading takes a client's read to whatever can answer it on this node, as package forward takes an append to its owner.
//
// That is the first of these that has the partition:
//
//	its lane       if this node owns it
//	its replica    if this node follows the lane, or has read further in the store than its own puts have told it
//	a trace        if it has no owner: the replicas of the lanes that it has been on, from the one that it began on
//
// Each of those gives recent events from memory. For older ones it names the packs, and package archive reads them.
// An offset that seems out of range, and any answer about the latest, waits for the same source to be confirmed.
// So does an owner's first answer of any kind after a pause, in which it may have been replaced: see outdated.go.
package reading

import (
	"context"
	"sync"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/pause"
	"driftlog/internal/serve/replica"
	"driftlog/internal/timing"
)

// A Router is one node's way to its partitions' events.
type Router struct {
	View func() *routing.View
	// Topic returns nil for one that is not known.
	Topic func(format.TopicID) *catalog.Topic
	// Owned returns the lanes that the node owns. The map is never changed.
	Owned    func() map[format.LaneID]*laneio.Lane
	Lanes    *laneio.Config
	Replicas *replica.Replicas
	Pauses   *pause.Watch
	// Stacks is for the goroutines in which requests wait on several lanes at once.
	Stacks archive.Memory
	// Activity, if set, is told of each call of [Router.Read].
	Activity *fitness.Activity
}

// Owner returns nil unless this node owns the partition's lane.
func (rt *Router) Owner(p format.Partition) *laneio.Lane {
	if place, known := rt.View().Partition(p); known {
		return rt.Owned()[place.Lane]
	}
	return nil
}

// Read serves what is live before what is only in packs. The watch says when another call may give more.
func (rt *Router) Read(ctx context.Context, reads []lane.Read, maxBytes int) lane.Watch {
	rt.Activity.Note()
	watch, changedOrLoaded := rt.Lanes.Tail.Watch(), rt.Lanes.Tail.ChangedOrLoaded.Next()
	rt.readLive(ctx, reads, maxBytes)
	cold := map[format.LaneID][]*lane.Read{}
	for i := range reads {
		if r := &reads[i]; r.Cold() {
			place, _ := rt.View().Partition(r.Partition)
			cold[place.Lane] = append(cold[place.Lane], r)
		}
	}
	if len(cold) == 0 {
		return watch
	}
	shareRoom(reads, cold, maxBytes, rt.Lanes.ReadCold)
	rt.judgeFailures(ctx, cold)
	return lane.Watch{Changed: changedOrLoaded}
}

// A source is what answers for a partition: a lane that this node owns, or else its replica of one.
type source struct {
	lane  format.LaneID
	owned *laneio.Lane
	// traced says that the search for the partition only starts at that replica.
	traced bool
}

const noLane = -1

func (rt *Router) readLive(ctx context.Context, reads []lane.Read, maxBytes int) {
	total, doubted, wokeAt := 0, map[source][]*lane.Read{}, rt.Pauses.WokeAt()
	now := time.Now()
	rt.limitAges(reads, now, wokeAt)
	for view, owned := rt.View(), rt.Owned(); len(reads) > 0; {
		id, count := servedFrom(view, owned, &reads[0]), 1
		for count < len(reads) && servedFrom(view, owned, &reads[count]) == id {
			count++
		}
		l := owned[id]
		byOwner := l != nil && !rt.Replicas.Ahead(id)
		if byOwner {
			total += l.ReadUnconfirmed(reads[:count], maxBytes-total, total == 0)
		} else if id != noLane {
			total += rt.Replicas.Read(id, reads[:count], maxBytes-total, total == 0)
		}
		for i := range count {
			r, from := &reads[i], source{lane: id, owned: l}
			if id == noLane || r.Err == lane.ErrNotOwner || l != nil && mayBeOvertaken(view, id, r) {
				r.Reset()
				r.Err = lane.ErrNotOwner
				if first, exists := rt.firstLane(r.Partition); exists {
					from = source{lane: rt.Replicas.ReadUnowned(r, first, maxBytes-total, total == 0), traced: true}
					total += r.Bytes
				}
			}
			if r.Err == lane.ErrOutOfRange || from.owned != nil && (byOwner || nothingMore(r)) && needsConfirming(l, r, now, wokeAt) {
				doubted[from] = append(doubted[from], r)
			} else {
				r.ByOwner = byOwner && !from.traced
			}
		}
		reads = reads[count:]
	}
	if len(doubted) > 0 && rt.View().Fitness.Silent && total > bytesOf(doubted) { // events that are sure to be right do not wait for a silent store
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timing.Brief)
		defer cancel()
	}
	rt.confirm(ctx, doubted)
}

func bytesOf(shares map[source][]*lane.Read) (bytes int) {
	for _, reads := range shares {
		for _, r := range reads {
			bytes += r.Bytes
		}
	}
	return bytes
}

func (rt *Router) confirm(ctx context.Context, doubted map[source][]*lane.Read) {
	sideBySide(ctx, rt.Stacks, doubted, func(from source, reads []*lane.Read) {
		switch {
		case from.owned != nil:
			rt.confirmOwned(ctx, from.owned, reads)
		case from.traced:
			rt.Replicas.Traced(ctx, from.lane).JudgeRanges(reads)
		default:
			if reads = rt.Replicas.Overtake(ctx, from.lane, reads); len(reads) > 0 {
				rt.Replicas.Confirmed(ctx, from.lane).JudgeRanges(reads)
			}
		}
	})
}

// mayBeOvertaken reports whether an owner has found nothing more, while it is too unwell to name itself to clients, or the store is silent.
// Other nodes read its lane from the store then, and may have shown a put of whose fate it knows nothing.
func mayBeOvertaken(view *routing.View, id format.LaneID, r *lane.Read) bool {
	well := view.Self.Condition == format.Ready || view.Self.Condition == format.Leaving
	return nothingMore(r) && (view.Fitness.Silent || !well && view.Lane(id).Owner == nil)
}

func nothingMore(r *lane.Read) bool { return r.Err == nil && r.Offset >= r.Limit() }

// servedFrom is the lane of a read that this node takes, as its owner or from a replica, or else noLane.
func servedFrom(view *routing.View, owned map[format.LaneID]*laneio.Lane, r *lane.Read) format.LaneID {
	if place, known := view.Partition(r.Partition); known && (owned[place.Lane] != nil || replica.Admits(view, place, r.LeaderEpoch)) {
		return place.Lane
	}
	return noLane
}

// firstLane is the one on which the catalog put a partition.
func (rt *Router) firstLane(p format.Partition) (_ format.LaneID, exists bool) {
	if topic := rt.Topic(p.Topic); topic != nil && p.Index < topic.Partitions() {
		return topic.Lanes[p.Index], true
	}
	return noLane, false
}

// stackBytes is what a goroutine takes while it waits for a lane's confirmation, with its timer.
const stackBytes = 8 << 10

// sideBySide waits for the memory of its goroutines, which a request is not charged for: it cannot know how many lanes it touches.
// If ctx ends first, the shares get their errors in turn.
func sideBySide[K comparable, R any](ctx context.Context, stacks archive.Memory, shares map[K][]*R, answer func(K, []*R)) {
	bytes := int64(len(shares)) * stackBytes
	if len(shares) <= 1 || stacks.Take(ctx, bytes) != nil {
		for key, share := range shares {
			answer(key, share)
		}
		return
	}
	defer stacks.Give(bytes)
	var all sync.WaitGroup
	for key, share := range shares {
		all.Go(func() { answer(key, share) })
	}
	all.Wait()
}

// Finder finds a lane's partitions without waiting. It may be late, but is not from before a pause.
func (rt *Router) Finder(id format.LaneID) lane.Finder {
	if l := rt.Owned()[id]; l != nil && l.OwnedSince(rt.Pauses.WokeAt()) {
		return l.Sight
	}
	return func(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
		return rt.Replicas.Sight(id, p, leaderEpoch)
	}
}
