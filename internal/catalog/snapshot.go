// Package catalog keeps the topics, their settings, the first lane of each partition and shard,
// the users and ACLs, the cluster's settings, and the write version.
//
// The catalog is one chain of slots that any node extends by put-if-absent. Slots are never
// deleted, and what a node knows is always a prefix of the truth. An empty slot is the end, unless the store
// has lost it: slots.go keeps a copy of each, and end.go says what else is asked.
// Checkpoints spare a new node most of the reading, and nothing else depends on them.
//
// A deleted topic stays on its lanes, in the trash, where it has no name and takes only transactions' markers. Lanes drop it
// when the catalog purges it. A restoration is a slot of the same chain, so it either comes first and finds everything, or is
// refused (journal/undelete.md). No list of purged topics is kept: ids only rise, so a lane asks about each topic that it has
// (journal/catalog.md).
package catalog

import (
	"maps"
	"slices"
	"strings"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

// A Snapshot is the fold of the catalog's first slots. It never changes, and its size depends on
// what exists, not on what has been purged. The zero value is the empty catalog.
type Snapshot struct {
	slots int64
	lanes int32
	// version is 0 until the first raise.
	version format.Version
	// shards is the first lane of each.
	shards []format.LaneID
	byID   map[format.TopicID]*Topic
	byName map[string]*Topic
	byUUID map[[16]byte]*Topic
	// trash has the topics that are deleted, and in none of those maps. See trash.go.
	trash map[format.TopicID]*Topic
	// deletedBy has, for each class of names, the length of the catalog just after a topic of that
	// class was last deleted. See names.go.
	deletedBy [format.NameClasses]int64
	lastID    format.TopicID
	// placed counts the partitions ever made, so that each topic starts on the lane after the last.
	placed int
	// partitions counts those that exist or are in the trash, and overridesBytes their topics' settings.
	partitions, overridesBytes int
	// topicsBytes is their part of [Snapshot.Bytes]. room bounds that, and is set only in the copy that plans are made on.
	topicsBytes, room int
	policy            *auth.Policy
	// overrides are the cluster's settings. They are nil if there are none.
	overrides map[string]string
	// settings are what the overrides come to, if there are any.
	settings ClusterSettings
	// made is by user. See makers.go.
	made map[string]made
}

// Slots is the catalog's length.
func (s *Snapshot) Slots() int64 { return s.slots }

// Partitions is how many there are, with those in the trash.
func (s *Snapshot) Partitions() int { return s.partitions }

// Lanes is how many lanes there are.
func (s *Snapshot) Lanes() int { return int(s.lanes) }

// These return nil if there is no such topic.

func (s *Snapshot) TopicByID(id format.TopicID) *Topic { return s.byID[id] }
func (s *Snapshot) TopicByName(name string) *Topic     { return s.byName[name] }
func (s *Snapshot) TopicByUUID(uuid [16]byte) *Topic   { return s.byUUID[uuid] }

// Deleted reports whether a topic is known to be gone for good, rather than in the trash or not known yet.
func (s *Snapshot) Deleted(id format.TopicID) bool { return id <= s.lastID && s.Kept(id) == nil }

// Topics is in the order of their names.
func (s *Snapshot) Topics() []*Topic {
	return slices.SortedFunc(maps.Values(s.byID), func(a, b *Topic) int { return strings.Compare(a.Name, b.Name) })
}

// Placement is what the slots from a given one on have put on a lane, less what is deleted. It
// drops nothing: only the lane knows which of the [Snapshot.Deleted] topics it has.
func (s *Snapshot) Placement(lane format.LaneID, from int64) format.Placement {
	p := format.Placement{CatalogSlots: s.slots, Version: s.version, Trash: slices.Sorted(maps.Keys(s.trash))}
	for shard, first := range s.shards {
		if first == lane && from == 0 {
			p.Shards = append(p.Shards, format.Shard(shard))
		}
	}
	for _, topics := range []map[format.TopicID]*Topic{s.byID, s.trash} {
		for _, t := range topics {
			for i := t.Partitions() - 1; i >= 0 && t.madeIn[i] >= from; i-- {
				if t.Lanes[i] == lane {
					p.Add(format.Partition{Topic: t.ID, Index: i}, s.firstLeaderEpoch(t.Name))
				}
			}
		}
	}
	slices.SortFunc(p.Partitions, format.Partition.Compare)
	return p
}

// With returns the snapshot after more slots.
func (s *Snapshot) With(slots ...*format.CatalogSlot) (*Snapshot, error) {
	next := s.clone()
	for _, slot := range slots {
		if err := next.applySlot(slot); err != nil {
			return nil, format.InObject(format.CatalogKey(next.Slots()), err)
		}
	}
	return next, nil
}

func (s *Snapshot) clone() *Snapshot {
	next := *s
	next.byID, next.byName, next.byUUID = cloneMap(s.byID), cloneMap(s.byName), cloneMap(s.byUUID)
	next.made = cloneMap(s.made)
	next.trash = cloneMap(s.trash)
	return &next
}

// cloneMap is maps.Clone, but never nil.
func cloneMap[K comparable, V any](m map[K]V) map[K]V {
	clone := make(map[K]V, len(m))
	maps.Copy(clone, m)
	return clone
}

func (s *Snapshot) applySlot(slot *format.CatalogSlot) error {
	wantShards := 0
	if s.slots == 0 {
		wantShards, s.shards = format.Shards, slot.Shards
	}
	onNoLane := func(lane format.LaneID) bool { return int32(lane) >= slot.Lanes }
	if slot.Slot != s.Slots() || int(slot.Lanes) < s.Lanes() || len(slot.Shards) != wantShards || slices.ContainsFunc(slot.Shards, onNoLane) {
		return format.Damaged("does not follow the slots before it")
	}
	for _, change := range slot.Changes {
		if slices.ContainsFunc(change.Lanes, onNoLane) {
			return format.Damaged("places topic %d on a lane that does not exist", change.Topic)
		}
		if err := s.applyChange(change); err != nil {
			return err
		}
	}
	s.slots, s.lanes = s.slots+1, slot.Lanes
	return nil
}

func (s *Snapshot) applyChange(c format.CatalogChange) (err error) {
	switch c.Action {
	case format.RaiseVersion:
		if was := max(s.version, format.Oldest); c.Version <= was {
			return format.Damaged("raises the write version from %d to %d", was, c.Version)
		}
		s.version = c.Version
	case format.ConfigureCluster:
		return s.configureCluster(c.Overrides)
	case format.DeleteTopic, format.TrashTopic:
		return s.deleteTopic(c)
	case format.RestoreTopic, format.PurgeTopic:
		return s.leaveTrash(c)
	case format.ChangeAccess:
	default:
		return s.changeTopic(c)
	}
	if s.policy, err = s.Policy().With(c.Access); err != nil {
		return format.Damaged("%v", err)
	}
	return nil
}

func (s *Snapshot) changeTopic(c format.CatalogChange) error {
	var t Topic
	switch old := s.byID[c.Topic]; {
	case c.Action == format.CreateTopic && c.Topic > s.lastID && s.byName[c.Name] == nil:
		t = Topic{ID: c.Topic, UUID: c.UUID, Name: c.Name}
		s.lastID = c.Topic
	case c.Action != format.CreateTopic && old != nil:
		t = *old
		s.hide(old)
	default:
		return format.Damaged("makes an impossible change to topic %d", c.Topic)
	}
	if len(c.Lanes) > 0 && c.FirstIndex != t.Partitions() {
		return format.Damaged("adds partition %d to topic %d, which has %d", c.FirstIndex, c.Topic, t.Partitions())
	}
	t.Lanes = append(slices.Clip(t.Lanes), c.Lanes...)
	t.madeIn = slices.Concat(t.madeIn, slices.Repeat([]int64{s.slots}, len(c.Lanes)))
	t.makers = withMaker(t.makers, c)
	s.placed += len(c.Lanes)

	if c.Action != format.GrowTopic {
		overrides := fromStored(c.Overrides)
		settings, err := ParseSettings(overrides)
		if err != nil {
			return format.Damaged("%v", err)
		}
		t.stored, t.Overrides, t.Settings, t.EverCompacted = c.Overrides, overrides, settings, t.EverCompacted || settings.Cleaning.On
	}
	s.show(&t)
	return nil
}

func (s *Snapshot) deleteTopic(c format.CatalogChange) error {
	old := s.byID[c.Topic]
	switch {
	case old == nil:
		return format.Damaged("makes an impossible change to topic %d", c.Topic)
	case old.Name == nameless:
	case c.Name != "" && (c.Name != old.Name || c.EarlierDeletedBy != s.deletedBy[format.NameClass(old.Name)]):
		return format.Damaged("is wrong about the name of topic %d, or the deletion before it", c.Topic)
	default:
		s.deletedBy[format.NameClass(old.Name)] = s.slots + 1
	}
	if s.hide(old); c.Action == format.TrashTopic {
		t := *old
		t.Name, t.Stay = c.Name, c.Stay
		s.trash[t.ID] = &t
		s.count(&t, 1)
	}
	return nil
}

// show lets clients find a topic, and hide undoes that.
func (s *Snapshot) show(t *Topic) {
	s.byID[t.ID], s.byName[t.Name], s.byUUID[t.UUID] = t, t, t
	s.count(t, 1)
	s.countMade(t, 1)
}

func (s *Snapshot) hide(t *Topic) {
	delete(s.byID, t.ID)
	delete(s.byName, t.Name)
	delete(s.byUUID, t.UUID)
	s.count(t, -1)
	s.countMade(t, -1)
}

// count adds a topic to what all topics together have, or with a sign of -1 takes it away.
func (s *Snapshot) count(t *Topic, sign int) {
	s.partitions += sign * len(t.Lanes)
	s.overridesBytes += sign * bytesOf(t.stored)
	s.topicsBytes += sign * t.bytes()
}

// Retention is unlimited for a topic that is not known, which may only be too new. It goes on in the trash.
func (s *Snapshot) Retention(id format.TopicID) archive.Retention {
	topic := s.Kept(id)
	if topic == nil {
		return archive.Retention{Millis: Unlimited, Bytes: Unlimited}
	}
	return topic.Settings.Retention()
}
