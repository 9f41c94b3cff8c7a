package steer

import (
	"maps"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// A wide map must not be too wide. An idempotent librdkafka producer sends a partition nothing more while five of its events are
// in flight, and the broker's thread then polls without sleeping, unless its window is full and another request waits behind that.
// So with five busy partitions at an id the thread takes a whole core, and with six it takes a twentieth. A dozen such threads starve
// the application. See journal/librdkafka-spins.md.
const fewestPartitions = 6

// mostSpinning is how many such threads an application bears on two cores. In a cluster of more lanes than that, places with few
// partitions pool them, which costs those partitions a hop.
const mostSpinning = 4

func poolsPartitions(cluster Cluster) bool { return len(cluster.Nodes().Crews) > mostSpinning }

// A dealer shares one topic's partitions out among the ids of a wide map. A place is the node, or the lane, to which some of the ids lead.
type dealer struct {
	// set says which of its places' ids the topic begins with.
	set int
	// all counts each place's partitions, and dealt those so far.
	all, dealt map[int32]int
	// pooled has, for each place with too few partitions, the place to which each of them goes.
	pooled map[int32][]int32
}

func newDealer(topic format.TopicID, width Width) dealer {
	return dealer{set: int(topic % (1 << min(width-1, 6))), all: map[int32]int{}, dealt: map[int32]int{}}
}

// pool comes once all are counted. It lines up the partitions of the places that have too few, and cuts the line into runs, each of
// which goes to the place of its first. There are at least two, so that one place can tell the client if the other freezes.
func (d *dealer) pool() {
	var line []int32
	for _, place := range slices.Sorted(maps.Keys(d.all)) {
		if d.all[place] < fewestPartitions {
			line = append(line, slices.Repeat([]int32{place}, d.all[place])...)
		}
	}
	d.pooled = map[int32][]int32{}
	runs := max(len(line)/fewestPartitions, 2)
	for run := range runs {
		inRun := line[run*len(line)/runs : (run+1)*len(line)/runs]
		for _, place := range inRun {
			d.pooled[place] = append(d.pooled[place], inRun[0])
		}
	}
}

// deal takes a place's next partition. It returns the place that is to lead it, and which of that one's ids.
func (d dealer) deal(place int32, idsOf func(place int32) int) (at int32, nth int) {
	all, dealt := d.all[place], d.dealt[place]
	if d.dealt[place]++; dealt < len(d.pooled[place]) {
		at = d.pooled[place][dealt]
		return at, d.set % idsOf(at)
	}
	ids := idsOf(place)
	used := min(max(all/fewestPartitions, 1), ids)
	if nth = dealt % used; used == 1 && all > compat.MaxPartitionsInTurn { // too many for one id and too few for two, so one thread must spin
		used, nth = 2, min(dealt/fewestPartitions, 1)
	}
	return place, (d.set*used + nth) % ids
}
