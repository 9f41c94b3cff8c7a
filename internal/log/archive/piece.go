package archive

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"unsafe"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ErrMissing means that the index points at a pack that is not in the store. That is damage,
// unless the index has changed since.
var ErrMissing = format.Damaged("missing")

// A place identifies the bytes that a ref points at.
type place struct {
	pack format.PackID
	at   int64
}

func placeOf(ref format.Ref) place { return place{ref.Pack, ref.At} }

func getRequest(ref format.Ref, class store.Class) store.Request {
	return store.Request{Op: store.Get, Class: class, Key: ref.Pack.Key(), Range: store.Range{Offset: ref.At, Length: ref.Length}}
}

// checked returns what a get brought, or an error unless that is what ref points at.
func checked(ref format.Ref, got store.Result) ([]byte, error) {
	if got.Absent() {
		return nil, format.InObject(ref.Pack.Key(), ErrMissing)
	}
	return store.Decode(got, func(data []byte) ([]byte, error) { return data, ref.Check(data) })
}

// A piece is what a ref points at, checked and decoded: a page, a pack's head, or a chunk.
type piece struct {
	sections []format.Section // in partition order; a page has one
	aborts   map[format.Partition][]format.Abort
	ages     map[format.Partition][]format.Age
	floor    int64
	batches  []byte
	err      error // if it could not be read
}

func pieceOf(head *format.Pack) *piece {
	return &piece{sections: head.Sections, aborts: head.Aborts, ages: head.Ages, floor: head.Floor}
}

// openPiece is for a page or a head.
func openPiece(ref format.Ref, got store.Result) (*piece, error) {
	data, err := checked(ref, got)
	if err != nil {
		return nil, err
	}
	if ref.Level == format.SectionLevel {
		pack, err := format.DecodePack(data)
		if err != nil {
			return nil, format.InObject(ref.Pack.Key(), err)
		}
		return pieceOf(pack), nil
	}
	page, err := format.DecodePage(data)
	if err != nil {
		return nil, format.InObject(ref.Pack.Key(), err)
	}
	return &piece{sections: []format.Section{page}}, nil
}

// from returns the sections of partition p and later ones.
func (c *piece) from(p format.Partition) []format.Section {
	i, _ := slices.BinarySearchFunc(c.sections, p, func(s format.Section, p format.Partition) int { return s.Partition.Compare(p) })
	return c.sections[i:]
}

// of returns the refs of one partition.
func (c *piece) of(p format.Partition) []format.Ref {
	if sections := c.from(p); len(sections) > 0 && sections[0].Partition == p {
		return sections[0].Refs
	}
	return nil
}

// below returns those refs, or an error unless they are what the ref that points here says.
func (c *piece) below(p format.Partition, ref format.Ref) ([]format.Ref, error) {
	refs := c.of(p)
	if len(refs) == 0 || refs[0].Level != ref.Level-1 || refs[0].Base != ref.Base || refs[len(refs)-1].End != ref.End {
		return nil, cmp.Or(c.err, format.InObject(ref.Pack.Key(), format.Damaged("does not hold offsets %d to %d of partition %v", ref.Base, ref.End-1, p)))
	}
	return refs, nil
}

// entryBytes is roughly what it takes to keep track of something in a cache.
const entryBytes = 256

func (c *piece) memoryBytes() int64 {
	size := entryBytes + len(c.sections)*int(unsafe.Sizeof(format.Section{}))
	for _, s := range c.sections {
		size += cap(s.Refs) * int(unsafe.Sizeof(format.Ref{}))
	}
	for _, aborts := range c.aborts {
		size += int(unsafe.Sizeof(format.Section{})) + cap(aborts)*int(unsafe.Sizeof(format.Abort{}))
	}
	for _, ages := range c.ages {
		size += int(unsafe.Sizeof(format.Section{})) + cap(ages)*int(unsafe.Sizeof(format.Age{}))
	}
	return int64(size)
}

// IndexCacheBytes is the most memory that a node needs to give its IndexCache: about 500 heads
// of full packs, or 3,000 pages.
const IndexCacheBytes = 32 << 20

// An IndexCache holds the pages and heads that a node used last. It is safe for concurrent use,
// and what it evicts depends only on the order of the calls.
type IndexCache struct {
	mu                  sync.Mutex
	maxBytes, roomBytes int64
	byPlace             map[place]*list.Element
	byUse               list.List // of cachedPiece, the least recently used first
}

type cachedPiece struct {
	place
	*piece
}

func NewIndexCache(maxBytes int64) *IndexCache {
	return &IndexCache{maxBytes: maxBytes, roomBytes: maxBytes, byPlace: map[place]*list.Element{}}
}

func (c *IndexCache) get(at place) *piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.byPlace[at]
	if element == nil {
		return nil
	}
	c.byUse.MoveToBack(element)
	return element.Value.(cachedPiece).piece
}

func (c *IndexCache) add(at place, p *piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPlace[at] != nil {
		return
	}
	c.byPlace[at] = c.byUse.PushBack(cachedPiece{at, p})
	c.roomBytes -= p.memoryBytes()
	for c.roomBytes < 0 && c.byUse.Len() > 1 {
		c.removeLocked(c.byUse.Front())
	}
}

// forgetHead is for a dead pack. The packer caches every head, and they would take hours to age out.
func (c *IndexCache) forgetHead(pack format.PackID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if element := c.byPlace[place{pack: pack}]; element != nil {
		c.removeLocked(element)
	}
}

func (c *IndexCache) removeLocked(element *list.Element) {
	removed := c.byUse.Remove(element).(cachedPiece)
	delete(c.byPlace, removed.place)
	c.roomBytes += removed.memoryBytes()
}
