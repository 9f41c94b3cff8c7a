package producers

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"driftlog/internal/format"
)

// A Table is one partition's idempotent producers. Those that fall idle are spilled (spill.go).
//
// It is dense rows with an open-addressing index, under 100 bytes an entry. A Go map of the
// same entries takes up to 200, and is slower to copy for a checkpoint.
type Table struct {
	entries rows
	// index has one more than a position in entries, or 0. Its length is a power of two. The bits that no position needs
	// are a tag, from the id's hash, so a search loads no other producer's row: each would be a cache miss.
	index []uint32
}

// indexSeed keeps a client from choosing ids that all collide. Nothing that can be seen depends on it.
var indexSeed = maphash.MakeSeed()

// Since has the entries whose last batch is at an offset or later.
func (t *Table) Since(of format.Partition, since int64) format.ProducerTable {
	return t.SinceInto(nil, of, since)
}

// SinceInto copies them into a buffer, which it replaces if that might be too small.
func (t *Table) SinceInto(buffer []format.Producer, of format.Partition, since int64) format.ProducerTable {
	changed := slices.Grow(buffer[:0], t.entries.len)
	for _, entry := range t.entries.from(0) {
		if entry.Offset >= since {
			changed = append(changed, *entry)
		}
	}
	return format.ProducerTable{Partition: of, Producers: changed}
}

// Find returns nil for an unknown id. The entry moves when the table changes.
func (t *Table) Find(id int64) *format.Producer {
	if len(t.index) == 0 {
		return nil
	}
	mask := t.mask()
	for i, tag := t.home(id); t.index[i] != 0; i = (i + 1) & mask {
		if t.index[i]&^mask != tag {
			continue
		}
		if entry := t.entries.at(int(t.index[i]&mask) - 1); entry.ID == id {
			return entry
		}
	}
	return nil
}

// mask covers a place in the index, and so any position too.
func (t *Table) mask() uint32 { return uint32(len(t.index) - 1) }

// home is where the search for an id begins.
func (t *Table) home(id int64) (place, tag uint32) {
	hash := maphash.Comparable(indexSeed, id)
	return uint32(hash) & t.mask(), uint32(hash) &^ t.mask()
}

// enter takes an id that is not in the index.
func (t *Table) enter(id int64, position int) {
	i, tag := t.home(id)
	for t.index[i] != 0 {
		i = (i + 1) & t.mask()
	}
	t.index[i] = tag | uint32(position+1)
}

// reindex leaves the index between three eighths and three quarters full.
func (t *Table) reindex() {
	t.index = make([]uint32, 1<<bits.Len(uint(t.entries.len*4/3+1)))
	for i, entry := range t.entries.from(0) {
		t.enter(entry.ID, i)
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
	if t.entries.add(entry); t.entries.len*4 >= len(t.index)*3 {
		t.reindex()
	} else {
		t.enter(entry.ID, t.entries.len-1)
	}
}

// DropSpilled frees the memory of the entries that the spills have taken over.
func (t *Table) DropSpilled(spills format.Spills) {
	if t.entries.drop(spills.Replaces) {
		t.reindex()
	}
}

// Last returns up to so many of the entries that were added last.
func (t *Table) Last(most int) []format.Producer {
	last := make([]format.Producer, 0, min(most, t.entries.len))
	for _, entry := range t.entries.from(t.entries.len - cap(last)) {
		last = append(last, *entry)
	}
	return last
}

// Len is the number of entries.
func (t *Table) Len() int { return t.entries.len }

// RestoreAll takes a table from a checkpoint. It passes over what has been spilled since that was written.
func (t *Table) RestoreAll(stored format.ProducerTable, spills format.Spills) {
	for i := range stored.Producers {
		if entry := &stored.Producers[i]; !spills.Replaces(entry) {
			t.Restore(*entry)
		}
	}
}

// Adopt makes a table of one that a release carried. Idle times start afresh, since each lane has its own clock.
func Adopt(table format.ProducerTable, nowSeconds uint32) (t Table) {
	for _, entry := range table.Producers {
		entry.SeenSeconds = nowSeconds
		t.entries.add(entry)
	}
	t.reindex()
	return t
}
