package format

import "slices"

// A Gap is the offsets just before a partition's start that had only markers and aborted events. A reader that stands there has missed nothing that was committed.
// It is the same at both isolation levels, since Sarama asks at one level whether its commit is in range, and then reads at the other.
// Gaps are hints: a build that skips them tells that reader that it is out of range.
type Gap struct {
	// Hidden counts them.
	Hidden int64
}

// ReadableFrom is the least offset that is in range.
func (p *PartitionState) ReadableFrom() int64 { return max(p.Start-p.Parts.Gap.Hidden, 0) }

// MoveStart never moves it back.
func (p *PartitionState) MoveStart(t Trim) {
	if t.Start <= p.Start {
		return
	}
	if t.Gap == (Gap{}) && t.Start == p.Parts.MarkedTo { // its writer could not read that marker, or is of an earlier build
		t.Gap = Gap{Hidden: 1}
	}
	p.Start, p.Parts.Gap = t.Start, t.Gap
}

// DropHints leaves what an earlier build would have stored. It does not change the partitions' states, which may be shared.
func (c *Checkpoint) DropHints() {
	c.Needs, c.Partitions = nil, slices.Clone(c.Partitions)
	for i, p := range c.Partitions {
		if p.Parts.hasHints() {
			plain := *p
			plain.Parts.MarkedTo, plain.Parts.Gap, c.Partitions[i] = 0, Gap{}, &plain
		}
	}
}

func (p *Parts) hasHints() bool { return p.MarkedTo > 0 || p.Gap != Gap{} }

// gap is stored twice. Commit 5d572859 takes the second for read_uncommitted.
func (e *Encoder) gap(g Gap) {
	e.Uint(uint64(g.Hidden))
	e.Uint(uint64(g.Hidden))
}

func (d *Decoder) gap() Gap {
	hidden := d.Uint62()
	d.UintUpTo(uint64(hidden))
	return Gap{Hidden: hidden}
}

// taggedGaps has those of each partition that an object describes, with how far it has markers.
func taggedGaps(tag uint64, partitions []*PartitionState) tagged {
	return taggedSome(tag, len(partitions), func(i int) bool { return partitions[i].Parts.hasHints() },
		func(e *Encoder, i int) {
			e.Uint(uint64(partitions[i].Parts.MarkedTo))
			e.gap(partitions[i].Parts.Gap)
		},
		func(d *Decoder, i int) {
			p := &partitions[i].Parts
			p.MarkedTo, p.Gap = d.Uint62(), d.gap()
		})
}

// taggedTrimGaps has the one that each trim leaves.
func taggedTrimGaps(tag uint64, trims []Trim) tagged {
	return taggedSome(tag, len(trims), func(i int) bool { return trims[i].Gap != Gap{} },
		func(e *Encoder, i int) { e.gap(trims[i].Gap) }, func(d *Decoder, i int) { trims[i].Gap = d.gap() })
}
