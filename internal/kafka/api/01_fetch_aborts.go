package api

import (
	"cmp"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// inOrderMet sorts aborts, which come in the order of their markers, by where a reader of the batches first meets each.
// Most clients sort them anyway. KafkaJS takes one from the front of the list for each event at most, and would show the others' events.
func inOrderMet(aborts []format.Abort, batches [][]byte) []format.Abort {
	if len(aborts) < 2 {
		return aborts
	}
	unmet, met := map[int64][]format.Abort{}, make([]format.Abort, 0, len(aborts))
	for _, abort := range aborts {
		unmet[abort.Producer] = append(unmet[abort.Producer], abort)
	}
	for _, data := range batches {
		for b := batch.First(data); b != nil; b = batch.First(data) {
			data = data[len(b):]
			if own := unmet[b.ProducerID()]; len(own) > 0 && own[0].First <= b.BaseOffset() {
				met, unmet[b.ProducerID()] = append(met, own[0]), own[1:]
			}
		}
	}
	count := len(met)
	for _, own := range unmet {
		met = append(met, own...)
	}
	slices.SortFunc(met[count:], func(a, b format.Abort) int { return cmp.Compare(a.Marker, b.Marker) })
	return met
}
