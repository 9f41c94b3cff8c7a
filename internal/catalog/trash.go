package catalog

import (
	"cmp"
	"encoding/base64"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
)

// A deleted topic stays in the trash until it is purged, and can be restored until then. It has no name there, so no client
// finds it. Lanes keep its partitions and groups its commits, and they drop those only once it is [Snapshot.Deleted].
// The chain puts a restoration and a purge in order, so whatever is restored is whole. See journal/undelete.md.

var (
	ErrNotInTrash = errors.New("no such topic is in the trash")
	ErrProtected  = errors.New("the topic has " + Protection + "=true")
)

// Why a topic is purged, as the audit log has it.
const purgedOnRequest, purgedOnExpiry, purgedForRoom = "asked", "expired", "room"

// Trashed reports whether a topic is in the trash. Unlike [Snapshot.Deleted], that may become false again.
func (s *Snapshot) Trashed(id format.TopicID) bool { return s.trash[id] != nil }

// Trash is in the order in which the topics' stays end.
func (s *Snapshot) Trash() []*Topic {
	return slices.SortedFunc(maps.Values(s.trash), func(a, b *Topic) int {
		return cmp.Or(cmp.Compare(a.Stay.UntilMillis, b.Stay.UntilMillis), cmp.Compare(a.ID, b.ID))
	})
}

// EachTrashed is in no order.
func (s *Snapshot) EachTrashed() iter.Seq[*Topic] { return maps.Values(s.trash) }

// Kept is [Snapshot.TopicByID] for whoever looks after events: it finds a topic in the trash too.
func (s *Snapshot) Kept(id format.TopicID) *Topic { return cmp.Or(s.byID[id], s.trash[id]) }

// AllKept is [Snapshot.Topics], and then the trash.
func (s *Snapshot) AllKept() []*Topic { return append(s.Topics(), s.Trash()...) }

// ListTrash describes the topics whose names are wanted, with the latest deletion first.
func (s *Snapshot) ListTrash(wanted func(name string) bool) []format.TrashedTopic {
	listed := []format.TrashedTopic{}
	for _, t := range s.trash {
		if wanted(t.Name) {
			listed = append(listed, format.TrashedTopic{
				Name: t.Name, ID: t.ID, UUID: base64.RawURLEncoding.EncodeToString(t.UUID[:]), Partitions: t.Partitions(),
				DeletedAt: time.UnixMilli(t.Stay.FromMillis).UTC(), KeptUntil: time.UnixMilli(t.Stay.UntilMillis).UTC(),
			})
		}
	}
	slices.SortFunc(listed, func(a, b format.TrashedTopic) int {
		return cmp.Or(b.DeletedAt.Compare(a.DeletedAt), cmp.Compare(b.ID, a.ID))
	})
	return listed
}

// Trash plans a client's deletion of a topic, at the latest that the store's time may be. It is [Delete] in a cluster that keeps no trash.
func Trash(id format.TopicID, now time.Time) Plan {
	return func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		change, err := Delete(id)(s, lanes)
		if millis := s.ClusterSettings().TrashMillis; millis > 0 {
			change.Action, change.Stay = format.TrashTopic, format.Stay{FromMillis: now.UnixMilli(), UntilMillis: now.UnixMilli() + millis}
		}
		return change, err
	}
}

// Restore plans a topic's return from the trash. Under its old name it keeps its UUID, so that clients can carry on.
// Under another it takes the one given, since no client expects a UUID to change its name. placedSlots is as for [Create].
func Restore(id format.TopicID, name string, uuid [16]byte, placedSlots func(lanes int) int64) Plan {
	return func(s *Snapshot, _ []format.LaneID) (format.CatalogChange, error) {
		change, t := format.CatalogChange{Action: format.RestoreTopic, Topic: id, Name: name, UUID: uuid}, s.trash[id]
		if restored := s.byID[id]; restored != nil && restored.Name == name {
			return change, errNoChange // as by a request whose answer was lost
		} else if t == nil {
			return change, ErrNotInTrash
		} else if t.Name == name {
			change.UUID = t.UUID
		}
		return change, cmp.Or(s.AdmitName(name), s.nameSettled(name, placedSlots))
	}
}

// Purge plans the end of a topic that is in the trash.
func Purge(id format.TopicID) Plan {
	return purge(id, purgedOnRequest, func(*Topic) bool { return true })
}

// Expire plans a purge for each topic whose stay is over, at the earliest that the store's time may be.
func (s *Snapshot) Expire(now time.Time) (plans []Plan) {
	over := func(t *Topic) bool { return t.Stay.UntilMillis <= now.UnixMilli() }
	var due []format.TopicID
	for id, t := range s.trash {
		if over(t) {
			due = append(due, id)
		}
	}
	slices.Sort(due)
	for _, id := range due {
		plans = append(plans, purge(id, purgedOnExpiry, over))
	}
	return plans
}

// purge asks whether the topic is still due, since it may have been restored and deleted again.
func purge(id format.TopicID, cause string, due func(*Topic) bool) Plan {
	return func(s *Snapshot, _ []format.LaneID) (format.CatalogChange, error) {
		change := format.CatalogChange{Action: format.PurgeTopic, Topic: id, Cause: cause}
		if s.Deleted(id) {
			return change, errNoChange
		} else if t := s.trash[id]; t == nil || !due(t) {
			return change, ErrNotInTrash
		}
		return change, nil
	}
}

// Made reports whether a change has been made, by this request or by an earlier one.
func Made(outcome error) bool { return outcome == nil || errors.Is(outcome, errNoChange) }

// Trashing takes the changes that make a topic from nothing, and returns those that leave it in the trash, unless the stay is zero.
// It never has its name on the way, since another topic may.
func Trashing(changes []format.CatalogChange, stay format.Stay) []format.CatalogChange {
	if stay == (format.Stay{}) {
		return changes
	}
	create := &changes[0]
	trash := format.CatalogChange{Action: format.TrashTopic, Topic: create.Topic, Name: create.Name, Stay: stay}
	create.Name = nameless
	return append(changes, trash)
}

// nameless is no legal name.
const nameless = "#"

// leaveTrash folds a restoration or a purge.
func (s *Snapshot) leaveTrash(c format.CatalogChange) error {
	old := s.trash[c.Topic]
	if old == nil || c.Action == format.RestoreTopic && s.byName[c.Name] != nil {
		return format.Damaged("makes an impossible change to topic %d", c.Topic)
	}
	delete(s.trash, old.ID)
	s.count(old, -1)
	if c.Action == format.RestoreTopic {
		t := *old
		t.Name, t.UUID, t.Stay = c.Name, c.UUID, format.Stay{}
		s.show(&t)
	}
	return nil
}
