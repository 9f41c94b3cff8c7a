package lane

import (
	"math"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

// A draft is the segment for the owner's next slot, still being filled.
type draft struct {
	cursors   []*cursor // of the partitions that have batches here
	recalled  []format.RecalledProducer
	groups    []format.ShardRecord
	placement format.Placement
	upkeep    *format.Upkeep
	// bytes is the size of the body, and headBytes the most that all this adds to the head.
	bytes, headBytes int
	batches          int
}

func (d *draft) changesLane() bool {
	return len(d.cursors) > 0 || len(d.groups) > 0 || d.placement.CatalogSlots > 0 || d.upkeep != nil
}

// cut empties the draft into a segment. It copies the clients' batches into a body, the only time that their bytes are copied.
func (d *draft) cut(segment *format.Segment, raisesAhead int32, merging func(format.TopicID) batch.Merging) []byte {
	segment.Runs, segment.Recalled, segment.ShardRecords, segment.Placement = make([]format.Run, 0, len(d.cursors)), d.recalled, d.groups, d.placement
	if d.upkeep != nil {
		segment.Upkeep = *d.upkeep
	}
	slices.SortFunc(d.cursors, func(a, b *cursor) int { return a.committed.Partition.Compare(b.committed.Partition) })
	body := make([]byte, 0, d.bytes)
	sequences := make([]format.Sequence, 0, d.batches)
	for _, c := range d.cursors {
		run := format.Run{Partition: c.committed.Partition, Base: c.drafted[0].Offset, MaxTimestamp: math.MinInt64}
		from, firstSequence, leaderEpoch := len(body), len(sequences), int32(segment.At.Epoch)+c.committed.EpochShift+raisesAhead
		for _, a := range c.drafted {
			body = append(body, a.Batch...)
			stored := batch.Batch(body[len(body)-len(a.Batch):])
			if stored.Place(a.Offset, leaderEpoch); stored.Positioned() {
				stored.Settle()
			} else if stored.LogAppendTime() {
				if merging(run.Partition.Topic) != (batch.Merging{}) { // a merged batch has one time, so the run has its last batch's
					a.AppendTime = c.appendTime
				}
				stored.SetMaxTimestamp(a.AppendTime)
			}
			run.MaxTimestamp = max(run.MaxTimestamp, stored.MaxTimestamp())
			if !a.Batch.Idempotent() || stored.Control() {
				continue
			}
			sequences = append(sequences, producers.SequenceOf(a.Batch, a.Digest, a.Offset))
		}
		run.Count, run.Sequences = c.end-run.Base, sequences[firstSequence:]
		run.Bytes, run.Checksum = int32(len(body)-from), format.Checksum(body[from:])
		run.Opened, run.Markers, c.opened, c.markers = c.opened, c.markers, nil, nil
		segment.Runs = append(segment.Runs, run)
		clear(c.drafted)
		c.drafted = c.drafted[:0]
	}
	*d = draft{cursors: d.cursors[:0]}
	return body
}
