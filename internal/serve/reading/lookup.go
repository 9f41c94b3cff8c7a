package reading

import (
	"context"
	"slices"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/serve/replica"
)

const (
	// moveTime is several times what a partition takes from its release to its adoption, on a store that is well.
	moveTime = 2 * time.Second
	// releaseNews allows for a release to reach the view after it has reached the lane's log.
	releaseNews = 50 * time.Millisecond
)

// Lookup waits for a partition that is between two lanes or two owners. That happens with no fault and no operator, and librdkafka
// hands a refusal to its application, which may end on it. See journal/bugs/lookup-refused-in-a-move.md.
func (rt *Router) Lookup(ctx context.Context, lookups []lane.Lookup) {
	open := make([]*lane.Lookup, len(lookups))
	for i := range lookups {
		open[i] = &lookups[i]
	}
	for began := time.Now(); len(open) > 0; {
		before, owned := rt.View(), rt.Owned()
		rt.lookUpOnce(ctx, before, owned, open)
		// Every client asks again where an epoch ended, and its fetches would wait behind that question.
		open = slices.DeleteFunc(open, func(q *lane.Lookup) bool { return q.Err != lane.ErrNotOwner || q.Question == lane.EndOfEpoch })
		if len(open) == 0 || time.Since(began) > moveTime {
			return
		}
		select {
		case <-time.After(releaseNews):
		case <-ctx.Done():
			return
		}
		after := rt.View()
		open = slices.DeleteFunc(open, func(q *lane.Lookup) bool { return !moving(q, before, after) && !handingOver(q, before, owned) })
	}
}

// moving reports whether a partition was on its way in either view, or between them. A move that was overdue is not waited for: the store has been asked.
func moving(q *lane.Lookup, before, after *routing.View) bool {
	was, _ := before.Places.Of(q.Partition)
	is, _ := after.Places.Of(q.Partition)
	return (was.Released || is.Released || was.Lane != is.Lane) && !(was.Released && before.Lane(was.Lane).Overdue)
}

// handingOver reports whether it was this node's own lane that refused, though the view still had it serving.
func handingOver(q *lane.Lookup, view *routing.View, owned map[format.LaneID]*laneio.Lane) bool {
	place, known := view.Partition(q.Partition)
	return known && owned[place.Lane] != nil && view.Lane(place.Lane).Reader == nil && replica.Follows(view)
}

// lookUpOnce goes to the store for a partition that has no owner, even if its lane is this node's, which can confirm nothing if its puts hang.
func (rt *Router) lookUpOnce(ctx context.Context, view *routing.View, owned map[format.LaneID]*laneio.Lane, lookups []*lane.Lookup) {
	shares := map[source][]*lane.Lookup{}
	for _, q := range lookups {
		place, known := view.Partition(q.Partition)
		if known && rt.Finder(place.Lane).LookBack(q) {
			continue
		}
		from := source{lane: place.Lane, owned: owned[place.Lane]}
		if first, exists := rt.firstLane(q.Partition); exists {
			if id, unowned := view.Unowned(q.Partition, first); unowned {
				from = source{lane: id, traced: true}
			}
		}
		if from.traced || known && (from.owned != nil || replica.Follows(view)) {
			shares[from] = append(shares[from], q)
		} else {
			q.Err = lane.ErrNotOwner
		}
	}
	sideBySide(ctx, rt.Stacks, shares, func(from source, share []*lane.Lookup) {
		switch {
		case from.owned != nil:
			lane.LookUp(ctx, rt.Replicas.Backed(from.owned), rt.Lanes.Stored(), share)
		case from.traced:
			rt.Replicas.Traced(ctx, from.lane).LookUp(ctx, rt.Lanes.Stored(), share)
			for _, q := range share {
				if q.Err != nil {
					q.Err = lane.ErrNotOwner // only an owner can say that an object is damaged, and not collected
				}
			}
		default:
			rt.Replicas.Confirmed(ctx, from.lane).LookUp(ctx, rt.Lanes.Stored(), share)
		}
	})
}
