package archive

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"driftlog/internal/batch/batchtest"
)

func TestSearchesAgreeWithReadingEveryEvent(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 0)), newTestLane(t)
	var timestamps, ends []int64
	for range 3 * fanOut {
		for range 1 + random.IntN(3) {
			some := make([]int64, 1+random.IntN(4))
			for i := range some {
				some[i] = int64(len(timestamps)) + random.Int64N(100)
				if random.IntN(200) == 0 {
					some[i] += random.Int64N(3000) // a producer's clock is ahead
				}
			}
			l.append(part(0), 10, some...)
			timestamps = append(timestamps, some...)
			ends = append(ends, int64(len(timestamps)))
		}
		l.must(l.pack(PackBytes))
	}
	searches := make([]Search, 3000)
	for i := range searches {
		searches[i] = Search{Root: l.history.Root(part(0)), Start: random.Int64N(int64(len(timestamps))), Timestamp: random.Int64N(5000)}
		if i%2 == 0 {
			searches[i].Timestamp, searches[i].Greatest = math.MinInt64, true
		}
		if next, _ := slices.BinarySearch(ends, searches[i].Start+1); i >= 1000 {
			searches[i].End = ends[min(next+random.IntN(1<<random.IntN(9)), len(ends)-1)]
		}
	}
	asked := slices.Clone(searches)
	l.keeper.Search(t.Context(), searches)
	for i, s := range asked {
		timestamps := timestamps[:min(s.end(), int64(len(timestamps)))]
		if s.Greatest {
			s.Timestamp = slices.Max(timestamps[s.Start:])
		}
		skipped := slices.IndexFunc(timestamps[s.Start:], func(at int64) bool { return at >= s.Timestamp })
		got, want := searches[i], s.Start+int64(skipped)
		if got.Err != nil || got.Found != (skipped >= 0) || got.Found && (got.Event.Offset != want || got.Event.Timestamp != timestamps[want]) {
			t.Fatalf("%+v: got %+v, want offset %d", s, got, want)
		}
	}
}

// A tightMemory notes the most that was taken at once. With one caller, Take need never wait.
type tightMemory struct{ bytes, used, peak int64 }

func (m *tightMemory) Take(_ context.Context, bytes int64) error {
	if m.used > 0 {
		return errors.New("it waits for memory while it holds some")
	}
	m.used, m.peak = bytes, max(m.peak, bytes)
	return nil
}

func (m *tightMemory) TryTake(bytes int64) bool {
	if m.used+bytes > m.bytes {
		return false
	}
	m.used += bytes
	m.peak = max(m.peak, m.used)
	return true
}

func (m *tightMemory) Give(bytes int64) { m.used -= bytes }

func TestSearchesReadNoMoreChunksAtOnceThanTheirMemoryHolds(t *testing.T) {
	const partitions, valueBytes = 40, 100_000
	l := newTestLane(t)
	for p := range partitions {
		l.append(part(p), valueBytes, 7)
	}
	l.must(l.pack(PackBytes))
	searches, memory, index := make([]Search, partitions), &tightMemory{bytes: 3.5 * valueBytes}, l.keeper.Index
	for p := range searches {
		searches[p] = Search{Root: l.history.Root(part(p)), Timestamp: 1}
	}
	index.Chunks = memory
	index.Search(t.Context(), searches)
	if slices.ContainsFunc(searches, func(s Search) bool { return !s.Found }) || memory.used != 0 || memory.peak < 3*valueBytes || memory.peak > memory.bytes {
		t.Errorf("%+v, with %+v", searches, memory)
	}
}

func TestNoSearchLooksIntoAChunkPastItsDeadline(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var s Search
	if tell(ended, []probe{{Search: &s}}, batchtest.Of([]byte("paid")), nil); s.Found || s.Err == nil {
		t.Errorf("%+v", s)
	}
}
