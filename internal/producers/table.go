package producers

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"driftlog/internal/format"
)

// A Table is one partition's idempotent producers. Those that fall idle are spilled (spill.go).
//
// It is a dense slice with an open-addressing index, under 100 bytes an entry. A Go map of the
// same entries takes up to 200, and cannot be copied for a checkpoint with one memmove.
type Table struct {
	entries []format.Producer
	index   []uint32 // one more than a position in entries, or 0; its length is a power of two
	// forgottenBelow is only handed on, to release 0.1.
	forgottenBelow uint64
}

// indexSeed keeps a client from choosing ids that all collide. Nothing that can be seen depends on it.
var indexSeed = maphash.MakeSeed()

// Since has the entries whose last batch is at an offset or later.
func (t *Table) Since(of format.Partition, since int64) format.ProducerTable {
	return t.SinceInto(nil, of, since)
}

// SinceInto copies them into a buffer, which it replaces if that might be too small.
func (t *Table) SinceInto(buffer []format.Producer, of format.Partition, since int64) format.ProducerTable {
	changed := slices.Grow(buffer[:0], len(t.entries))
	for i := range t.entries {
		if t.entries[i].Offset >= since {
			changed = append(changed, t.entries[i])
		}
	}
	return format.ProducerTable{Partition: of, ForgottenBelow: t.forgottenBelow, Producers: changed}
}

// Find returns nil for an unknown id. The entry moves when the table changes.
func (t *Table) Find(id int64) *format.Producer {
	if len(t.index) == 0 {
		return nil
	}
	if position := *t.cell(id); position != 0 {
		return &t.entries[position-1]
	}
	return nil
}

// cell is the place in the index that holds id, or would.
func (t *Table) cell(id int64) *uint32 {
	mask := uint64(len(t.index) - 1)
	for i := maphash.Comparable(indexSeed, id) & mask; ; i = (i + 1) & mask {
		if position := t.index[i]; position == 0 || t.entries[position-1].ID == id {
			return &t.index[i]
		}
	}
}

// reindex leaves the index between three eighths and three quarters full.
func (t *Table) reindex() {
	t.index = make([]uint32, 1<<bits.Len(uint(len(t.entries)*4/3+1)))
	for i := range t.entries {
		*t.cell(t.entries[i].ID) = uint32(i + 1)
	}
}

// Record adds a committed batch, unless a checkpoint that was copied late already has it.
func (t *Table) Record(s format.Sequence, nowSeconds uint32) {
	known := t.Find(s.Producer)
	entry := After(known, s)
	entry.SeenSeconds = nowSeconds
	t.replace(known, entry)
}

// Restore adds an entry from a checkpoint, a release or a spill, unless the table has a later one.
func (t *Table) Restore(entry format.Producer) { t.replace(t.Find(entry.ID), entry) }

func (t *Table) replace(known *format.Producer, entry format.Producer) {
	if known != nil {
		if entry.Offset > known.Offset {
			*known = entry
		}
		return
	}
	if len(t.entries) == cap(t.entries) { // append would leave a quarter spare
		t.entries = append(make([]format.Producer, 0, len(t.entries)+len(t.entries)/10+4), t.entries...)
	}
	if t.entries = append(t.entries, entry); len(t.entries)*4 >= len(t.index)*3 {
		t.reindex()
	} else {
		*t.cell(entry.ID) = uint32(len(t.entries))
	}
}

// DropSpilled frees the memory of the entries that the spills have taken over.
func (t *Table) DropSpilled(spills format.Spills) {
	before := len(t.entries)
	t.entries = slices.DeleteFunc(t.entries, func(e format.Producer) bool { return spills.Replaces(&e) })
	if len(t.entries) < before {
		t.entries = slices.Clone(t.entries)
		t.reindex()
	}
}

// Last returns up to so many of the entries that were added last. The caller must not keep or change them.
func (t *Table) Last(most int) []format.Producer { return t.entries[max(0, len(t.entries)-most):] }

// Len is the number of entries.
func (t *Table) Len() int { return len(t.entries) }

// RestoreAll takes a table from a checkpoint. It passes over what has been spilled since that was written.
func (t *Table) RestoreAll(stored format.ProducerTable, spills format.Spills) {
	t.forgottenBelow = stored.ForgottenBelow
	for i := range stored.Producers {
		if entry := &stored.Producers[i]; !spills.Replaces(entry) {
			t.Restore(*entry)
		}
	}
}

// Adopt makes a table of one that a release carried. Idle times start afresh, since each lane has its own clock.
func Adopt(table format.ProducerTable, nowSeconds uint32) (t Table) {
	t.entries, t.forgottenBelow = slices.Clone(table.Producers), table.ForgottenBelow
	for i := range t.entries {
		t.entries[i].SeenSeconds = nowSeconds
	}
	t.reindex()
	return t
}
