package catalog

import (
	"context"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

// Topics finds topics in a catalog's newest snapshot.
type Topics struct {
	Catalog *Catalog

	// sorted are the topics of one snapshot, so that a crowd which lists them shares one array.
	mu     sync.Mutex
	of     *Snapshot
	sorted []*Topic
}

func (t *Topics) TopicByName(name string) *Topic {
	return t.Catalog.Snapshot().TopicByName(name)
}

func (t *Topics) TopicByUUID(id [16]byte) *Topic { return t.Catalog.Snapshot().TopicByUUID(id) }

func (t *Topics) TopicByID(id format.TopicID) *Topic {
	return t.Catalog.Snapshot().TopicByID(id)
}

func (t *Topics) TopicDeleted(id format.TopicID) bool { return t.Catalog.Snapshot().Deleted(id) }

func (t *Topics) AllTopics() []*Topic {
	t.mu.Lock()
	defer t.mu.Unlock()
	if snapshot := t.Catalog.Snapshot(); snapshot != t.of {
		t.of, t.sorted = snapshot, snapshot.Topics()
	}
	return t.sorted
}

func (t *Topics) RefreshTopics(ctx context.Context) error { return t.Catalog.Refresh(ctx) }

func (t *Topics) ClusterSettings() ClusterSettings {
	return t.Catalog.Snapshot().ClusterSettings()
}

// Retention implements [chores.Topics].
func (t *Topics) Retention(id format.TopicID) archive.Retention {
	return t.Catalog.Snapshot().Retention(id)
}
