package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// setAside puts the unpacked runs in a segment, and stand-ins in their place.
func (l *testLane) setAside(slot int) {
	segment, body := format.Segment{At: format.Position{Slot: format.Slot(slot)}}, [][]byte{nil}
	for i, run := range l.unpacked {
		b := batch.Batch(run.Batches)
		segment.Runs = append(segment.Runs, format.Run{Partition: run.Partition, Base: b.BaseOffset(), Count: 1, Bytes: int32(len(b)), Checksum: format.Checksum(b)})
		body = append(body, b)
		l.unpacked[i].Batches = format.StandIn{Segment: format.LaneSlot{At: segment.At}, Partition: run.Partition, Base: b.BaseOffset(), End: b.NextOffset()}.Encode()
	}
	body[0] = segment.Head()
	l.must(l.store.Put(l.Context(), format.SlotKey(0, segment.At), body))
}

// pester repeats a consumer's first fetch, and never says that a reply has been sent.
func (l *testLane) pester(ctx context.Context, r *Reader, c *consumer) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		f := Fetch{Replay: ReplayID{Consumer: c.id}, MaxBytes: 1 << 20, AtLeastOne: true}
		for i, offset := range c.offsets {
			if offset >= 0 {
				f.Reads = append(f.Reads, Read{Root: l.history.Root(part(i)), Offset: offset, MaxBytes: 1000})
			}
		}
		r.Read(f)
	}
}

func TestEveryConsumerThatAdvancesGetsItsEventsInOrderAndWithinTheMemoryWhateverOthersDo(t *testing.T) {
	for seed := range uint64(16 * *replaySeeds) {
		synctest.Test(t, func(t *testing.T) {
			l, random := newTestLane(t), rand.New(rand.NewPCG(seed, 0))
			partitions, packs := 1<<random.IntN(8), 1+random.IntN(200)
			valueBytes, density, asideShare := min(1<<random.IntN(20), 20<<20/(partitions*packs)), 0.1+random.Float64(), max(0, random.Float64()-0.5)
			for n := range packs {
				for i := range partitions {
					if n == 0 || random.Float64() < density {
						l.append(part(i), random.IntN(2*valueBytes), 0)
					}
				}
				if random.Float64() < asideShare {
					l.setAside(n)
				}
				l.must(l.pack(PackBytes))
			}
			memoryBytes := int64(2<<20) << random.IntN(4)
			l.seed = seed
			r := l.newReader(memoryBytes)
			r.index.Cache = NewIndexCache(1 << random.IntN(26))
			anyConsumer := func() *consumer {
				share, one := random.Float64()*random.Float64()*2, random.IntN(partitions)
				c := l.consumerAt(0, func(i int) bool { return i == one || random.Float64() < share })
				for i, scattered := 0, random.IntN(3) == 0; scattered && i < partitions; i++ {
					c.offsets[i] += (c.offsets[i] + 1) * random.Int64N(l.ends[part(i)])
				}
				return c
			}
			ctx, stop := context.WithCancel(t.Context())
			for range random.IntN(1 << random.IntN(7)) {
				go l.pester(ctx, r, anyConsumer())
			}
			var readers sync.WaitGroup
			for range 1 + random.IntN(8) {
				c, late := anyConsumer(), time.Duration(random.IntN(5000))*time.Millisecond
				offsets, fedAt := slices.Clone(c.offsets), time.Now().Add(late)
				c.each = func() {
					if used, waited := r.Stats().MemoryBytes, time.Since(fedAt); !t.Failed() && (used > memoryBytes || waited > time.Minute) {
						t.Errorf("seed %d: %d bytes of %d are in use, and a consumer has waited for %v", seed, used, memoryBytes, waited)
					}
					if !slices.Equal(offsets, c.offsets) {
						offsets, fedAt = slices.Clone(c.offsets), time.Now()
					}
				}
				readers.Go(func() {
					time.Sleep(late)
					if err := l.replay(r, c); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
			}
			hung := time.AfterFunc(3*time.Hour, func() { panic(seed) })
			readers.Wait()
			hung.Stop()
			stop()
			l.replayAll(r) // which finds whatever is left over
		})
	}
}
