package catalog

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/pause"
)

// A client may give up on a request, make the change through another node and go on, while this node sees its connection as open.
// So a request is bound on arrival to the catalog as it was. Once it has waited for longer than any client's patience
// is sure to last, it changes nothing that has been made or changed since. Until then it races with others as an equal.

// ErrOvertaken refuses such a request. It has had no effect.
var ErrOvertaken = errors.New("this was changed by another request while this one waited: try again")

// An intent is what a request saw. It keeps no snapshot alive.
type intent struct {
	arrivedAt time.Time
	slots     int64
	lastID    format.TopicID
}

type intentKey struct{}

// Bind returns the context for the changes of a request that arrived at some moment, and is starting.
func (c *Catalog) Bind(ctx context.Context, arrivedAt time.Time) context.Context {
	s := c.Snapshot()
	return context.WithValue(ctx, intentKey{}, intent{arrivedAt, s.Slots(), s.lastID})
}

// overtaken returns nil or ErrOvertaken.
func (c *Catalog) overtaken(ctx context.Context, change format.CatalogChange) error {
	saw, bound := ctx.Value(intentKey{}).(intent)
	if !bound || time.Since(saw.arrivedAt) <= pause.Long {
		return nil
	}
	madeSince := change.Action != format.CreateTopic && change.Topic > saw.lastID
	if madeSince || c.recent.changedSince(saw.slots, subjectsOf(change)) {
		return ErrOvertaken
	}
	return nil
}

// A subject is the hash of something that one change can set and a later one set again.
type subject uint64

var subjectSeed = maphash.MakeSeed()

func subjectOf[T comparable](name T) subject { return subject(maphash.Comparable(subjectSeed, name)) }

// subjectsOf has none for the rest of a topic's life, which cannot be undone: its id is used once, and its partitions only grow.
func subjectsOf(change format.CatalogChange) (subjects []subject) {
	if deletes(change) || change.Action == format.RestoreTopic || change.Action == format.PurgeTopic {
		subjects = append(subjects, subjectOf(-int64(change.Topic))) // whether it is in the trash
	}
	if change.Action == format.ConfigureTopic || change.Action == format.ConfigureCluster {
		subjects = append(subjects, subjectOf(change.Topic)) // no topic has the cluster's, which is 0
	}
	for _, credential := range slices.Concat(change.Access.Forgotten, change.Access.Stored) {
		subjects = append(subjects, subjectOf(credential.User))
	}
	for _, acl := range slices.Concat(change.Access.Revoked, change.Access.Granted) {
		subjects = append(subjects, subjectOf(acl))
	}
	for _, q := range change.Access.Quotas {
		subjects = append(subjects, subjectOf(q.Entity))
	}
	return subjects
}

// maxRecentSubjects bounds each of two generations, to about 300 kB.
const maxRecentSubjects = 8192

// recentChanges has the catalog's length just after each subject was last changed. Values would not do, since one can be changed and changed back.
type recentChanges struct {
	mu           sync.Mutex
	newer, older map[subject]int64
	// Any subject may have been changed in the first forgotten slots. The older generation goes up to olderUntil.
	forgotten, olderUntil int64
}

// note is called before a snapshot with these slots can be seen.
func (r *recentChanges) note(slots []*format.CatalogSlot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, slot := range slots {
		for _, change := range slot.Changes {
			for _, s := range subjectsOf(change) {
				if r.newer == nil {
					r.newer = map[subject]int64{}
				}
				if r.newer[s] = max(r.newer[s], slot.Slot+1); len(r.newer) == maxRecentSubjects {
					r.forgotten, r.olderUntil = max(r.forgotten, r.olderUntil), 0
					for _, changedBy := range r.newer {
						r.olderUntil = max(r.olderUntil, changedBy)
					}
					r.newer, r.older = nil, r.newer
				}
			}
		}
	}
}

// skip is for a checkpoint, which does not say what its slots changed.
func (r *recentChanges) skip(slots int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgotten = max(r.forgotten, slots)
}

func (r *recentChanges) changedSince(slots int64, subjects []subject) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(subjects, func(s subject) bool { return max(r.forgotten, r.newer[s], r.older[s]) > slots })
}
