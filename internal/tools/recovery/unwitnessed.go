package recovery

import (
	"cmp"
	"maps"
	"slices"

	"driftlog/internal/catalog"
)

// Without its record, nothing says which parts a transaction had. They share an epoch, which before KIP-890 a producer's other
// transactions do too. So all that an epoch has is one block, which stands or falls together, except where a boundary is proven.

type producerEpoch struct {
	producer int64
	epoch    int16
}

func (j *judgement) addUnwitnessed() {
	if j.KeepUnproven {
		return
	}
	byEpoch, erasOf := map[producerEpoch][]*txnPart{}, map[int64][]*era{}
	var firstProducer int64
	if j.settledBefore() > 0 {
		firstProducer = j.last.FirstIDBlock * catalog.IDsPerBlock
	}
	add := func(p *txnPart) {
		if key := (producerEpoch{p.producer, p.epoch}); !p.witnessed && p.fate != aborted && p.producer >= firstProducer {
			byEpoch[key] = append(byEpoch[key], p)
		}
	}
	for _, l := range j.order {
		for _, p := range l.parts {
			add(p)
		}
	}
	for _, h := range j.shards {
		for p := range maps.Values(h.chosen.parts) {
			add(p)
		}
		for _, e := range h.dated {
			for producer := range e.producers {
				erasOf[producer] = h.dated
			}
		}
	}
	for key, parts := range byEpoch {
		j.addBlocks(parts, erasOf[key.producer])
	}
}

// addBlocks takes the parts of one epoch, and the eras of its shard if it is known which that is.
func (j *judgement) addBlocks(parts []*txnPart, eras []*era) {
	for _, p := range parts {
		p.early = p.fate == committed && j.horizon.has(p.within, p.by)
		for _, e := range eras {
			if enlistedAt, inherited := e.inherits(p); inherited && p.fate == open {
				p.at = min(p.at, enlistedAt) // its marker may have been held up for any time
			}
			p.early = p.early || e.endedAfter(p) && (e.gaveOut(p.producer) || j.horizon.has(e.endsWith, e.begunBy))
		}
	}
	blocks := splitAtSilences(parts)
	for _, e := range slices.Backward(eras) {
		var split []*txn
		for _, t := range blocks {
			split = append(split, e.split(t)...)
		}
		blocks = split
	}
	for _, t := range blocks {
		t.lacking = slices.ContainsFunc(t.parts, func(p *txnPart) bool { return !p.early })
		if t.at = t.parts[0].at - markerSpread; t.follows != nil {
			t.at = max(t.at, t.follows.wholeAt)
		}
	}
	j.txns = append(j.txns, blocks...)
}

// splitAtSilences begins a block wherever no marker has been written for longer than those of one transaction can be apart.
// Each has its parts in the order of their times.
func splitAtSilences(parts []*txnPart) (blocks []*txn) {
	slices.SortFunc(parts, func(a, b *txnPart) int { return cmp.Compare(a.at, b.at) })
	var by int64
	for _, p := range parts {
		if len(blocks) == 0 || p.at > by+markerSpread {
			blocks = append(blocks, &txn{})
		}
		t := blocks[len(blocks)-1]
		t.parts, by = append(t.parts, p), max(by, p.by)
	}
	return blocks
}

// split parts the transactions from before an era from those after it. Any that committed within it is witnessed.
// It leaves a block as it is unless every part is proven to be on one side.
func (e *era) split(t *txn) []*txn {
	earlier, later := &txn{follows: t.follows}, &txn{follows: e}
	for _, p := range t.parts {
		switch {
		case e.endedAfter(p):
			earlier.parts = append(earlier.parts, p)
		case e.beganBefore(p):
			later.parts = append(later.parts, p)
		default:
			return []*txn{t}
		}
	}
	return slices.DeleteFunc([]*txn{earlier, later}, func(t *txn) bool { return len(t.parts) == 0 })
}

// endedAfter reports whether a part's transaction had surely committed by the end of the era.
func (e *era) endedAfter(p *txnPart) bool { return p.fate == committed && e.has(p.within, p.by) }

// beganBefore reports whether a part's transaction had surely not committed when the era began.
// If it had, its markers would have been written by then, or else the era's first state would have had them as due.
func (e *era) beganBefore(p *txnPart) bool {
	if _, inherited := e.inherits(p); inherited {
		return false
	}
	return e.gaveOut(p.producer) || p.at >= e.begunBy || p.fate == open && p.within != nil && p.within == e.endsWith
}

// gaveOut reports whether a producer's id is from within the era.
func (e *era) gaveOut(producer int64) bool {
	return e.producers[producer] && !e.stays[0].knew[producer]
}

// inherits reports whether a part may be one whose marker was due when the era began, and a time before its commit.
func (e *era) inherits(p *txnPart) (at int64, inherited bool) {
	at = forever
	for _, due := range e.stays[0].witness.Inherited {
		if due.Producer == p.producer && due.Place == p.place && (due.First == p.first || !p.begun) {
			at, inherited = min(at, due.EnlistedMillis), true
		}
	}
	return at, inherited
}
