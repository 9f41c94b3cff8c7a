package reading

import (
	"slices"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A stock is what a partition has to give: one batch, which is live, or in a lane's packs.
type stock struct {
	bytes    int
	packedOn format.LaneID // 0 for a live one
}

// fetchOf returns the bytes that each partition gets. Live batches must fit, and a packed one of no bytes is still loading.
func fetchOf(partitionBytes, maxBytes int, stocks ...stock) (got []int) {
	reads, cold := make([]lane.Read, len(stocks)), map[format.LaneID][]*lane.Read{}
	give := func(r *lane.Read) int {
		r.Bytes = stocks[r.Partition.Index].bytes
		r.Batches = [][]byte{make([]byte, r.Bytes)}
		return r.Bytes
	}
	for i, s := range stocks {
		if reads[i].Partition.Index = int32(i); s.packedOn == 0 {
			give(&reads[i])
		} else {
			cold[s.packedOn] = append(cold[s.packedOn], &reads[i])
		}
	}
	shareRoom(reads, cold, maxBytes, func(_ format.LaneID, some []*lane.Read, room int, atLeastOne bool) (bytes int) {
		for _, r := range some {
			if stocks[r.Partition.Index].bytes <= min(partitionBytes, room-bytes) || atLeastOne && bytes == 0 {
				bytes += give(r)
			}
		}
		return bytes
	})
	for _, r := range reads {
		got = append(got, len(slices.Concat(r.Batches...)))
	}
	return got
}

func TestTheFirstPartitionWithAnythingGetsItsBatchThoughItIsOld(t *testing.T) {
	for name, c := range map[string]struct {
		maxBytes int
		stocks   []stock
		want     []int
	}{
		"before a live one":                {1000, []stock{{150, 1}, {10, 0}}, []int{150, 10}},
		"behind one that is still loading": {1000, []stock{{0, 2}, {150, 1}, {10, 0}}, []int{0, 150, 10}},
		"before another lane's":            {1000, []stock{{150, 1}, {10, 2}}, []int{150, 10}},
		"and later ones make way":          {200, []stock{{150, 1}, {40, 0}, {40, 0}}, []int{150, 40, 0}},
		"and alone passes the whole limit": {100, []stock{{0, 0}, {150, 1}, {40, 0}}, []int{0, 150, 0}},
		"but a later one waits its turn":   {1000, []stock{{10, 0}, {150, 1}}, []int{10, 0}},
	} {
		for range 20 { // lanes are read in random order
			if got := fetchOf(100, c.maxBytes, c.stocks...); !slices.Equal(got, c.want) {
				t.Fatalf("%s: the partitions got %v bytes, want %v", name, got, c.want)
			}
		}
	}
}
