package archive

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

func TestASeekBackIntoTheBaseIsNotServedFromTheLogsChunk(t *testing.T) {
	withLog(t, func(l *testLane, r *Reader) {
		l.rebase(0, 2, 6)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 7), 7, 8, 9)
		l.wantOffsets(l.firstOffsets(r, 1, l.history.Root(part(0)), 1), 0)
	})
}

const mixedPartitions, mixedConsumers = 5, 3

// A mix does at random all that changes which packs a root leads to, and deletes none. No two batches that it writes are alike.
type mix struct {
	*testLane
	random  *rand.Rand
	reader  *Reader
	written int64
	epoch   format.Epoch
	// plain reads through the roots alone, and at once.
	plain Index
	// Each consumer has its offsets, and a state that may be out of date.
	offsets [mixedConsumers][mixedPartitions]int64
	states  [mixedConsumers]*History
	served  int
}

func TestEveryBatchThatIsServedIsTheOneThatItsRootLeadsTo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &mix{testLane: newTestLane(t), random: rand.New(rand.NewPCG(seed, 0))}
				direct := newTestStore()
				direct.Memory, m.seed = m.store.Memory, seed
				m.plain = Index{Client: direct, Cache: NewIndexCache(IndexCacheBytes)}
				defer time.Sleep(2 * maxSlowIdle)
				m.move()
				m.restart()
				steps := []func(){m.write, m.write, m.write, m.write, m.write, m.write, m.clean, m.mergeAndKeep, m.move, m.recover, m.seek, m.seek, m.seekAll}
				for range 60 {
					steps[m.random.IntN(len(steps))]()
					for range m.random.IntN(8) {
						m.fetch(m.random.IntN(mixedConsumers))
					}
				}
				if m.served == 0 {
					t.Error("nothing was served")
				}
			})
		})
	}
}

func (m *mix) restart() {
	time.Sleep(2 * maxSlowIdle)
	synctest.Wait() // a sleep alone does not order the last reader's gets before the changes to its store
	m.reader = m.newReader(1 << 20)
	m.reader.index.Cache = NewIndexCache(int64(m.random.IntN(2)) << 20)
	for i := range m.states {
		m.states[i] = m.history.Snapshot()
	}
}

func (m *mix) write() {
	for range 1 + m.random.IntN(4) {
		for i := range mixedPartitions {
			for range m.random.IntN(4) {
				m.written++
				m.append(part(i), 10, m.written)
			}
		}
		m.must(m.pack(PackBytes))
	}
}

// clean replaces the first offsets of a partition, which may end anywhere in a chunk of the log or of the base.
func (m *mix) clean() {
	root := m.history.Root(part(m.random.IntN(2)))
	if root.End() == 0 {
		return
	}
	var g batch.Gatherer
	m.written++
	for offset, last := int64(0), m.random.Int64N(root.End()); offset <= last; offset++ {
		if b := batch.Batch(appendBatch(nil, offset, 10, m.written)); offset == last || m.random.IntN(2) == 0 {
			m.must(b.Each(0, func(r *batch.Record) bool { g.Add(b, r); return true }))
		}
	}
	upkeep, err := m.packer.Replace(m.Context(), root, Replacement{Partition: root.Partition, Version: root.Base.Version, batches: g.Finish()})
	m.must(err)
	m.history.Rebase(upkeep.Bases[0])
	m.commit(upkeep.Packs...)
}

func (m *mix) mergeAndKeep() {
	merger, err := m.packer.Gather(m.Context(), &m.history, m.retentionOf)
	m.must(err)
	notice, sources, err := m.packer.Merge(m.Context(), &m.history, m.retentionOf, merger)
	if m.must(err); sources != nil {
		m.commit(notice)
	}
}

// move takes the partitions to any lane, which may be so short of memory that it soon writes pages.
func (m *mix) move() {
	m.epoch++
	m.packer = NewPacker(m.plain, format.LaneID(m.random.IntN(3)), m.epoch)
	if m.random.IntN(3) > 0 {
		m.packer.RootBytes = func() int64 { return 0 }
	}
}

// recover cuts each log after one of its refs. The packs stay, with the events that were cut, whose offsets others will get.
func (m *mix) recover() {
	for _, old := range m.history.Roots() {
		root := *old
		root.Refs = slices.Clone(root.Refs[:max(0, len(root.Refs)-m.random.IntN(4))])
		m.history.Adopt(&root)
		m.ends[root.Partition] = root.End()
	}
	m.epoch = (m.epoch/format.RecoveryEpochs + 2) * format.RecoveryEpochs
	m.move()
	m.write()
	m.restart()
	m.seekAll()
}

func (m *mix) seek() {
	offset := &m.offsets[m.random.IntN(mixedConsumers)][m.random.IntN(mixedPartitions)]
	*offset = max(0, *offset-m.random.Int64N(30))
}

func (m *mix) seekAll() {
	consumer, share := m.random.IntN(mixedConsumers), m.random.Float64()
	for i := range mixedPartitions {
		m.offsets[consumer][i] = int64(share * float64(m.ends[part(i)]))
	}
}

func (m *mix) fetch(consumer int) {
	if m.random.IntN(2) == 0 {
		m.states[consumer] = m.history.Snapshot()
	}
	f := Fetch{Replay: ReplayID{Consumer: uint64(consumer)}, MaxBytes: 1 << 20, AtLeastOne: true, Wake: func() {}}
	for i, offset := range m.offsets[consumer] {
		if root := m.states[consumer].Root(part(i)); offset < root.End() {
			f.Reads = append(f.Reads, Read{Root: root, Offset: offset, MaxBytes: 1 << m.random.IntN(14)})
		}
	}
	m.reader.Read(f)
	for _, read := range f.Reads {
		m.must(read.Err)
		offset := &m.offsets[consumer][read.Root.Partition.Index]
		for data := bytes.Join(read.Batches, nil); len(data) > 0; m.served++ {
			chunk, err := m.plain.ChunkAt(m.Context(), read.Root, *offset, math.MinInt64)
			got, want := batch.First(data), batch.First(batch.From(chunk, *offset))
			if m.must(err); !bytes.Equal(got, want) {
				m.Fatalf("offset %d of %v is served from write %d, and the root leads to write %d", *offset, read.Root.Partition, got.MaxTimestamp(), want.MaxTimestamp())
			}
			data, *offset = data[len(got):], got.NextOffset()
		}
	}
	time.Sleep(time.Duration(m.random.Int64N(int64(200 * time.Millisecond))))
}

func TestAPageVouchesOnlyForSectionsOfTheLogThatItSpans(t *testing.T) {
	c := &cursor{frontier: 5, root: &format.Root{Refs: []format.Ref{{Level: format.SectionLevel + 1, Pack: format.PackID{Epoch: 7}, End: 10}}}}
	for o, want := range map[offer]bool{
		{format.PackID{Lane: 1, Epoch: 3}, 10, true}:            true,
		{format.PackID{Epoch: 7}, 11, true}:                     false,
		{format.PackID{Epoch: 7}, 10, false}:                    false,
		{format.PackID{Epoch: format.RecoveryEpochs}, 10, true}: false,
	} {
		if c.leadsTo(o) != want {
			t.Errorf("it is %v that the page leads to %+v", !want, o)
		}
	}
}
