package archive

import (
	"context"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/test/weight"
)

func (h *History) rootBytes() (bytes int64) {
	for _, root := range h.roots {
		bytes += root.MemoryBytes()
	}
	return bytes
}

// packRange writes a pack with an event of each of some partitions, a second after the last.
func (l *testLane) packRange(from, to int) {
	for i := from; i < to; i++ {
		l.append(part(i), 1, 0)
	}
	l.must(l.pack(PackBytes))
	l.store.now = l.store.now.Add(time.Second)
}

// The catalog of a node with 128 MiB takes this many partitions, and a few of them stand for all. Each pack copies every root that it adds to.
func TestTheRootsOfManyBusyPartitionsFitASmallNode(t *testing.T) {
	const partitions, some, packs, roomBytes, shareBytes = 5120, 4, 1000, 128 << 20 / 4, 3 << 20
	l, most := newTestLane(t), int64(0)
	l.packer.RootBytes = func() int64 { return shareBytes * some / partitions }
	for range packs {
		l.packRange(0, some)
		most = max(most, l.history.rootBytes()*partitions/some)
	}
	if end := l.history.Root(part(0)).End(); end != packs {
		t.Errorf("the root ends at %d", end)
	}
	if 3*most > roomBytes {
		t.Errorf("they take %d MiB, and so does each copy", most>>20)
	}
	l.takeOver(1)
	var next int64
	l.keeper.EachSection(t.Context(), l.history.Root(part(0)), func(ref format.Ref, err error) {
		if l.must(err); ref.Level == format.SectionLevel && ref.Base == next {
			next = ref.End
		}
	})
	if next != packs {
		t.Errorf("its sections end at %d", next)
	}
}

// The catalog of a node with 128 MiB takes no more than these.
func TestTheShortestRootsOfAFullCatalogFitASmallNode(t *testing.T) {
	const partitions, roomBytes = 50_000, 128 << 20 / 4
	l, most := newTestLane(t), int64(0)
	l.packer.RootBytes = func() int64 { return 0 }
	const some = format.FewRoots + 1
	for range 100 {
		l.packRange(0, some)
		most = max(most, weight.Of(&l.history)/some)
	}
	if most*partitions > roomBytes {
		t.Errorf("a root takes %d bytes", most)
	}
	l.takeOver(1)
	l.retention[1] = Retention{Millis: 10_000, Bytes: -1}
	l.must(l.expire())
	l.must(l.sweep())
	for i := range some {
		if root := l.history.Root(part(i)); root.KeptFrom != 90 || root.End() != 100 {
			t.Fatalf("partition %d has offsets %d to %d", i, root.KeptFrom, root.End())
		}
	}
	if packs := len(l.store.keys()); packs != 10 {
		t.Errorf("%d packs are left", packs)
	}
}

func TestBusyPartitionsHaveTheRoomThatIdleOnesLeave(t *testing.T) {
	const partitions, roomRefs = 20, 400
	l := newTestLane(t)
	l.packer.RootBytes = func() int64 { return roomRefs * refBytes }
	for busy := range partitions {
		for range fanOut - 1 {
			l.packRange(busy, busy+1)
		}
	}
	var refs int
	for _, root := range l.history.Roots() {
		refs += len(root.Refs)
	}
	if first := len(l.history.Root(part(0)).Refs); first != fanOut-1 || refs > roomRefs+partitions*leastRootRefs {
		t.Errorf("the first root has %d refs, and all have %d", first, refs)
	}
	l.checkReadable()
}

// Release 0.1 takes a ref above level 14 for damage.
func TestTheShortestRootStaysShortAndWithinTheFormatsLevels(t *testing.T) {
	const packs = 450_000
	var h History
	for i := range int64(packs) {
		pack := &format.Pack{ID: format.PackID{Number: i}, Sections: []format.Section{{Partition: part(0), Refs: []format.Ref{{Base: i, End: i + 1, Bytes: 1}}}}}
		notice, _ := h.appendingWithin(0)(pack, nil)
		h.AddPack(notice, func(format.Partition) bool { return true })
		if refs := h.Root(part(0)).Refs; len(refs) > leastRootRefs+int(i/100_000) || refs[0].Level > tallestEarlyLevel {
			t.Fatalf("after %d packs it has %d refs, of up to level %d", i, len(refs), refs[0].Level)
		}
	}
}

func TestALongRootIsShortenedByItsNextPack(t *testing.T) {
	l := newTestLane(t)
	for range 2*fanOut - 2 {
		l.packRange(0, 2)
	}
	l.packer.RootBytes = func() int64 { return 0 }
	if l.packRange(0, 2); len(l.history.Root(part(0)).Refs) > leastRootRefs {
		t.Errorf("it has %d refs", len(l.history.Root(part(0)).Refs))
	}
	l.checkReadable()
}

func TestManyShortRootsExpireWithFewGets(t *testing.T) {
	t.Parallel()
	const partitions, packs, kept = 600, 60, 20
	l := newTestLane(t)
	l.packer.RootBytes = func() int64 { return 0 }
	l.keeper.Cache, l.keeper.Ages = NewIndexCache(0), &Ages{}
	for range packs {
		l.packRange(0, partitions)
	}
	gets := func() int {
		clear(l.store.requests)
		l.must(l.expire())
		return l.store.requests[store.Get]
	}
	l.retention[1] = Retention{Millis: 2 * packs * 1000, Bytes: -1}
	if first, second := gets(), gets(); first > partitions/10 || second > 0 {
		t.Errorf("with nothing to expire, it took %d gets and then %d", first, second)
	}
	l.retention[1] = Retention{Millis: kept * 1000, Bytes: -1}
	if n := gets(); n > partitions {
		t.Errorf("it took %d gets", n)
	}
	if needed, stored := len(l.checkReadable()), len(l.store.keys()); stored != needed || stored > kept || stored < kept-1 {
		t.Errorf("%d packs are stored, and %d needed", stored, needed)
	}
	l.store.now = l.store.now.Add(packs * time.Second)
	if gets(); len(l.store.keys()) > 0 {
		t.Errorf("%d packs are left", len(l.store.keys()))
	}
}

func TestAPackIsSparedForItsLastPartitionAloneAndRewritten(t *testing.T) {
	const partitions, packs = 3 * few, 20
	l := newTestLane(t)
	l.packer.RootBytes = func() int64 { return 0 }
	l.keeper.Cache = NewIndexCache(0)
	for range packs {
		l.packRange(0, partitions)
	}
	for i := range partitions - 1 {
		l.starts[part(i)] = packs
	}
	l.must(l.expire())
	l.checkReadable()
	before := l.store.bytes()
	l.must(l.sweep())
	l.must(l.rewrite())
	l.must(l.sweep())
	if l.checkReadable(); l.store.bytes() > before/10 {
		t.Errorf("%d bytes are left of %d", l.store.bytes(), before)
	}
}

func TestWalksOfManyPartitionsHoldOnlySomeOfTheirPages(t *testing.T) {
	const partitions = 1500
	l := newTestLane(t)
	for range fanOut {
		l.packRange(0, partitions)
	}
	var most int64
	firsts := make([][]format.Ref, partitions)
	l.must(Index{Client: l.store, Cache: NewIndexCache(0)}.runEach(context.Background(), store.Collect, partitions, func(w *walk, i int) {
		firsts[i], _ = w.sections(l.history.Root(part(i)), 0, 1)
		var held int64
		for _, pieces := range []map[place]*piece{w.loaded, w.earlier} {
			for _, p := range pieces {
				if p != nil {
					held += p.memoryBytes()
				}
			}
		}
		most = max(most, held)
	}))
	for i, first := range firsts {
		if len(first) != 1 || first[0].Base != 0 {
			t.Fatalf("partition %d begins with %v", i, first)
		}
	}
	if most > 2*maxWalkBytes {
		t.Errorf("they held %d MiB", most>>20)
	}
}

func TestAMergeIsLeftOutIfItDoesNotFitItsMemory(t *testing.T) {
	const partitions = 100
	for memory, want := range map[int64]int{mergeFanIn * partitions * sectionBytes: mergeFanIn, 1 << 20: 1} {
		l := newTestLane(t)
		l.packer.MergeBytes = func() int64 { return memory }
		for range mergeFanIn {
			l.packRange(0, partitions)
		}
		clear(l.store.requests)
		l.must(l.merge())
		gets := l.store.requests[store.Get]
		if packs := len(l.checkReadable()); packs != want || want > 1 && gets > 0 {
			t.Errorf("with %d bytes, %d gets leave %d packs", memory, gets, packs)
		}
	}
}
