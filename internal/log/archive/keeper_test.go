package archive

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

func TestTopicsWithDifferentRetentionDoNotShareAPack(t *testing.T) {
	l := newTestLane(t)
	l.retention[1], l.retention[2], l.retention[3] = Retention{Millis: 20_000, Bytes: -1}, Retention{Millis: 10_000, Bytes: -1}, Retention{Millis: 20_000, Bytes: -1}
	for topic := range format.TopicID(3) {
		l.append(format.Partition{Topic: topic + 1}, 10, 0)
	}
	l.must(l.pack(PackBytes))
	if keys := l.store.keys(); len(keys) != 2 {
		t.Fatalf("packs: %v", keys)
	}
}

func TestTopicsWithNoTimeLimitDoNotShareAPack(t *testing.T) {
	l := newTestLane(t)
	deleted := format.Partition{Topic: 2}
	l.append(part(0), 1000, 0)
	l.append(deleted, 10, 0)
	l.must(l.pack(PackBytes))
	l.history.Drop(deleted)
	if l.must(l.sweep()); l.store.requests[store.Put] != 2 || len(l.store.keys()) != 1 {
		t.Fatalf("%v left %v", l.store.requests, l.store.keys())
	}
}

func TestAQuietPartitionDoesNotKeepItsNeighboursBytes(t *testing.T) {
	l := newTestLane(t)
	const limit, packs = 1 << 20, 3*fanOut + 5
	l.retention[1] = Retention{Millis: -1, Bytes: limit}
	for i := range packs {
		l.append(part(0), 50_000, 0)
		l.append(part(1), 10, 0)
		if l.must(l.pack(PackBytes)); i%50 == 0 || i == packs-1 {
			l.must(errors.Join(l.expire(), l.sweep()))
			l.must(errors.Join(l.rewrite(), l.merge(), l.sweep()))
			l.checkReadable()
		}
	}
	if bytes := l.store.bytes(); bytes > 4*limit || l.starts[part(1)] != 0 {
		t.Fatalf("%d bytes are kept, and the quiet partition starts at %d", bytes, l.starts[part(1)])
	}
	// Rewritten pages outlast the sections beside them, and then go too.
	for l.starts[part(1)] < packs {
		l.starts[part(1)] = min(packs, l.starts[part(1)]+37)
		l.must(errors.Join(l.expire(), l.sweep()))
		if needed := l.checkReadable(); len(needed) != len(l.store.keys()) {
			t.Fatalf("the store has %d packs, and %d are needed", len(l.store.keys()), len(needed))
		}
	}
}

func TestAPackThatADepartedPartitionNeedsIsNotRewritten(t *testing.T) {
	l := newTestLane(t)
	l.append(part(0), 1000, 0)
	l.append(part(1), 10, 0)
	l.must(l.pack(PackBytes))
	l.history.Free(part(0), 1)
	l.must(l.sweep())
	if runs, _, err := l.keeper.Salvage(t.Context(), &l.history, l.sparse[0], func(format.Partition) bool { return false }); err != nil || runs != nil {
		t.Fatalf("got %d runs, and %v", len(runs), err)
	}
}

func TestABacklogIsPackedInParallelAndInOrder(t *testing.T) {
	l := newTestLane(t)
	for i := range 3000 {
		l.append(part(i%2), 1000, 0)
	}
	l.must(l.pack(10_000)) // enough packs to fill pages, too
	if packs := l.checkReadable(); l.store.requests[store.Put] != len(packs) || len(packs) < 2*fanOut {
		t.Fatalf("%d packs from %d puts", len(packs), l.store.requests[store.Put])
	}
}

func TestNothingExpiresEarlyWhateverTheTimestamps(t *testing.T) {
	l := newTestLane(t)
	l.retention[1] = Retention{Millis: 10_000, Bytes: -1}
	l.append(part(0), 10, 0, math.MaxInt64/2)
	l.must(l.pack(PackBytes))
	// The append may have been at the very end of the second that the store's clock showed.
	l.store.now = l.store.now.Add(10 * time.Second)
	if l.must(l.expire()); l.starts[part(0)] != 0 {
		t.Fatal("expired early")
	}
	l.store.now = l.store.now.Add(time.Second)
	if l.must(l.expire()); l.starts[part(0)] != 2 || len(l.store.keys()) > 0 {
		t.Fatalf("starts at %d, with %v left", l.starts[part(0)], l.store.keys())
	}
}

func TestTheHeadOfAnExpiredPackLeavesTheCache(t *testing.T) {
	l := newTestLane(t)
	l.packer = NewPacker(l.keeper.Index, 0, l.keeper.Epoch)
	l.retention[1] = Retention{Millis: 10_000, Bytes: -1}
	l.append(part(0), 10, 0)
	if l.must(l.pack(PackBytes)); l.keeper.Cache.roomBytes == IndexCacheBytes {
		t.Fatal("no head was cached")
	}
	l.store.now = l.store.now.Add(time.Minute)
	if l.must(l.expire()); l.keeper.Cache.roomBytes != IndexCacheBytes {
		t.Errorf("the cache still holds %d bytes", IndexCacheBytes-l.keeper.Cache.roomBytes)
	}
}

func TestRetentionBySizeKeepsAtLeastTheLimitAndLittleMore(t *testing.T) {
	l := newTestLane(t)
	for range 4000 {
		l.append(part(0), 1000, 0)
	}
	batchBytes := int64(len(l.unpacked[0].Batches))
	l.must(l.pack(2 << 20))
	for _, limit := range []int64{5 << 20, 3 << 20, 1 << 20, 1, 0} {
		l.retention[1] = Retention{Millis: -1, Bytes: limit}
		l.must(l.expire())
		kept := (l.ends[part(0)] - l.starts[part(0)]) * batchBytes
		if kept < min(limit, 4000*batchBytes) || kept > limit+chunkBytes+batchBytes {
			t.Fatalf("kept %d bytes with a limit of %d", kept, limit)
		}
		l.checkReadable()
	}
}

// A lane that the partition has left learns from that mark alone when a segment that it set aside may go.
func TestTheReleasedMarkReachesAStartThatIsInsideASection(t *testing.T) {
	l := newTestLane(t)
	for range 3 {
		l.append(part(0), 10, 0)
	}
	l.must(l.pack(PackBytes))
	l.starts[part(0)] = 2
	l.must(errors.Join(l.expire(), l.sweep()))
	if l.checkReadable(); l.history.Root(part(0)).KeptFrom != 2 {
		t.Fatalf("the root is %+v", l.history.Root(part(0)))
	}
}

func TestAQuietLaneDoesNotPileUpPacks(t *testing.T) {
	l := newTestLane(t)
	const interval, days = 25 * time.Second, 2
	l.retention[1] = Retention{Millis: (14 * 24 * time.Hour).Milliseconds(), Bytes: -1}
	rounds := int(days * 24 * time.Hour / interval)
	for i := range rounds {
		l.append(part(i%3), 100, 0)
		l.must(errors.Join(l.pack(PackBytes), l.merge()))
		l.store.now = l.store.now.Add(interval)
	}
	packs := l.checkReadable()
	t.Logf("%d packs became %d, for %v", rounds, len(packs), l.store.requests)
	if len(l.store.keys()) != len(packs) || len(packs) > 40 {
		t.Fatalf("%d objects for %d packs", len(l.store.keys()), len(packs))
	}
}

func TestASweepSparesAPackThatIsAboutToBeAnnounced(t *testing.T) {
	l := newTestLane(t)
	l.append(part(0), 10, 0)
	notices, err := l.packer.Pack(t.Context(), &l.history, l.unpacked, l.retentionOf, PackBytes)
	l.must(errors.Join(err, l.sweep()))
	l.commit(notices...)
	l.checkReadable()
}

func TestASweepReportsADamagedPackAndLeavesIt(t *testing.T) {
	l := newTestLane(t)
	key := format.PackID{}.Key()
	l.must(l.store.Put(t.Context(), key, [][]byte{[]byte("rubbish")}))
	l.takeOver(1)
	if err := l.sweep(); !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), key) || len(l.store.keys()) != 1 {
		t.Fatalf("got %v, and left %v", err, l.store.keys())
	}
}

// Owners crash after any number of requests. Each comes back later as a zombie, which packs,
// merges, expires and sweeps by the state that it last knew, but can commit nothing.
func TestCrashesAndZombiesLoseNothingAndLeakNothing(t *testing.T) {
	for seed := range uint64(4) {
		t.Logf("seed %d", seed)
		random, l := rand.New(rand.NewPCG(seed, 0)), newTestLane(t)
		l.retention[1] = Retention{Millis: (4 * time.Hour).Milliseconds(), Bytes: -1}
		l.retention[2] = Retention{Millis: 10_000, Bytes: -1}
		l.retention[3] = Retention{Millis: -1, Bytes: 20_000}
		var zombies []testLane
		for epoch := format.Epoch(1); epoch < 60; epoch++ {
			for l.store.survives = random.IntN(400); l.store.survives > 0; {
				l.work(random)
			}
			l.store.survives = -1
			zombie := *l
			zombie.history, zombie.unpacked = *l.history.Snapshot(), slices.Clone(l.unpacked)
			zombies = append(zombies, zombie)
			l.takeOver(epoch)
			zombies[random.IntN(len(zombies))].haunt()
			if epoch%10 == 0 {
				l.checkReadable()
			}
		}
		l.must(errors.Join(l.expire(), l.sweep()))
		if needed := slices.Sorted(maps.Keys(l.checkReadable())); !slices.Equal(needed, l.store.keys()) {
			t.Fatalf("the store has %d packs, and %d are needed", len(l.store.keys()), len(needed))
		}
	}
}

func (l *testLane) work(random *rand.Rand) {
	for range 1 + random.IntN(4) {
		l.append(format.Partition{Topic: format.TopicID(1 + random.IntN(3)), Index: random.Int32N(2)}, 100, 0)
	}
	l.store.now = l.store.now.Add(20 * time.Second)
	err := l.pack(PackBytes)
	if random.IntN(3) == 0 {
		err = errors.Join(err, l.merge())
	}
	if random.IntN(10) == 0 {
		err = errors.Join(err, l.expire())
	}
	if random.IntN(40) == 0 {
		err = errors.Join(err, l.sweep(), l.rewrite())
	}
	if random.IntN(100) == 0 {
		p := format.Partition{Topic: 1}
		l.starts[p] = max(l.starts[p], l.history.Root(p).End()-random.Int64N(50))
	}
	if !errors.Is(err, errCrashed) {
		l.must(err)
	}
}

// haunt ignores errors, since what a zombie looks for may be long gone.
func (l *testLane) haunt() {
	ctx := l.Context()
	_, _ = l.packer.Pack(ctx, &l.history, l.unpacked, l.retentionOf, PackBytes)
	merger, _ := l.packer.Gather(ctx, &l.history, l.retentionOf)
	_, _, _ = l.packer.Merge(ctx, &l.history, l.retentionOf, merger)
	_ = l.sweep()
}
