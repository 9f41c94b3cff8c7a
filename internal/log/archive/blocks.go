package archive

import (
	"container/list"

	"driftlog/internal/format"
)

// A block is a chunk in the Reader's memory, or on its way there.
type block struct {
	ref     format.Ref
	batches []byte // never change once they are set
	err     error
	pins    int
	waiting []*replay     // to wake when it has loaded
	unused  *list.Element // set while the block may be evicted
}

func (b *block) loading() bool { return b.batches == nil && b.err == nil }

// costOf is the memory that a chunk takes as a block.
func costOf(chunk format.Ref) int64 { return chunk.Bytes + entryBytes }

// blocks is the Reader's memory. A block that a cursor has yet to pass is pinned, and is not
// evicted: that is what stops replays from thrashing. The rest are kept, while there
// is room, for readers that are a little behind.
type blocks struct {
	maxBytes               int64
	usedBytes, unusedBytes int64
	byPlace                map[place]*block
	unused                 list.List // the least recently used first
}

func (m *blocks) has(chunk format.Ref) bool { return m.byPlace[placeOf(chunk)] != nil }

// hasRoom is always true if nothing is pinned, so that no chunk is too large to be read.
func (m *blocks) hasRoom(bytes, withinBytes int64) bool {
	pinned := m.usedBytes - m.unusedBytes
	return pinned == 0 || pinned+bytes <= withinBytes
}

// take evicts as much as it must.
func (m *blocks) take(bytes int64) {
	for m.usedBytes += bytes; m.usedBytes > m.maxBytes && m.unused.Len() > 0; {
		b := m.unused.Front().Value.(*block)
		m.pin(b)
		m.forget(b)
	}
}

// add makes a block that is loading, and pins it for the load.
func (m *blocks) add(chunk format.Ref) *block {
	b := &block{ref: chunk, pins: 1}
	m.byPlace[placeOf(chunk)] = b
	m.take(costOf(chunk))
	return b
}

func (m *blocks) pin(b *block) {
	if b.pins++; b.unused != nil {
		m.unused.Remove(b.unused)
		b.unused, m.unusedBytes = nil, m.unusedBytes-costOf(b.ref)
	}
}

func (m *blocks) unpin(b *block) {
	if b.pins--; b.pins == 0 && b.err == nil {
		b.unused, m.unusedBytes = m.unused.PushBack(b), m.unusedBytes+costOf(b.ref)
	}
}

// forget removes a pinned block, so that the next reader asks the store again.
func (m *blocks) forget(b *block) {
	delete(m.byPlace, placeOf(b.ref))
	m.usedBytes -= costOf(b.ref)
}
