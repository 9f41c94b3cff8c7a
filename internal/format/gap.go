package format

import (
	"cmp"
	"slices"
)

// A Gap is the offsets just before a partition's start that had only markers and aborted events. A reader that stands there has missed nothing that was committed.
// It is the same at both isolation levels, since Sarama asks at one level whether its commit is in range, and then reads at the other.
// Gaps are hints: a build that skips them tells that reader that it is out of range.
type Gap struct {
	// Hidden counts them.
	Hidden int64
}

// ReadableFrom is the least offset that is in range.
func (p *PartitionState) ReadableFrom() int64 { return max(p.Start-p.Parts.Gap.Hidden, 0) }

// An OpenGap is what a gap will be if all the parts that are open before the start are aborted. It is a hint too, and never changes.
// One commit voids it: a read_committed reader is before all those parts, so it has then missed an event.
type OpenGap struct {
	Hidden int64
	// Parts is how many those were when the partition ended at AsOf.
	Parts, AsOf int64
}

// OpenBefore counts the open parts that begin before an offset.
func (p *Parts) OpenBefore(offset int64) (count int64) {
	for _, open := range p.Open {
		if open.First < offset {
			count++
		}
	}
	return count
}

// MoveStart never moves it back. A trim that leaves it where it is may still know of a wider gap.
func (p *PartitionState) MoveStart(t Trim) {
	switch {
	case t.Start < p.Start:
		return
	case t.Start == p.Start:
		t.Gap.Hidden, t.OpenGap = max(t.Gap.Hidden, p.Parts.Gap.Hidden), cmp.Or(p.Parts.OpenGap, t.OpenGap)
	case t.Gap == (Gap{}) && t.Start == p.Parts.MarkedTo: // its writer could not read that marker, or is of an earlier build
		t.Gap = Gap{Hidden: 1}
	}
	p.Start, p.Parts.Gap, p.Parts.OpenGap = t.Start, t.Gap, t.OpenGap
	p.SettleGap()
}

// SettleGap follows any markers, including those between a trim's search and its commit. An abort that is only in packs by then passes for a commit.
func (p *PartitionState) SettleGap() {
	g := p.Parts.OpenGap
	if g == nil {
		return
	}
	open, aborted := p.Parts.OpenBefore(p.Start), int64(0)
	for _, abort := range AbortsIn(p.Parts.Aborts, g.AsOf, p.End) {
		if abort.First < p.Start {
			aborted++
		}
	}
	switch p.Parts.OpenGap = nil; {
	case open+aborted < g.Parts:
	case open == 0:
		p.Parts.Gap.Hidden = max(p.Parts.Gap.Hidden, g.Hidden)
	default:
		p.Parts.OpenGap = &OpenGap{g.Hidden, open, p.End}
	}
}

// DropHints leaves what an earlier build would have stored. It does not change the partitions' states, which may be shared.
func (c *Checkpoint) DropHints() {
	c.Needs, c.ClockMarks, c.Partitions = nil, nil, slices.Clone(c.Partitions)
	for i, p := range c.Partitions {
		if p.Parts.hasHints() || p.Parts.OpenGap != nil {
			plain := *p
			plain.Parts.MarkedTo, plain.Parts.Gap, plain.Parts.OpenGap, c.Partitions[i] = 0, Gap{}, nil, &plain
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

// taggedOpenGaps has those of some partitions or trims.
func taggedOpenGaps(tag uint64, items int, of func(i int) **OpenGap) tagged {
	return taggedSome(tag, items, func(i int) bool { return *of(i) != nil },
		func(e *Encoder, i int) {
			g := *of(i)
			e.Uint(uint64(g.Hidden))
			e.Uint(uint64(g.Parts))
			e.Uint(uint64(g.AsOf))
		},
		func(d *Decoder, i int) { *of(i) = &OpenGap{d.Uint62(), d.Uint62(), d.Uint62()} })
}

func taggedPartitionsOpenGaps(tag uint64, partitions []*PartitionState) tagged {
	return taggedOpenGaps(tag, len(partitions), func(i int) **OpenGap { return &partitions[i].Parts.OpenGap })
}

func taggedTrimsOpenGaps(tag uint64, trims []Trim) tagged {
	return taggedOpenGaps(tag, len(trims), func(i int) **OpenGap { return &trims[i].OpenGap })
}
