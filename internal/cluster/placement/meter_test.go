package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/timing"
)

// settle sheds until no lane wants to, and returns each lane's partitions and how many moves that took.
func settle(t *testing.T, lanes [][]int32, loads []int32) (_ [][]int32, moves int) {
	for ; moves < 100; moves++ {
		meters, shares := make([]*Meter, len(lanes)), make([]*share, len(lanes))
		for i, partitions := range lanes {
			holdings, segment := &format.Holdings{}, &format.Segment{}
			for _, index := range partitions {
				p := format.Partition{Index: index}
				holdings.Partitions = append(holdings.Partitions, format.HeldPartition{Partition: p})
				segment.Runs = append(segment.Runs, format.Run{Partition: p, Bytes: loads[index]})
			}
			meters[i] = NewMeter(holdings, -timing.Backlog)
			meters[i].Roll(0, false)
			meters[i].Add(segment)
			meters[i].Roll(time.Second, false)
			load := meters[i].Load()
			record := &Lane{Claim: format.Claim{Lane: format.LaneID(i), Holdings: holdings}}
			shares[i] = &share{busy: []*Lane{record}, load: load, steady: true}
		}
		var shed Shed
		var cargo fold.Cargo
		from := slices.IndexFunc(shares, func(s *share) bool {
			shed, _ = evenLoad(shares, s, false)
			cargo = meters[s.main()].Choose(shed)
			return !cargo.Empty()
		})
		if from < 0 {
			return lanes, moves
		}
		for _, p := range cargo.Partitions {
			lanes[from] = slices.DeleteFunc(lanes[from], func(index int32) bool { return index == p.Index })
			lanes[shed.To[0]] = append(lanes[shed.To[0]], p.Index)
		}
	}
	t.Fatal("partitions keep moving")
	return nil, 0
}

// dealt puts 512 partitions on the first of some lanes.
func dealt(used, lanes int) [][]int32 {
	partitions := make([][]int32, lanes)
	for index := range int32(512) {
		partitions[int(index)%used] = append(partitions[int(index)%used], index)
	}
	return partitions
}

func TestNewLanesFillToNearTheMean(t *testing.T) {
	loads, total := make([]int32, 512), 0
	for i := range loads {
		loads[i] = 100_000 + 6_000_000/int32(i+1)
		total += int(loads[i])
	}
	lanes, moves := settle(t, dealt(3, 12), loads)
	for _, partitions := range lanes {
		load := 0
		for _, index := range partitions {
			load += int(loads[index])
		}
		if load*12*10 > total*13 {
			t.Errorf("after %d moves a lane has %d of %d", moves, load, total)
		}
	}
}

func TestHotPartitionsEndUpApart(t *testing.T) {
	for _, count := range []int{4, 5, 6, 8, 12} {
		loads := slices.Repeat([]int32{120_000}, 512)
		for i := range 4 {
			loads[i*count] = 10_000_000
		}
		lanes, _ := settle(t, dealt(count, count), loads)
		for _, partitions := range lanes {
			if hot := slices.DeleteFunc(partitions, func(index int32) bool { return loads[index] < 10_000_000 }); len(hot) > 1 {
				t.Errorf("of %d lanes, one keeps the hot partitions %v", count, hot)
			}
		}
	}
}

func TestAnEvenClusterAndOneHugePartitionStayPut(t *testing.T) {
	loads := slices.Repeat([]int32{120_000}, 512)
	if _, moves := settle(t, dealt(8, 8), loads); moves > 0 {
		t.Errorf("%d moves in an even cluster", moves)
	}
	loads[0] = 100_000_000
	if lanes, _ := settle(t, dealt(8, 8), loads); !slices.Contains(lanes[0], 0) {
		t.Error("a partition that fits nowhere has moved")
	}
}

// metered is a lane with one partition.
type metered struct {
	*Meter
	now time.Duration
}

// commit does so at a rate for some time, with an owner that is well, and returns the least and the most load meanwhile.
func (m *metered) commit(worths float64, d time.Duration) (least, most float64) {
	least = math.Inf(1)
	for end := m.now + d; m.now < end; {
		m.now += MeterInterval
		m.Add(&format.Segment{Runs: []format.Run{{Bytes: int32(worths * DefaultLaneLoad * MeterInterval.Seconds())}}})
		m.Roll(m.now, false)
		load := float64(m.Load()) / DefaultLaneLoad
		least, most = min(least, load), max(most, load)
	}
	return least, most
}

func TestALoadShowsNeitherAStallNorItsBacklogButDoesShowARiseAndAFall(t *testing.T) {
	m := &metered{Meter: NewMeter(&format.Holdings{Partitions: make([]format.HeldPartition, 1)}, 0)}
	m.commit(8, 2*time.Minute)
	least, _ := m.commit(0, 4*time.Second)
	if _, most := m.commit(40, time.Second); least < 7.9 || most > 8.1 {
		t.Errorf("a stall took a load of 8 from %.1f to %.1f", least, most)
	}
	m.commit(8, time.Minute)
	if _, most := m.commit(40, 2*time.Second); most < 30 {
		t.Errorf("2 s after it rose to 40, it was %.1f", most)
	}
	if least, _ := m.commit(0, 20*time.Second); least > 1 {
		t.Errorf("20 s after it had gone, it was %.1f", least)
	}
}
