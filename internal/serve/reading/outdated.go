package reading

import (
	"cmp"
	"context"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/pause"
	"driftlog/internal/serve/replica"
)

// A committed event never changes, but it can be deleted: by DeleteRecords, by retention, with its topic, or by a tombstone.
// A node that has been paused or cut off may not have heard. So events are served only from a log that is known to have been
// current since the node last woke and, if the topic is compacted, more recently than a tombstone could have been cleaned.
// While the store is silent that proof may be only a few seconds old, if others could have taken the lane without a word.
// A log that is in use has that proof anyway, from its commits or its feed.

// limitAges sets each read's [lane.Read.MaxAge].
func (rt *Router) limitAges(reads []lane.Read, now, wokeAt time.Time) {
	limit := lane.Never
	if !wokeAt.IsZero() {
		limit = max(now.Sub(wokeAt), time.Nanosecond)
	}
	// Silent comes later the slower the store has been, and a successor need not wait as long. Refusing comes at a fixed time.
	if view := rt.View(); (view.Fitness.Silent || view.Fitness.Refusing) && !replica.HearsOfTakeovers(view) {
		limit = min(limit, replica.DeletionAge)
	}
	for i := range reads {
		if r := &reads[i]; i > 0 && r.Partition.Topic == reads[i-1].Partition.Topic {
			r.MaxAge = reads[i-1].MaxAge
		} else {
			r.MaxAge = min(limit, rt.safeFromCleaning(r.Partition.Topic))
		}
	}
}

// safeFromCleaning is how long a topic's tombstone waits, at least, before its delete.retention.ms begins.
func (rt *Router) safeFromCleaning(id format.TopicID) time.Duration {
	if topic := rt.Topic(id); topic != nil && topic.Settings.Cleaning.On {
		return max(topic.Settings.Cleaning.Safe(), pause.Long)
	}
	return lane.Never
}

// needsConfirming reports whether an owner must make sure that it still is one before it gives a read's outcome.
func needsConfirming(l *laneio.Lane, r *lane.Read, now, wokeAt time.Time) bool {
	if nothingMore(r) {
		return !l.ConfirmedSince(wokeAt)
	}
	return r.HasMaxAge() && !l.OwnedSince(now.Add(-r.MaxAge))
}

// confirmOwned judges an owner's reads again, after one confirmation for all. One that has events keeps them, and the
// offsets that go with them, unless the lane has turned out to be further on than its owner knew.
func (rt *Router) confirmOwned(ctx context.Context, l *laneio.Lane, reads []*lane.Read) {
	find := lane.Confirmed(ctx, rt.Replicas.Backed(l))
	for i, r := range reads {
		if r.Err == lane.ErrOutOfRange || nothingMore(r) {
			find.JudgeRanges(reads[i : i+1])
		} else if _, err := find(r.Partition, r.LeaderEpoch); err != nil || rt.Replicas.Ahead(l.ID) {
			r.Withhold(cmp.Or(err, lane.ErrNotOwner))
		}
	}
}
