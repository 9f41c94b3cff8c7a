package lane

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"driftlog/internal/format"
)

// producers is one partition's table of idempotent producers. Those that fall idle are spilled (spill.go).
//
// It is a dense slice with an open-addressing index, at most 91 bytes an entry. A Go map of the
// same entries takes up to 165, and cannot be copied for a checkpoint with one memmove.
type producers struct {
	entries []format.Producer
	index   []uint32 // one more than a position in entries, or 0; its length is a power of two
	// forgottenBelow is only handed on, to release 0.1.
	forgottenBelow uint64
}

// indexSeed keeps a client from choosing ids that all collide. Nothing that can be seen depends on it.
var indexSeed = maphash.MakeSeed()

// table has the entries whose last batch is at an offset or later.
func (p *producers) table(of format.Partition, since int64) format.ProducerTable {
	return format.ProducerTable{Partition: of, ForgottenBelow: p.forgottenBelow, Producers: p.since(since)}
}

// since copies the entries whose last batch is at an offset or later.
func (p *producers) since(offset int64) []format.Producer {
	if offset == 0 {
		return slices.Clone(p.entries)
	}
	var changed []format.Producer
	for i := range p.entries {
		if p.entries[i].Offset >= offset {
			changed = append(changed, p.entries[i])
		}
	}
	return changed
}

// find returns nil for an unknown id. The entry moves when the table changes.
func (p *producers) find(id int64) *format.Producer {
	if len(p.index) == 0 {
		return nil
	}
	if position := *p.cell(id); position != 0 {
		return &p.entries[position-1]
	}
	return nil
}

// cell is the place in the index that holds id, or would.
func (p *producers) cell(id int64) *uint32 {
	mask := uint64(len(p.index) - 1)
	for i := maphash.Comparable(indexSeed, id) & mask; ; i = (i + 1) & mask {
		if position := p.index[i]; position == 0 || p.entries[position-1].ID == id {
			return &p.index[i]
		}
	}
}

// reindex leaves the index between three eighths and three quarters full.
func (p *producers) reindex() {
	p.index = make([]uint32, 1<<bits.Len(uint(len(p.entries)*4/3+1)))
	for i := range p.entries {
		*p.cell(p.entries[i].ID) = uint32(i + 1)
	}
}

// record adds a committed batch, unless a checkpoint that was copied late already has it.
func (p *producers) record(s format.Sequence, nowSeconds uint32) {
	known := p.find(s.Producer)
	entry := after(known, s)
	entry.SeenSeconds = nowSeconds
	p.replace(known, entry)
}

// restore adds an entry from a checkpoint, a release or a spill, unless the table has a later one.
func (p *producers) restore(entry format.Producer) { p.replace(p.find(entry.ID), entry) }

func (p *producers) replace(known *format.Producer, entry format.Producer) {
	if known != nil {
		if entry.Offset > known.Offset {
			*known = entry
		}
		return
	}
	if p.entries = append(p.entries, entry); len(p.entries)*4 >= len(p.index)*3 {
		p.reindex()
	} else {
		*p.cell(entry.ID) = uint32(len(p.entries))
	}
}

// dropSpilled frees the memory of the entries that the spills have taken over.
func (p *producers) dropSpilled(spills format.Spills) {
	before := len(p.entries)
	p.entries = slices.DeleteFunc(p.entries, func(e format.Producer) bool { return spills.Replaces(&e) })
	if len(p.entries) < before {
		p.entries = slices.Clone(p.entries)
		p.reindex()
	}
}

// after returns a producer's entry once it has appended one more batch. Before its first, last is nil.
func after(last *format.Producer, s format.Sequence) format.Producer {
	next := format.Producer{ID: s.Producer, Epoch: s.Epoch, Offset: s.Offset, NextSequence: wrap(s.First + s.Count)}
	next.Counts[0] = s.Count
	if last == nil || last.Epoch != s.Epoch {
		return next
	}
	next.Overflowed = last.Overflowed
	for i := 0; i < format.RetryWindow && last.Counts[i] != 0; i++ {
		back := s.Offset - offsetOf(last, i)
		if i == len(next.Back) || back > math.MaxUint32 {
			next.Overflowed = true
			break
		}
		next.Counts[i+1], next.Back[i] = last.Counts[i], uint32(back)
	}
	return next
}

// offsetOf is where the producer's ith newest batch starts.
func offsetOf(p *format.Producer, i int) int64 {
	if i == 0 {
		return p.Offset
	}
	return p.Offset - int64(p.Back[i-1])
}

// wrap does arithmetic on sequences, which go from the largest int32 back to 0.
func wrap(sequence int32) int32 { return sequence & math.MaxInt32 }

// A verdict is what a batch is to its producer's earlier ones.
type verdict uint8

const (
	inOrder     verdict = iota
	retry               // of a batch whose offset is known
	oldRetry            // of a batch that only the log can tell of
	early               // something before it is missing
	midstream           // the first that the partition has of its producer, and yet not sequence 0
	tooLate             // from before such a first one
	overlapping         // neither new nor a retry
	oldEpoch
)

// judge compares a batch with its producer's entry, which is nil if there is none. For a retry
// it also returns the original's offset.
func judge(last *format.Producer, s format.Sequence) (verdict, int64) {
	switch {
	case last != nil && s.Epoch < last.Epoch:
		return oldEpoch, 0
	case last != nil && s.Epoch == last.Epoch:
		return judgeInEpoch(last, s)
	case s.First == 0:
		return inOrder, 0
	case last == nil:
		return midstream, 0
	}
	return early, 0
}

func judgeInEpoch(last *format.Producer, s format.Sequence) (verdict, int64) {
	behind := int64(wrap(last.NextSequence - s.First))
	if behind == 0 {
		return inOrder, 0
	}
	var remembered int64
	for i, count := range last.Counts {
		remembered += int64(count)
		if behind == remembered && count == s.Count {
			return retry, offsetOf(last, i)
		}
	}
	switch {
	case behind > math.MaxInt32/2:
		return early, 0
	case behind >= int64(s.Count) && (behind <= remembered || last.Overflowed):
		return oldRetry, 0
	case behind >= int64(s.Count):
		return tooLate, 0
	}
	return overlapping, 0
}
