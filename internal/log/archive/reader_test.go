package archive

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A consumer fetches as a Kafka client does, with the usual limits.
type consumer struct {
	id      uint64
	offsets []int64 // by partition index; negative for those that it does not read
	// pause is how long it takes over a gigabyte.
	pause time.Duration
	// late is how long after the others it starts.
	late time.Duration
	// each is called after every fetch.
	each func()
}

// newReader gives each get a latency that depends on nothing but the get and l.seed, to the
// nanosecond. So under synctest no two things happen at once, and a run is the same every time.
func (l *testLane) newReader(memoryBytes int64) *Reader {
	var nextTurn time.Time
	l.store.now = l.store.now.Add(time.Minute) // so its packs are old
	l.store.latency = func(r store.Request) time.Duration {
		random := rand.New(rand.NewPCG(l.seed, uint64(format.Checksum(fmt.Append(nil, r.Key, r.Range)))))
		queued := max(0, time.Until(nextTurn))
		nextTurn = time.Now().Add(queued + l.getInterval)
		return queued + 30*time.Millisecond + time.Duration(random.Int64N(int64(120*time.Millisecond)))
	}
	return NewReader(l.Context(), Index{Client: l.store, Cache: NewIndexCache(IndexCacheBytes)}, memoryBytes)
}

// consumerAt reads the partitions that wants accepts, from the start of one of their sections.
func (l *testLane) consumerAt(section int, wants func(index int) bool) *consumer {
	l.consumers++
	c := &consumer{id: l.consumers, pause: time.Second}
	for i, root := range l.history.Roots() {
		if c.offsets = append(c.offsets, -1); wants(i) {
			c.offsets[i] = root.Refs[section].Base
		}
	}
	return c
}

func all(int) bool { return true }

// replay reads to the end. It has no timeout, so a missed wake-up is a deadlock.
func (l *testLane) replay(r *Reader, c *consumer) error {
	for {
		woken := make(chan struct{})
		f := Fetch{Replay: ReplayID{Consumer: c.id}, MaxBytes: 16 << 20, AtLeastOne: true, Wake: func() { close(woken) }}
		for i, offset := range c.offsets {
			if root := l.history.Root(part(i)); offset >= 0 && offset < root.End() {
				f.Reads = append(f.Reads, Read{Root: root, Offset: offset, MaxBytes: 1 << 20})
			}
		}
		if r.Read(f); len(f.Reads) == 0 {
			return nil
		}
		bytes := 0
		for _, read := range f.Reads {
			if read.Err != nil {
				return read.Err
			}
			for _, batches := range read.Batches {
				c.offsets[read.Root.Partition.Index] = checkBatches(l, batches, c.offsets[read.Root.Partition.Index])
			}
			bytes += read.Bytes
		}
		if c.each != nil {
			c.each()
		}
		if bytes == 0 {
			<-woken
		}
		time.Sleep(time.Millisecond + c.pause/1000*time.Duration(bytes)/1e6)
	}
}

// replayAll runs consumers at once, and returns how long each took in virtual time.
func (l *testLane) replayAll(r *Reader, consumers ...*consumer) []time.Duration {
	took, start := make([]time.Duration, len(consumers)), time.Now()
	var group sync.WaitGroup
	for i, c := range consumers {
		group.Go(func() {
			time.Sleep(c.late + time.Duration(i+1)*time.Microsecond)
			if err := l.replay(r, c); err != nil {
				l.Error(err)
			}
			took[i] = time.Since(start).Round(time.Millisecond)
		})
	}
	group.Wait()
	if _, timed := l.TB.(*testing.B); timed {
		return took
	}
	time.Sleep(2 * maxSlowIdle)
	if r.mu.Lock(); r.blocks.usedBytes != r.blocks.unusedBytes || len(r.replays)+len(r.cursors)+len(r.starved) > 0 {
		l.Errorf("%d bytes and %d replays are left over", r.blocks.usedBytes-r.blocks.unusedBytes, len(r.replays))
	}
	r.mu.Unlock()
	return took
}

func (s ReaderStats) getsPerGB() float64     { return float64(s.Gets) / float64(s.DeliveredBytes) * 1e9 }
func (s ReaderStats) amplification() float64 { return float64(s.ReadBytes) / float64(s.DeliveredBytes) }

// A replayCase is some consumers of a lane of Zipf partitions, and what they may cost.
type replayCase struct {
	name                           string
	consumers                      func(l *testLane) []*consumer
	maxGetsPerGB, maxAmplification float64
}

var replayCases = []replayCase{
	{"one consumer of every partition", func(l *testLane) []*consumer {
		return []*consumer{l.consumerAt(0, all)}
	}, 600, 1.01},
	{"one consumer of one partition", func(l *testLane) []*consumer {
		return []*consumer{l.consumerAt(0, func(i int) bool { return i == 7 })}
	}, 15_000, 1.1},
	{"one consumer whose partitions are a pack apart", func(l *testLane) []*consumer {
		even, odd := l.consumerAt(0, all), l.consumerAt(1, all)
		for i := 1; i < len(even.offsets); i += 2 {
			even.offsets[i] = odd.offsets[i]
		}
		return []*consumer{even}
	}, 600, 1.2},
	{"four members with interleaved partitions", func(l *testLane) (members []*consumer) {
		for member := range 4 {
			members = append(members, l.consumerAt(0, func(i int) bool { return i%4 == member }))
		}
		return members
	}, 600, 1.2},
	{"four such members that start apart", func(l *testLane) (members []*consumer) {
		for member := range 4 {
			members = append(members, l.consumerAt(0, func(i int) bool { return i%4 == member }))
			members[member].late = time.Duration(member) * 100 * time.Millisecond
			members[member].pause = time.Duration(5+member) * time.Second
		}
		return members
	}, 1200, 1.2}, // much of so short a replay is the first ones reading alone
	{"three groups at one place", func(l *testLane) []*consumer {
		return []*consumer{l.consumerAt(0, all), l.consumerAt(0, all), l.consumerAt(0, all)}
	}, 300, 0.4},
	{"twelve groups at their own place and pace", func(l *testLane) (groups []*consumer) {
		for i := range 12 {
			groups = append(groups, l.consumerAt(i*len(l.history.Root(part(0)).Refs)/12, all))
			groups[i].pause = time.Duration(1+i*7%12*4) * time.Second
		}
		return groups
	}, 600, 1.2},
}

// slowReplayCases would take the benchmark half an hour.
var slowReplayCases = []replayCase{
	{"two members under a throttle", func(l *testLane) (members []*consumer) {
		l.getInterval = 200 * time.Millisecond
		for member := range 2 {
			members = append(members, l.consumerAt(0, func(i int) bool { return i%3 == 0 == (member == 0) }))
		}
		return members
	}, 600, 1.2},
	{"groups that take eight seconds over a fetch", func(l *testLane) (groups []*consumer) {
		for i := range 3 {
			groups = append(groups, l.consumerAt(i, all))
			groups[i].pause = 500 * time.Second
		}
		return groups
	}, 600, 1.2},
}

var replaySeeds = flag.Int("replay-seeds", 1, "with how many draws of the store's latency each replay is run")

func TestReplaysShareGetsWithinTheirMemory(t *testing.T) {
	t.Parallel()
	const memoryBytes = 96 << 20
	l := newTestLane(t)
	l.packZipf(4, 64<<20)
	cases := slices.Concat(replayCases, slowReplayCases)
	for i := range *replaySeeds * len(cases) {
		c, seed := cases[i%len(cases)], uint64(i/len(cases))
		synctest.Test(t, func(t *testing.T) {
			l.TB, l.seed, l.getInterval = t, seed, 0
			r, consumers := l.newReader(memoryBytes), c.consumers(l)
			consumers[0].each = func() {
				if used := r.Stats().MemoryBytes; used > memoryBytes {
					t.Errorf("%s: %d bytes in use", c.name, used)
				}
			}
			took := l.replayAll(r, consumers...)
			s := r.Stats()
			t.Logf("%s, seed %d: %.0f gets a GB, %.2f bytes read for one delivered, in %v", c.name, seed, s.getsPerGB(), s.amplification(), took)
			if s.getsPerGB() > c.maxGetsPerGB || s.amplification() > c.maxAmplification {
				t.Errorf("%s: over %v or %v", c.name, c.maxGetsPerGB, c.maxAmplification)
			}
		})
	}
}

func TestTheReaderOfAHotPartitionIsNotHeldToTheShareOfThoseWithQuietOnes(t *testing.T) {
	l := newTestLane(t)
	l.packZipf(4, 64<<20)
	var took [2]time.Duration
	shares := zipfShares()
	bySize := slices.Sorted(slices.Values(shares))
	reader := func(rank int) *consumer {
		return l.consumerAt(0, func(i int) bool { return shares[i] == bySize[rank] })
	}
	for i, others := range []int{0, 30} {
		synctest.Test(t, func(t *testing.T) {
			l.TB = t
			consumers := []*consumer{reader(len(shares) - 1)}
			consumers[0].late = time.Second // when they have their shares
			for other := range others {
				consumers = append(consumers, reader(other))
			}
			took[i] = l.replayAll(l.newReader(96<<20), consumers...)[0] - consumers[0].late
		})
	}
	if t.Logf("it took %v alone, and %v among others", took[0], took[1]); took[1] > 2*took[0] {
		t.Fail()
	}
}

// BenchmarkReplay is the same at full size and in real time, with a store in memory that takes
// 30 to 150 ms a request.
func BenchmarkReplay(b *testing.B) {
	l := newTestLane(b)
	l.packZipf(24, PackBytes)
	for _, c := range replayCases {
		b.Run(strings.ReplaceAll(c.name, " ", "-"), func(b *testing.B) {
			l.TB = b
			for b.Loop() {
				r := l.newReader(320 << 20)
				took := l.replayAll(r, c.consumers(l)...)
				s := r.Stats()
				b.ReportMetric(s.getsPerGB(), "gets/GB")
				b.ReportMetric(s.amplification(), "read/delivered")
				b.ReportMetric(float64(s.DeliveredBytes)/1e6/slices.Max(took).Seconds(), "MB/s")
			}
		})
	}
}

func TestEveryPartitionOfAFetchAdvancesHoweverFarApartTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLane(t)
		const partitions, packs = 512, 40
		for range packs {
			for i := range partitions {
				l.append(part(i), 2000, 0)
			}
			l.must(l.pack(PackBytes))
		}
		c := l.consumerAt(0, all)
		c.offsets[partitions-1], c.pause = packs-2, 1000*time.Second
		c.each = func() {
			if c.offsets[0] > packs/2 && (slices.Min(c.offsets) == 0 || c.offsets[partitions-1] == packs-2) {
				t.Fatalf("some partitions have not moved: %v", c.offsets)
			}
		}
		l.replayAll(l.newReader(4<<20), c)
	})
}

func TestReplaysTakeTurnsWhenMemoryHoldsOnlyAFewChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLane(t)
		const partitions = 30
		for i := range 20 * partitions {
			l.append(part(i%partitions), 50_000, 0)
		}
		l.must(l.pack(PackBytes))
		var consumers []*consumer
		for i := range partitions {
			consumers = append(consumers, l.consumerAt(0, func(index int) bool { return index == i }))
		}
		r := l.newReader(1 << 20)
		if l.replayAll(r, consumers...); r.Stats().amplification() > 1.01 {
			t.Fatalf("%+v", r.Stats())
		}
	})
}

func TestConsumersThatNeverAdvanceLeaveMemoryForOneThatDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLane(t)
		const stuck, each = 8, 32
		for i := range stuck * each {
			l.append(part(i), 50_000, 0)
		}
		l.append(part(stuck*each), 200_000, 0)
		l.must(l.pack(PackBytes))
		r := l.newReader(4 << 20)
		fetch := func(consumer, partitions int) (bytes int) {
			f := Fetch{Replay: ReplayID{Consumer: uint64(consumer)}, MaxBytes: 16 << 20, AtLeastOne: true}
			for i := range partitions {
				f.Reads = append(f.Reads, Read{Root: l.history.Root(part(consumer*each + i)), MaxBytes: 1 << 20})
			}
			r.Read(f)
			time.Sleep(100 * time.Millisecond)
			return f.Reads[0].Bytes
		}
		defer time.Sleep(2 * maxSlowIdle)
		const roundsApart = 10
		for round := range 2 * stuck * roundsApart {
			for consumer := range min(1+round/roundsApart, stuck) {
				fetch(consumer, each)
			}
			if round >= stuck*roundsApart && fetch(stuck, 1) > 0 {
				return
			}
		}
		t.Errorf("the newcomer got nothing: %+v", r.Stats())
	})
}

func TestAReaderCarriesOnWhenItsPacksAreMergedUnderIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLane(t)
		for range mergeFanIn {
			l.append(part(0), 100_000, 0)
			l.must(l.pack(PackBytes))
		}
		c := l.consumerAt(0, all)
		c.each = func() {
			if c.offsets[0] > 0 {
				l.must(l.merge())
			}
		}
		if l.replayAll(l.newReader(400_000), c); len(l.store.keys()) != 1 {
			t.Fatal("not merged")
		}
	})
}

func TestDamageIsAnErrorThatNamesThePack(t *testing.T) {
	l := newTestLane(t)
	for range fanOut {
		l.append(part(0), 100, 0)
		l.must(l.pack(PackBytes))
	}
	key := l.history.Root(part(0)).Refs[0].Pack.Key() // it has a head, a chunk and a page
	whole, _ := l.store.Get(t.Context(), key, store.Range{})
	_, headBytes, _ := format.Peek(whole)
	const gone = -1
	for _, at := range []int{20, headBytes + 7 /* a base offset */, len(whole) - 1, gone} {
		synctest.Test(t, func(t *testing.T) {
			l.TB = t
			want := format.ErrDamaged
			if at == gone {
				want = ErrMissing
				l.must(l.store.Delete(t.Context(), []string{key}))
			} else {
				l.must(l.store.Put(t.Context(), key, [][]byte{whole[:at], {^whole[at]}, whole[at+1:]}))
			}
			err := l.replay(l.newReader(1<<20), l.consumerAt(0, all))
			if !errors.Is(err, want) || !strings.Contains(err.Error(), key) {
				t.Errorf("byte %d: got %v", at, err)
			}
			time.Sleep(2 * maxIdle)
		})
	}
}
