package archive

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSearchesAgreeWithReadingEveryEvent(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 0)), newTestLane(t)
	var timestamps []int64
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
		}
		l.must(l.pack(PackBytes))
	}
	searches := make([]Search, 1000)
	for i := range searches {
		searches[i] = Search{Root: l.history.Root(part(0)), Start: random.Int64N(int64(len(timestamps))), Timestamp: random.Int64N(5000)}
		if i%2 == 0 {
			searches[i].Timestamp, searches[i].Greatest = math.MinInt64, true
		}
	}
	asked := slices.Clone(searches)
	l.keeper.Search(t.Context(), searches)
	for i, s := range asked {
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
