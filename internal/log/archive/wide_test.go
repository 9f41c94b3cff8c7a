package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
)

// The history is long enough for each partition's index to have a page, and the pages and heads that it needs do not fit the cache together.
func TestAConsumerReplaysATopicOfManyPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitions, packs, cacheBytes = 64, 140, 16 << 10
		l := newTestLane(t)
		for range packs {
			for i := range partitions {
				l.append(part(i), 10, 0)
			}
			l.must(l.pack(PackBytes))
		}
		r := l.newReader(64 << 20)
		r.index.Cache = NewIndexCache(cacheBytes)
		offsets, read := make([]int64, partitions), int64(0)
		for began := time.Now(); read < partitions*packs && time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
			f := Fetch{MaxBytes: 16 << 20, AtLeastOne: true, Wake: func() {}}
			for i, offset := range offsets {
				if offset < packs {
					f.Reads = append(f.Reads, Read{Root: l.history.Root(part(i)), Offset: offset, MaxBytes: 1 << 20})
				}
			}
			r.Read(f)
			for _, got := range f.Reads {
				l.must(got.Err)
				offset := &offsets[got.Root.Partition.Index]
				for _, batches := range got.Batches {
					*offset = checkBatches(l, batches, *offset)
				}
				read += *offset - got.Offset
			}
		}
		if read < partitions*packs {
			t.Errorf("%d events of %d were read in 15 s", read, partitions*packs)
		}
		time.Sleep(2 * maxSlowIdle)
	})
}

// A move packs its partitions' last events while they are frozen, so its pause follows this count.
func TestSmallTopicsThatAreKeptForEverShareTheirPacks(t *testing.T) {
	const topics = 1000
	l := newTestLane(t)
	for topic := range format.TopicID(topics) {
		l.append(format.Partition{Topic: topic + 1}, 10, 0)
	}
	l.must(l.pack(PackBytes))
	if packs := len(l.store.keys()); packs > topics/10 {
		t.Errorf("ten bytes in each of %d topics took %d puts", topics, packs)
	}
}
