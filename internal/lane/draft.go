package lane

import (
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// A draft is the segment for the owner's next slot, still being filled.
type draft struct {
	at        format.Position
	cursors   []*cursor // of the partitions that have batches here
	recalled  []format.RecalledProducer
	groups    []format.GroupRecord
	placement format.Placement
	upkeep    *format.Upkeep
	// bytes is the size of the body, and headBytes the most that all this adds to the head.
	bytes, headBytes int

	// waiters are answered when the slot is committed, or sooner by a probe if they came
	// before the draft changed anything.
	waiters []Outcome
	// arrived counts the waiters so far, answered or not. A probe has begun for the first probed.
	arrived, probed int
}

// successor is the empty draft for the slot after, sized as if the load will stay the same.
func (d *draft) successor() *draft {
	return &draft{
		at:      format.Position{Epoch: d.at.Epoch, Slot: d.at.Slot + 1},
		cursors: d.cursors[:0],
		waiters: make([]Outcome, 0, len(d.waiters)*5/4),
	}
}

func (d *draft) changesLane() bool {
	return len(d.cursors) > 0 || len(d.groups) > 0 || d.placement.CatalogSlots > 0 || d.upkeep != nil
}

func (d *draft) empty() bool { return !d.changesLane() && len(d.waiters) == 0 }

func (d *draft) wait(o Outcome) {
	d.waiters = append(d.waiters, o)
	d.arrived++
}

// confirm removes and returns those of the first n waiters that are still here.
func (d *draft) confirm(n int) []Outcome {
	n = max(0, n-(d.arrived-len(d.waiters)))
	confirmed := d.waiters[:n:n]
	d.waiters = d.waiters[n:]
	return confirmed
}

// assemble copies the clients' batches into a body, the only time that their bytes are copied.
func (d *draft) assemble(state *State) (*format.Segment, []byte) {
	segment := &format.Segment{
		Lane: state.Lane, At: d.at, Nonce: state.nonce,
		Runs: make([]format.Run, 0, len(d.cursors)), Recalled: d.recalled, Groups: d.groups, Placement: d.placement,
	}
	if d.upkeep != nil {
		segment.Upkeep = *d.upkeep
	}
	slices.SortFunc(d.cursors, func(a, b *cursor) int { return a.committed.Partition.Compare(b.committed.Partition) })
	body := make([]byte, 0, d.bytes)
	sequences := make([]format.Sequence, 0, len(d.waiters))
	for _, c := range d.cursors {
		run := format.Run{Partition: c.committed.Partition, Base: c.drafted[0].Offset, MaxTimestamp: c.drafted[0].Batch.MaxTimestamp()}
		from, firstSequence, leaderEpoch := len(body), len(sequences), int32(d.at.Epoch)+c.committed.EpochShift
		for _, a := range c.drafted {
			body = append(body, a.Batch...)
			batch.Batch(body[len(body)-len(a.Batch):]).Place(a.Offset, leaderEpoch)
			run.MaxTimestamp = max(run.MaxTimestamp, a.Batch.MaxTimestamp())
			if a.Batch.Idempotent() {
				sequences = append(sequences, sequenceOf(a.Batch, a.Offset))
			}
		}
		run.Count, run.Sequences = c.end-run.Base, sequences[firstSequence:]
		run.Bytes, run.Checksum = int32(len(body)-from), format.Checksum(body[from:])
		segment.Runs = append(segment.Runs, run)
		clear(c.drafted)
		c.drafted = c.drafted[:0]
	}
	return segment, body
}

func sequenceOf(b batch.Batch, offset int64) format.Sequence {
	return format.Sequence{Producer: b.ProducerID(), Epoch: b.ProducerEpoch(), First: b.BaseSequence(), Count: b.Count(), Offset: offset}
}
