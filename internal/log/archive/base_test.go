package archive

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// rebase gives partition 0 a pack of its base, with events at some offsets, as a pass would.
func (l *testLane) rebase(from int64, offsets ...int64) {
	l.rebaseBy(batch.Gatherer{Next: from}, offsets...)
}

func (l *testLane) rebaseBy(g batch.Gatherer, offsets ...int64) {
	for _, offset := range offsets {
		b := batch.Batch(appendBatch(nil, offset, 10, 0))
		l.must(b.Each(0, func(r *batch.Record) bool { g.Add(b, r); return true }))
	}
	root := l.history.edit(part(0))
	upkeep, err := l.packer.Replace(l.Context(), root, Replacement{Partition: part(0), Version: root.Base.Version, batches: g.Finish()})
	l.must(err)
	l.history.Rebase(upkeep.Bases[0])
	l.commit(upkeep.Packs...)
}

// firstOffsets fetches once all that can be read ahead has come, and returns where each batch begins.
func (l *testLane) firstOffsets(r *Reader, consumer uint64, root *format.Root, offset int64) (offsets []int64) {
	f := Fetch{Replay: ReplayID{Consumer: consumer}, MaxBytes: 1 << 20, Wake: func() {}}
	for range 2 {
		f.Reads = []Read{{Root: root, Offset: offset, MaxBytes: 1 << 20}}
		r.Read(f)
		time.Sleep(time.Second)
	}
	l.must(f.Reads[0].Err)
	for data := bytes.Join(f.Reads[0].Batches, nil); len(data) > 0; data = data[len(batch.First(data)):] {
		offsets = append(offsets, batch.First(data).BaseOffset())
	}
	return offsets
}

// withLog runs a story on a partition that has ten batches in one chunk.
func withLog(t *testing.T, story func(*testLane, *Reader)) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLane(t)
		for range 10 {
			l.append(part(0), 10, 0)
		}
		l.must(l.pack(PackBytes))
		story(l, l.newReader(1<<20))
		time.Sleep(2 * maxSlowIdle)
	})
}

func (l *testLane) wantOffsets(got []int64, want ...int64) {
	if l.Helper(); !slices.Equal(got, want) {
		l.Errorf("batches begin at %v, and should at %v", got, want)
	}
}

func TestAReadEndsWithTheBase(t *testing.T) {
	withLog(t, func(l *testLane, r *Reader) {
		l.rebase(0, 2, 6)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 1), 0)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 7), 7, 8, 9)
	})
}

func TestWhatWasReadAheadIsNotServedUnderAnotherBase(t *testing.T) {
	withLog(t, func(l *testLane, r *Reader) {
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 5), 5, 6, 7, 8, 9)
		l.rebase(0, 2, 7)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 5), 0)
	})
}

func TestReadersAtDifferentBasesShareNoGet(t *testing.T) {
	for _, first := range []int{0, 1} {
		withLog(t, func(l *testLane, r *Reader) {
			roots := []*format.Root{l.history.Root(part(0))}
			l.rebase(0, 2, 7)
			roots = append(roots, l.history.Root(part(0)))
			r.index.Cache = l.keeper.Cache
			// Only the first has its head at hand, so it plans a get while the other waits at the same offset.
			l.must(l.keeper.run(l.Context(), store.Collect, func(w *walk) { w.chunks(roots[first], 5, 6, 1) }))
			for _, i := range []int{1 - first, first} {
				r.Read(Fetch{Replay: ReplayID{Consumer: uint64(i)}, Reads: []Read{{Root: roots[i], Offset: 5}}, Wake: func() {}})
			}
			l.wantOffsets(l.firstOffsets(r, 0, roots[0], 5), 5, 6, 7, 8, 9)
			l.wantOffsets(l.firstOffsets(r, 1, roots[1], 5), 0)
		})
	}
}

func TestNoReaderIsGivenTheEmptyBatchesThatCoverBillionsOfOffsets(t *testing.T) {
	withLog(t, func(l *testLane, r *Reader) {
		const far = 4 * math.MaxInt32
		l.rebase(0, 2, far)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 0), 0, far-math.MaxInt32+1)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 3), far-math.MaxInt32+1)
	})
}

func TestANoticeForAnotherVersionChangesNothing(t *testing.T) {
	withLog(t, func(l *testLane, _ *Reader) {
		l.rebase(0, 2)
		late := format.BaseNotice{Partition: part(0), Base: l.history.Root(part(0)).Base}
		late.Base.Version++
		l.rebase(3, 5)
		if l.history.Rebase(late); l.history.Root(part(0)).CleanTo() != 6 {
			l.Error("the base has gone back")
		}
	})
}

func TestADepartedRootGivesWayOnlyToAHigherVersionAndKeepsNothingNew(t *testing.T) {
	withLog(t, func(l *testLane, _ *Reader) {
		l.rebase(0, 2)
		earlier := l.history.Root(part(0))
		l.rebase(3, 5)
		departed := l.history.Snapshot()
		if departed.Copy(earlier); len(departed.Root(part(0)).Base.Refs) != 2 {
			l.Error("a lane has given up a pack for an earlier base")
		}
		l.append(part(0), 10, 0)
		l.must(l.pack(PackBytes))
		l.rebase(3, 7)
		if departed.Copy(l.history.Root(part(0))); !slices.Equal(departed.Root(part(0)).Base.Refs, earlier.Base.Refs) || !slices.Equal(departed.Root(part(0)).Refs, earlier.Refs) {
			l.Errorf("it keeps %+v", departed.Root(part(0)))
		}
	})
}

func TestAReadPassesOverEveryEmptyBatchOfABase(t *testing.T) {
	withLog(t, func(l *testLane, r *Reader) {
		l.rebaseBy(batch.Gatherer{MaxBytes: 1}, 100, 200, 300) // so no batch has room for its gap
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 0), 100, 200, 300)
	})
}
