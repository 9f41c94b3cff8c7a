package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"driftlog/internal/format"
)

// These bound all topics together, which every node keeps in memory. With the bounds on users and
// ACLs, they keep the catalog's checkpoint within one object.
const (
	MaxPartitions     = 100_000
	maxOverridesBytes = 64 << 20
)

// sharedSlotBytes bounds a slot of several changes, since every node has to read it whole.
const sharedSlotBytes = 1 << 20

// ErrNameInUse means that a topic that may have had that name was deleted, and some lane may not know yet.
// That lane's owner would put events that are meant for the new topic into the old one.
// [Catalog.LookBack] tells for certain.
var ErrNameInUse = errors.New("a deleted topic that may have had that name is still being dropped")

// A Layout is what the catalog needs to know of the cluster.
type Layout struct {
	// Lanes is how many there should be at least.
	Lanes int
	// Takers are those that get new partitions. With none, the first does.
	Takers []format.LaneID
}

// A Plan makes a change for the catalog as it stands, or refuses. It is called again if another
// node takes the slot first.
type Plan func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error)

var legalName = regexp.MustCompile(`^[a-zA-Z0-9._-]{1,249}$`)

// IsLegalName reports whether a topic could have this name.
func IsLegalName(name string) bool { return legalName.MatchString(name) && name != "." && name != ".." }

// DefaultPartitions stands for the number in the cluster's settings.
const DefaultPartitions = -1

// Create plans a new topic. placedSlots says how much of the catalog each of the first so many
// lanes has committed. Only the plan can ask, because the caller's catalog may lack some lanes.
func Create(name string, uuid [16]byte, partitions int32, overrides map[string]string, placedSlots func(lanes int) int64) Plan {
	return func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		change := format.CatalogChange{Action: format.CreateTopic, Topic: s.lastID + 1, UUID: uuid, Name: name, Overrides: overrides}
		err := s.AdmitName(name)
		if err != nil {
			return change, err
		} else if s.lastID >= format.AuditTopicID-1 {
			return change, fmt.Errorf("%w: the cluster has used every topic id", format.ErrTooLarge)
		}
		if change.Overrides, err = s.admitOverrides(&Topic{}, overrides); err != nil {
			return change, err
		}
		total := partitions
		if total == DefaultPartitions {
			total = s.ClusterSettings().Partitions
		}
		if err := s.spread(&change, total, lanes); err != nil {
			return change, err
		}
		return change, s.nameSettled(name, placedSlots)
	}
}

// AdmitName refuses a name that is illegal, or taken.
func (s *Snapshot) AdmitName(name string) error {
	switch {
	case !IsLegalName(name):
		return fmt.Errorf("%w: use 1 to 249 letters, digits, '.', '_' and '-'", ErrBadName)
	case s.byName[name] != nil, name == format.AuditTopic:
		return fmt.Errorf("%w: %q", ErrTopicExists, name)
	}
	return nil
}

func (s *Snapshot) nameSettled(name string, placedSlots func(lanes int) int64) error {
	if deletedBy := s.deletedBy[format.NameClass(name)]; deletedBy > 0 && deletedBy > placedSlots(s.Lanes()) {
		return ErrNameInUse
	}
	return nil
}

// Grow plans more partitions for a topic, up to a total.
func Grow(id format.TopicID, partitions int32) Plan {
	return changeOf(id, format.GrowTopic, func(s *Snapshot, t *Topic, change *format.CatalogChange, lanes []format.LaneID) error {
		change.FirstIndex = t.Partitions()
		return s.spread(change, partitions, lanes)
	})
}

// Configure plans new settings for a topic, by editing a copy of its overrides.
func Configure(id format.TopicID, edit func(overrides map[string]string)) Plan {
	return changeOf(id, format.ConfigureTopic, func(s *Snapshot, t *Topic, change *format.CatalogChange, _ []format.LaneID) error {
		given := cloneMap(t.Overrides)
		edit(given)
		stored, err := s.admitOverrides(t, given)
		change.Overrides = stored
		return err
	})
}

// admitOverrides returns what to store if a topic is given these in place of its own, or says why it may not have them.
func (s *Snapshot) admitOverrides(t *Topic, given map[string]string) (stored map[string]string, err error) {
	overrides, settings, err := ReadSettings(t.Overrides, given)
	if err == nil {
		err = s.admitProtection(t.Settings, settings)
	}
	if err != nil {
		return nil, err
	}
	stored = toStored(overrides)
	if growth := bytesOf(stored) - bytesOf(t.stored); growth > 0 && s.overridesBytes+growth > maxOverridesBytes {
		return nil, fmt.Errorf("%w: the settings of all topics together may have %d bytes", ErrBadSetting, maxOverridesBytes)
	}
	return stored, nil
}

func bytesOf(overrides map[string]string) (bytes int) {
	for name, value := range overrides {
		bytes += len(name) + len(value)
	}
	return bytes
}

// Delete plans the end of a topic, with no stay in the trash.
func Delete(id format.TopicID) Plan {
	return changeOf(id, format.DeleteTopic, func(s *Snapshot, t *Topic, change *format.CatalogChange, _ []format.LaneID) error {
		change.Name, change.EarlierDeletedBy = t.Name, s.deletedBy[format.NameClass(t.Name)]
		if t.Settings.Protected {
			return ErrProtected
		}
		return nil
	})
}

func changeOf(id format.TopicID, action format.CatalogAction, fill func(*Snapshot, *Topic, *format.CatalogChange, []format.LaneID) error) Plan {
	return func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		change := format.CatalogChange{Action: action, Topic: id}
		if s.byID[id] == nil {
			return change, ErrUnknownTopic
		}
		err := fill(s, s.byID[id], &change, lanes)
		return change, err
	}
}

// spread deals a topic's new partitions, up to a total, over the lanes.
func (s *Snapshot) spread(change *format.CatalogChange, total int32, lanes []format.LaneID) error {
	added := int(total) - int(change.FirstIndex)
	switch {
	case added <= 0:
		return fmt.Errorf("%w: %d is not more than %d", ErrBadPartitions, total, change.FirstIndex)
	case s.partitions+added > MaxPartitions:
		return fmt.Errorf("%w: all topics together may have %d", ErrBadPartitions, MaxPartitions)
	}
	change.Lanes = deal(added, s.placed, lanes)
	return nil
}

func deal(count, first int, lanes []format.LaneID) []format.LaneID {
	dealt := make([]format.LaneID, count)
	for i := range dealt {
		dealt[i] = lanes[(first+i)%len(lanes)]
	}
	return dealt
}

// propose makes the next slot from the plans that are accepted, and says why each other is not.
// It stops before the first that must wait for another slot. It opens lanes until there are as many as the layout asks for.
func (s *Snapshot) propose(plans []Plan, layout Layout, nonce format.Nonce, slotBytes, memoryBytes int) (*format.CatalogSlot, []error) {
	slot := &format.CatalogSlot{Slot: s.Slots(), Nonce: nonce, Lanes: int32(min(max(s.Lanes(), layout.Lanes, 1), format.MaxLanes))}
	lanes := slices.DeleteFunc(slices.Clone(layout.Takers), func(lane format.LaneID) bool { return int32(lane) >= slot.Lanes })
	if len(lanes) == 0 {
		lanes = []format.LaneID{0}
	}
	if slot.Slot == 0 {
		slot.Shards = deal(format.Shards, 0, lanes)
	}
	scratch, refusals := s.clone(), make([]error, len(plans))
	if scratch.room = memoryBytes; s.Slots() == 0 {
		slot.Changes, scratch.version = []format.CatalogChange{{Action: format.RaiseVersion, Version: format.Newest}}, format.Newest
	}
	emptyRoom := slotBytes - len(slot.Encode())
	room := emptyRoom
	for i, plan := range plans {
		if plan == nil {
			continue
		}
		change, err := plan(scratch, lanes)
		if err == nil {
			err = scratch.admit(change)
		}
		bytes := change.Bytes()
		if refusals[i] = cmp.Or(err, format.Within("the change", bytes, emptyRoom)); refusals[i] != nil {
			continue
		}
		if room -= bytes; room < 0 || len(slot.Changes) > 0 && emptyRoom-room > sharedSlotBytes && i > 0 {
			return slot, refusals[:i]
		}
		if err := scratch.applyChange(change); err != nil {
			panic(fmt.Sprintf("catalog: a planned change does not fold: %v", err))
		}
		slot.Changes = append(slot.Changes, change)
	}
	return slot, refusals
}
