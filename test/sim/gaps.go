package sim

import (
	"bytes"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/log/lane"
)

// inRange reports whether a node may serve a read, by the offsets that it has given with its answer.
func (w *world) inRange(r *lane.Read) bool {
	return r.Offset >= 0 && r.Offset <= r.End && !w.missesEvents(r)
}

// missesEvents reports whether a reader has an event between its offset and the start, other than an aborted one.
func (w *world) missesEvents(r *lane.Read) bool {
	l := w.truth.log(r.Partition)
	for offset := r.Offset; offset < r.Start; offset++ {
		if b := l.from(offset)[0]; b.Control() || l.cleanedAway(offset) {
			continue
		} else if !b.Transactional() || w.transactions.writes[b.FirstTimestamp()].part.fate != aborted {
			return true
		}
	}
	return false
}

// misjudgesRange is for a read that has been judged after a confirmation. A gap is a hint, so a reader in one may be refused.
func (w *world) misjudgesRange(r *lane.Read) bool {
	if r.Err == nil {
		return !w.inRange(r)
	}
	return r.Start <= r.Offset && r.Offset <= r.End
}

// judgeCrossing is for a read from before the start, which gets one marker.
func (n *node) judgeCrossing(r *lane.Read) (next int64) {
	if r.Bytes == 0 {
		return r.Offset
	} else if len(r.Batches) != 1 || !bytes.Equal(r.Batches[0], lane.MarkerAt(r.Start-1, n.epochOfCrossing(r))) {
		n.failf("wrong read: %v serves %v from %d, and it starts at %d", n, r.Partition, r.Offset, r.Start)
	}
	return r.Start
}

// epochOfCrossing is that of the batch before the start. If a partition may have forgotten that, the marker may have a later batch's.
func (n *node) epochOfCrossing(r *lane.Read) int32 {
	const remembered = 32
	var epochs []int32
	for _, b := range n.truth.log(r.Partition).from(r.Start - 1) {
		epochs = append(epochs, b.LeaderEpoch())
	}
	epochs = slices.Compact(epochs)
	if given := batch.Batch(r.Batches[0]).LeaderEpoch(); slices.Contains(epochs[:max(1, len(epochs)+1-remembered)], given) {
		return given
	}
	return epochs[0]
}
