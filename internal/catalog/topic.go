package catalog

import (
	"errors"
	"fmt"

	"driftlog/internal/format"
)

// A Topic is a topic as of one catalog slot. It never changes; a later slot makes a new one.
type Topic struct {
	ID   format.TopicID
	UUID [16]byte // what Kafka's protocol calls the topic id
	Name string
	// Lanes is the first lane of each partition.
	Lanes []format.LaneID
	// Overrides are the settings that were given, by their Kafka names.
	Overrides map[string]string
	// Settings are the overrides applied to the defaults.
	Settings Settings
	// EverCompacted says that its offsets may have gaps, whatever its cleanup.policy is now.
	EverCompacted bool
	// Stay is zero unless it is in the trash.
	Stay format.Stay

	// stored are the overrides as the catalog's objects have them.
	stored map[string]string
	// madeIn is the catalog slot that made each partition.
	madeIn []int64
	// makers are the users who made them, as far as that is known.
	makers []format.Maker
}

// Partitions is how many the topic has.
func (t *Topic) Partitions() int32 { return int32(len(t.Lanes)) }

// Label names the topic in a report, and tells one in the trash from others of its name.
func (t *Topic) Label() string {
	if t.Stay == (format.Stay{}) {
		return t.Name
	}
	return fmt.Sprintf("%s (deleted, id %d)", t.Name, t.ID)
}

// Reasons to refuse a change. They are wrapped in a message that is meant for the user.
var (
	ErrTopicExists   = errors.New("topic already exists")
	ErrUnknownTopic  = errors.New("no such topic")
	ErrBadName       = errors.New("illegal topic name")
	ErrBadPartitions = errors.New("illegal number of partitions")
	ErrBadSetting    = errors.New("illegal setting")
)
