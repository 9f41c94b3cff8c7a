package routing

import (
	"iter"
	"slices"

	"driftlog/internal/format"
)

// A Place is where a partition is.
type Place struct {
	Lane        format.LaneID
	LeaderEpoch int32
	// Released says that it has left the lane, and is not known to have arrived.
	Released bool
}

// Places has a list for each topic, by partition. Every fetch looks up all its partitions here, and in a wide
// cluster a map of them would take three times the memory, and miss the processor's caches.
type Places map[format.TopicID][]Place

// nowhere fills the gaps in those lists.
var nowhere = Place{Lane: -1}

// maxIndex is more than a cluster has partitions, and keeps a damaged statement from taking much memory.
const maxIndex = 1 << 20

func (ps Places) Of(p format.Partition) (_ Place, known bool) {
	if list := ps[p.Topic]; uint(p.Index) < uint(len(list)) && list[p.Index] != nowhere {
		return list[p.Index], true
	}
	return Place{}, false
}

// Set is for a view that is being made.
func (ps Places) Set(p format.Partition, place Place) {
	if uint(p.Index) > maxIndex {
		return
	}
	list := ps[p.Topic]
	if lacking := int(p.Index) + 1 - len(list); lacking > 0 {
		list = slices.Grow(list, lacking)
		for range lacking {
			list = append(list, nowhere)
		}
		ps[p.Topic] = list
	}
	list[p.Index] = place
}

// All yields them in no order.
func (ps Places) All() iter.Seq2[format.Partition, Place] {
	return func(yield func(format.Partition, Place) bool) {
		for topic, list := range ps {
			for index, place := range list {
				if place != nowhere && !yield(format.Partition{Topic: topic, Index: int32(index)}, place) {
					return
				}
			}
		}
	}
}
