package catalog

import (
	"context"
	"slices"
	"sync"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

// auditTopic is how clients see the audit log. It is in no snapshot and on no lane, and hides any topic that an earlier build made under its name.
var auditTopic = func() *Topic {
	overrides := map[string]string{"retention.ms": "-1"}
	settings, _ := ParseSettings(overrides) // which are legal
	return &Topic{
		ID: format.AuditTopicID, UUID: [16]byte([]byte("driftlog's audit")), Name: format.AuditTopic,
		Lanes: make([]format.LaneID, 1), Overrides: overrides, Settings: settings,
	}
}()

// Topics finds topics in a catalog's newest snapshot. It also finds the audit log's, which it does not list.
type Topics struct {
	Catalog *Catalog

	// sorted are the topics of one snapshot, so that a crowd which lists them shares one array.
	mu     sync.Mutex
	of     *Snapshot
	sorted []*Topic
}

func (t *Topics) TopicByName(name string) *Topic {
	if name == format.AuditTopic {
		return auditTopic
	}
	return t.Catalog.Snapshot().TopicByName(name)
}

func (t *Topics) TopicByUUID(id [16]byte) *Topic {
	if id == auditTopic.UUID {
		return auditTopic
	}
	return t.Catalog.Snapshot().TopicByUUID(id)
}

func (t *Topics) TopicByID(id format.TopicID) *Topic {
	if id == format.AuditTopicID {
		return auditTopic
	}
	return t.Catalog.Snapshot().TopicByID(id)
}

func (t *Topics) TopicDeleted(id format.TopicID) bool { return t.Catalog.Snapshot().Deleted(id) }
func (t *Topics) TopicTrashed(id format.TopicID) bool { return t.Catalog.Snapshot().Trashed(id) }

func (t *Topics) AllTopics() []*Topic {
	t.mu.Lock()
	defer t.mu.Unlock()
	if snapshot := t.Catalog.Snapshot(); snapshot != t.of {
		t.of, t.sorted = snapshot, slices.DeleteFunc(snapshot.Topics(), func(t *Topic) bool { return t.Name == format.AuditTopic })
	}
	return t.sorted
}

func (t *Topics) RefreshTopics(ctx context.Context) error { return t.Catalog.Refresh(ctx) }

func (t *Topics) ClusterSettings() ClusterSettings {
	return t.Catalog.Snapshot().ClusterSettings()
}

// Merging is [Snapshot.Merging].
func (t *Topics) Merging(id format.TopicID) batch.Merging { return t.Catalog.Snapshot().Merging(id) }

// Retention implements [chores.Topics].
func (t *Topics) Retention(id format.TopicID) archive.Retention {
	return t.Catalog.Snapshot().Retention(id)
}
