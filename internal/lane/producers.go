package lane

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"driftlog/internal/format"
)

// producers is one partition's table of idempotent producers.
//
// It is a dense slice with an open-addressing index, at most 91 bytes an entry. A Go map of the
// same entries takes up to 165, and cannot be copied for a checkpoint with one memmove.
type producers struct {
	entries []format.Producer
	index   []uint32 // one more than a position in entries, or 0; its length is a power of two
	// forgottenBelow is above every id that has been forgotten.
	forgottenBelow uint64
	sweptSeconds   uint32
}

// indexSeed keeps a client from choosing ids that all collide. Nothing that can be seen depends on it.
var indexSeed = maphash.MakeSeed()

func restoreProducers(t format.ProducerTable) producers {
	p := producers{entries: t.Producers, forgottenBelow: t.ForgottenBelow}
	p.reindex()
	return p
}

func (p *producers) snapshot(of format.Partition) format.ProducerTable {
	return format.ProducerTable{Partition: of, ForgottenBelow: p.forgottenBelow, Producers: slices.Clone(p.entries)}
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
	if known := p.find(s.Producer); known != nil {
		if s.Offset > known.Offset {
			*known = after(known, s)
			known.SeenSeconds = nowSeconds
		}
		return
	}
	entry := after(nil, s)
	entry.SeenSeconds = nowSeconds
	p.entries = append(p.entries, entry)
	if len(p.entries)*4 >= len(p.index)*3 {
		p.reindex()
	} else {
		*p.cell(s.Producer) = uint32(len(p.entries))
	}
}

// forget drops the producers last seen before a time. It reads the whole table, so it does
// that only a few times in an entry's life.
func (p *producers) forget(beforeSeconds, nowSeconds uint32) {
	const sweepsPerLife = 8
	if beforeSeconds == 0 || nowSeconds-p.sweptSeconds <= (nowSeconds-beforeSeconds)/sweepsPerLife {
		return
	}
	p.sweptSeconds = nowSeconds
	before := len(p.entries)
	p.entries = slices.DeleteFunc(p.entries, func(e format.Producer) bool {
		idle := e.SeenSeconds < beforeSeconds
		if idle {
			p.forgottenBelow = max(p.forgottenBelow, uint64(e.ID)+1)
		}
		return idle
	})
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
	oldRetry            // of events that are stored, at offsets that are not known
	early               // something before it is missing
	unknownPast         // its producer may have been forgotten, so nothing is known
	overlapping         // neither new nor a retry
	oldEpoch
)

// judge compares a batch with its producer's entry, which is nil if there is none. For a retry
// it also returns the original's offset.
func (p *producers) judge(last *format.Producer, s format.Sequence) (verdict, int64) {
	switch {
	case last != nil && s.Epoch < last.Epoch:
		return oldEpoch, 0
	case last != nil && s.Epoch == last.Epoch:
		return judgeInEpoch(last, s)
	case s.First == 0:
		return inOrder, 0
	case last == nil && uint64(s.Producer) < p.forgottenBelow:
		return unknownPast, 0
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
	}
	return overlapping, 0
}
