package recovery

import "driftlog/internal/batch"

// A consumer that outlives the disaster may stand at an offset that is lost, and its fetch need not say which cluster it had that from.
// If new events took the lost offsets, it would pass over them in silence. So they begin beyond any offset that the old cluster
// can have given out, and spacers cover what lies between, as they do in an imported topic.

const (
	// maxEventsPerMilli is more than one partition takes.
	maxEventsPerMilli = 1000
	// roundOffsets makes it plain to a person which events are the new cluster's.
	roundOffsets = 1_000_000_000
)

// skipLostOffsets decides where each log's new events begin.
func (p *Plan) skipLostOffsets() {
	for _, l := range p.order {
		l.end = l.markedTo()
		if used := l.known + p.MaxLag.Milliseconds()*maxEventsPerMilli; used > l.cut && !p.ReuseOffsets {
			l.end = (max(used, l.end)/roundOffsets + 1) * roundOffsets
		}
	}
}

// markedTo is after the markers that the recovery adds.
func (l *log) markedTo() int64 { return l.cut + int64(len(l.openAtCut())) }

// closing returns the batches that follow the cut: the markers of the parts that are open there, and then the spacers.
func (l *log) closing() (batches []batch.Batch) {
	next := l.cut
	add := func(b batch.Batch) {
		b.Place(next, l.leaderEpoch()-1)
		batches, next = append(batches, b), b.NextOffset()
	}
	for _, p := range l.openAtCut() {
		add(batch.Marker(p.producer, p.epoch, p.commits(), -1))
	}
	for next < l.end {
		spacer := batch.Spacer(next, min(l.end, next+batch.MaxSpan), -1)
		spacer.Settle()
		add(spacer)
	}
	return batches
}
