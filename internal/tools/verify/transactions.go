package verify

import (
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// What read_committed hides follows from headers alone. Here those are held to the batches that consumers get.

// markersIn returns those among some sound batches. An importer's spacers end no transaction.
func markersIn(data []byte) (markers []format.Marker) {
	for b := range batch.All(data) {
		if b.Control() && !b.Imported() {
			markers = append(markers, format.Marker{Producer: b.ProducerID(), Offset: b.BaseOffset(), Commit: b.Commits()})
		}
	}
	return markers
}

// checkParts checks that a run has the markers that its header lists, and that each part it opens begins with a batch of that transaction.
func checkParts(run *format.Run, data []byte) error {
	begins := func(p format.OpenPart) bool {
		b := batch.First(batch.From(data, p.First))
		return b != nil && b.BaseOffset() == p.First && b.Transactional() && !b.Control() && b.ProducerID() == p.Producer && b.ProducerEpoch() == p.Epoch
	}
	if !slices.Equal(markersIn(data), run.Markers) || slices.ContainsFunc(run.Opened, func(p format.OpenPart) bool { return !begins(p) }) {
		return format.Damaged("the wrong transactions for offsets %d to %d of partition %v", run.Base, run.Base+run.Count-1, run.Partition)
	}
	return nil
}

// checkAborts checks that each abort in a pack's head has its marker in a chunk. It notes the markers that have no abort,
// which is right only if they were before the partition's start when they were packed.
func (p *pack) checkAborts(partition format.Partition, listed []format.Abort, data []byte) error {
	for _, marker := range markersIn(data) {
		switch {
		case marker.Commit:
		case len(listed) > 0 && listed[0].Marker == marker.Offset && listed[0].Producer == marker.Producer:
			listed = listed[1:]
		default:
			p.unlistedAborts = append(p.unlistedAborts, extent{partition, marker.Offset, marker.Offset + 1})
		}
	}
	if len(listed) > 0 {
		return format.Damaged("lists an abort at offset %d of partition %v, where there is no such marker", listed[0].Marker, partition)
	}
	return nil
}

// checkListedAborts is for a section that a partition's index leads to.
func (t *trail) checkListedAborts(found *pack, ref format.Ref) {
	name := t.p.Partition
	if found.reaches[name] != ref.AbortReach {
		t.suspect(ref.Pack.Key(), format.Damaged("does not have the aborts that the index of partition %v describes", name), ref.End, ref.End)
	}
	for _, marker := range found.unlistedAborts {
		if marker.partition == name && marker.base >= max(t.p.Start, t.cleanTo) {
			t.suspect(ref.Pack.Key(), format.Damaged("does not list the abort at offset %d of partition %v", marker.base, name), ref.End, ref.End)
		}
	}
}
