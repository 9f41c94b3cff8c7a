package sim

import (
	"bytes"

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
	} else if len(r.Batches) != 1 || !bytes.Equal(r.Batches[0], lane.MarkerAt(r.Start-1, batch.Batch(r.Batches[0]).LeaderEpoch())) {
		n.failf("wrong read: %v serves %v from %d, and it starts at %d", n, r.Partition, r.Offset, r.Start)
	}
	return r.Start
}
