package archive

import (
	"errors"
	"slices"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// packsOf returns the heads in the store that have a section of a topic.
func (l *testLane) packsOf(topic format.TopicID) (packs []*format.Pack) {
	for _, key := range l.store.keys() {
		pack, err := store.Decode(store.Do(l.Context(), l.store, store.Request{Op: store.Get, Key: key}), format.DecodePack)
		if l.must(err); slices.ContainsFunc(pack.Sections, func(s format.Section) bool { return s.Partition.Topic == topic }) {
			packs = append(packs, pack)
		}
	}
	return packs
}

func TestTheBytesOfADeletedTopicGoAlthoughItsNeighboursAreKeptForEver(t *testing.T) {
	const topics, large, deleted, emptied, kept = 100, 1, 2, 3, 4
	l := newTestLane(t)
	for range mergeFanIn {
		l.append(format.Partition{Topic: large}, solitaryBytes, 0)
		for topic := range format.TopicID(topics) {
			l.append(format.Partition{Topic: topic + 1}, 10, 0)
		}
		l.must(errors.Join(l.pack(PackBytes), l.merge()))
	}
	if keys := l.store.keys(); len(keys) != 2 || len(l.packsOf(large)[0].Sections) != 1 {
		t.Fatalf("a large topic and the small ones have the packs %v", keys)
	}
	l.history.Drop(format.Partition{Topic: deleted})
	if l.must(errors.Join(l.sweep(), l.rewrite(), l.sweep())); len(l.packsOf(deleted)) > 0 {
		t.Error("a deleted topic's bytes stay")
	}
	l.starts[format.Partition{Topic: emptied}] = mergeFanIn
	if l.must(errors.Join(l.expire(), l.sweep(), l.rewrite(), l.sweep())); len(l.packsOf(emptied)) > 0 || len(l.packsOf(kept)) != 1 || len(l.sparse) > 0 {
		t.Errorf("with a topic emptied, the packs are %v", l.store.keys())
	}
	l.checkReadable()
}

func TestASectionIsRewrittenOnceForEachHalfThatIsTrimmed(t *testing.T) {
	const events = 64
	l := newTestLane(t)
	for range events {
		l.append(part(0), chunkBytes, 0)
	}
	l.must(l.pack(PackBytes))
	for start := range int64(events) {
		l.starts[part(0)] = start
		l.must(errors.Join(l.expire(), l.sweep(), l.rewrite(), l.sweep()))
		if l.checkReadable(); l.store.bytes() > (2*(events-start)+1)*chunkBytes {
			t.Fatalf("from offset %d on, %d bytes are kept", start, l.store.bytes())
		}
	}
	if puts := l.store.requests[store.Put]; puts > 7 {
		t.Errorf("it took %d puts", puts)
	}
}
