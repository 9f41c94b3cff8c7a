package steer

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

func TestAClientStaysWideWhileItIsBusyAndThereIsABoundToThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wide WideClients
		for key := range uint64(2 * format.MaxWideClients) {
			wide.Note(compat.Client{Key: key}, compat.WindowUse{Acks: compat.SpanAcks, InTurn: []format.Partition{{}}}, time.Now())
		}
		if keys := wide.Keys(time.Now()); len(keys) != format.MaxWideClients {
			t.Errorf("%d are wide", len(keys))
		}
		time.Sleep(keptFor / 2)
		wide.Note(compat.Client{Key: 1}, compat.WindowUse{Acks: keptAcks}, time.Now())
		wide.Note(compat.Client{Key: 2}, compat.WindowUse{Acks: compat.SpanAcks}, time.Now())
		if time.Sleep(keptFor/2 + time.Second); !slices.Equal(wide.Keys(time.Now()), []uint32{1}) {
			t.Errorf("%v are still wide", wide.Keys(time.Now()))
		}
	})
}

// librdkafka's thread spins at a broker with fewer than six busy partitions, and with more than nine they wait long.
func TestAWideMapLeavesAtMostOneBrokerOfAPlaceWithFewPartitionsAndNoneWithMany(t *testing.T) {
	const ids = 16
	for partitions := 1; partitions <= ids*compat.MaxPartitionsInTurn; partitions++ {
		d, shares := newDealer(7, 3), make([]int, ids)
		d.all[1] = partitions
		for range partitions {
			_, nth := d.deal(1, func(int32) int { return ids })
			shares[nth]++
		}
		few := len(slices.DeleteFunc(slices.Clone(shares), func(share int) bool { return share == 0 || share >= 6 }))
		if few > 1 || few > 0 && partitions >= 12 || slices.Max(shares) > 9 {
			t.Errorf("%d partitions are dealt as %v", partitions, shares)
		}
	}
}

func TestAProducerOfALargeTopicIsListedMoreBrokersAndKeepsThem(t *testing.T) {
	var wide WideClients
	for _, c := range []struct {
		index  int32
		listed int
	}{{100, WideConnections}, {500, 2 * WideConnections}, {100, 2 * WideConnections}} {
		use := compat.WindowUse{Acks: 1, InTurn: []format.Partition{{Index: c.index}}}
		if width, _ := wide.Note(compat.Client{}, use, time.Now()); width.listed() != c.listed {
			t.Errorf("after partition %d it is listed %d", c.index, width.listed())
		}
	}
}

func TestPlacesWithFewPartitionsPoolThemAndAClientKeepsTwoPlaces(t *testing.T) {
	const places = 16
	for partitions := 2; partitions <= 8*places; partitions++ {
		d, shares, used := newDealer(7, 1), map[[2]int]int{}, map[int32]bool{}
		for i := range int32(partitions) {
			d.all[i%places]++
		}
		d.pool()
		for i := range int32(partitions) {
			at, nth := d.deal(i%places, func(int32) int { return 4 })
			if shares[[2]int{int(at), nth}]++; d.all[i%places] >= 6 && at != i%places {
				t.Errorf("of %d partitions, one of a place that has enough goes to another", partitions)
			}
			used[at] = true
		}
		sizes := slices.Sorted(maps.Values(shares))
		if len(used) < 2 || len(sizes) > 2 && sizes[2] < 6 || slices.Max(sizes) > 9 {
			t.Errorf("%d partitions are dealt as %v", partitions, shares)
		}
	}
}
