package archive

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// maxIdle is how long a replay keeps its memory after its last read. One that comes back
	// within maxSlowIdle is a slow consumer, and gets twice as long as it was away, up to that.
	maxIdle, maxSlowIdle = 5 * time.Second, time.Minute
)

// A ReplayID tells apart the sequences of fetches that share a Reader.
type ReplayID struct {
	Lane     format.LaneID
	Consumer uint64
}

// A Read asks for one partition's packed batches, from the one that holds Offset, which must be
// before the root's end.
type Read struct {
	Root     *format.Root
	Offset   int64
	MaxBytes int
	// Stable, unless it is 0, is an offset at which the batches stop. AbortsBefore asks for the aborts that concern them and have earlier markers.
	Stable, AbortsBefore int64

	// Batches is appended to. Each element is whole batches, in memory that never changes.
	// With no batches and no error, the data is on its way or the fetch was full.
	Batches [][]byte
	Bytes   int
	// Aborts is appended to as well.
	Aborts []format.Abort
	Err    error
}

// A Fetch is all that one consumer wants from one lane's packs for now.
type Fetch struct {
	Replay ReplayID
	Reads  []Read
	// MaxBytes is for all the reads. With AtLeastOne, the first batch may exceed any limit.
	MaxBytes   int
	AtLeastOne bool
	// Wake is called once, with no lock held, when a fetch that got nothing is worth repeating.
	Wake func()
}

// A Reader serves a node's reads of packs, within a memory budget of its own. It never blocks
// its caller. plan.go decides what to load, and recent.go what may not wait.
type Reader struct {
	ctx   context.Context
	index Index

	mu        sync.Mutex
	blocks    blocks
	replays   map[ReplayID]*replay
	lapsed    map[ReplayID]time.Time // when each of those that were dropped last read
	cursors   map[format.Partition][]*cursor
	weight    int64     // of all replays
	starved   []*replay // those that wait for memory, in the order in which they get it
	pieces    map[place]*pieceLoad
	getTime   time.Duration // that chunks have lately taken to come, queueing included
	queueTime time.Duration // the same, less the longest that their bytes should take
	ticking   bool
	wakes     []func() // to call once the lock is released
	counters  ReaderStats
	// livePaidUpTo is when the live gets so far would have been sent, at one every liveInterval.
	livePaidUpTo time.Time
}

// A pieceLoad is a page or a head that is on its way, or has just come or failed.
type pieceLoad struct {
	waiting []*replay
	piece   *piece
	err     error
}

// ReaderStats are a Reader's metrics.
type ReaderStats struct {
	Gets, ReadBytes, DeliveredBytes int64 // since it was made
	MemoryBytes                     int64
	Replays                         int
}

// NewReader returns a Reader whose loads end with ctx.
func NewReader(ctx context.Context, index Index, memoryBytes int64) *Reader {
	return &Reader{
		ctx:     ctx,
		index:   index,
		blocks:  blocks{maxBytes: memoryBytes, byPlace: map[place]*block{}},
		replays: map[ReplayID]*replay{},
		lapsed:  map[ReplayID]time.Time{},
		cursors: map[format.Partition][]*cursor{},
		pieces:  map[place]*pieceLoad{},
	}
}

// Index is the one that the Reader uses, for others to share its cache.
func (r *Reader) Index() Index { return r.index }

func (r *Reader) Stats() ReaderStats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.counters
	stats.MemoryBytes, stats.Replays = r.blocks.usedBytes, len(r.replays)
	return stats
}

// Read fills in what is in memory, in order, and starts to load what comes next.
func (r *Reader) Read(f Fetch) {
	r.mu.Lock()
	defer r.unlock()
	now := time.Now()
	p := r.replay(f.Replay, now)
	p.lastRead, p.wake, p.lacksAborts = now, nil, false
	r.follow(p, f.Reads, now)
	r.plan(p, now)
	r.feedStarved(now)
	p.wake = f.Wake
	for i := range f.Reads {
		read := &f.Reads[i]
		r.serve(p.cursors[read.Root.Partition], read, min(read.MaxBytes, f.MaxBytes), f.AtLeastOne)
		f.MaxBytes -= read.Bytes
		f.AtLeastOne = f.AtLeastOne && read.Bytes == 0
		r.counters.DeliveredBytes += int64(read.Bytes)
		if read.Bytes > 0 {
			p.wake = nil
		}
	}
}

func (r *Reader) unlock() {
	wakes := r.wakes
	r.wakes = nil
	r.mu.Unlock()
	for _, wake := range wakes {
		wake()
	}
}

func (r *Reader) wake(p *replay) {
	if p.wake != nil {
		r.wakes, p.wake = append(r.wakes, p.wake), nil
	}
}

func (r *Reader) replay(id ReplayID, now time.Time) *replay {
	if r.replays[id] == nil {
		p := &replay{id: id, cursors: map[format.Partition]*cursor{}, began: now, maxIdle: maxIdle}
		if lastRead, slow := r.lapsed[id]; slow {
			p.maxIdle = min(2*now.Sub(lastRead), maxSlowIdle)
		}
		r.replays[id] = p
	}
	if !r.ticking {
		r.ticking = true
		time.AfterFunc(timing.Tick, r.tick)
	}
	return r.replays[id]
}

// inOrder keeps what the Reader does from depending on the order of a map.
func (r *Reader) inOrder() []*replay {
	return slices.SortedFunc(maps.Values(r.replays), func(a, b *replay) int {
		return cmp.Or(cmp.Compare(a.id.Consumer, b.id.Consumer), cmp.Compare(a.id.Lane, b.id.Lane))
	})
}

// tick runs only while there are replays, or have lately been.
func (r *Reader) tick() {
	r.mu.Lock()
	defer r.unlock()
	now := time.Now()
	for _, p := range r.inOrder() {
		if now.Sub(p.lastRead) > p.maxIdle || r.ctx.Err() != nil {
			r.follow(p, nil, now)
			delete(r.replays, p.id)
			r.lapsed[p.id] = p.lastRead
			r.wake(p)
		} else if p.heldUp || p.saving {
			r.plan(p, now)
		}
	}
	r.feedStarved(now)
	maps.DeleteFunc(r.lapsed, func(_ ReplayID, lastRead time.Time) bool { return now.Sub(lastRead) > maxSlowIdle })
	if r.ticking = len(r.replays)+len(r.lapsed) > 0; r.ticking {
		time.AfterFunc(timing.Tick, r.tick)
	}
}

// follow moves a replay's cursors to where its consumer now is, and drops those that it has left.
func (r *Reader) follow(p *replay, reads []Read, now time.Time) {
	p.fetches++
	for i := range reads {
		read := &reads[i]
		c := p.cursors[read.Root.Partition]
		if c == nil {
			c = &cursor{replay: p, partition: read.Root.Partition, fedAt: now}
			p.cursors[c.partition], r.cursors[c.partition] = c, append(r.cursors[c.partition], c)
			p.order = append(p.order, c)
		}
		c.named, c.offset = p.fetches, read.Offset
		if c.root != read.Root {
			// The new root may have forgotten the aborts that hide events in what was read ahead.
			if c.root != nil && c.root.Base.Version != read.Root.Base.Version {
				r.rewind(c)
				c.aborts = abortSearch{}
			}
			c.root, c.err = read.Root, nil
		}
		for len(c.blocks) > 0 && c.blocks[0].ref.End <= c.offset {
			r.letGo(c, c.blocks[0])
			c.blocks[0], c.blocks = nil, c.blocks[1:]
		}
		if len(c.blocks) == 0 && c.frontier != c.offset || len(c.blocks) > 0 && c.offset < c.blocks[0].ref.Base {
			r.rewind(c)
		}
	}
	p.order = slices.DeleteFunc(p.order, func(c *cursor) bool {
		if c.named != p.fetches {
			r.drop(c)
		}
		return c.named != p.fetches
	})
}

func (r *Reader) drop(c *cursor) {
	r.rewind(c)
	r.weigh(c, -c.weight)
	delete(c.replay.cursors, c.partition)
	r.cursors[c.partition] = slices.DeleteFunc(r.cursors[c.partition], func(other *cursor) bool { return other == c })
	if len(r.cursors[c.partition]) == 0 {
		delete(r.cursors, c.partition)
	}
}

// serve hands out what a cursor has ready. Blocks stay pinned until a later fetch has passed
// them, because until then the response may still be holding their memory.
func (r *Reader) serve(c *cursor, read *Read, maxBytes int, atLeastOne bool) {
	if read.Offset != c.offset {
		return // the fetch names this partition twice
	}
	if err := c.failure(); err != nil {
		r.report(c, read, err)
		r.rewind(c)
		return
	}
	had := len(read.Batches)
	c.give(read, maxBytes, atLeastOne)
	if read.Bytes > 0 && read.Offset >= read.Root.CleanTo() && read.Offset < read.AbortsBefore && !r.findAborts(c, read, batch.Next(read.Batches, 0)) {
		read.Batches, read.Bytes = slices.Delete(read.Batches, had, len(read.Batches)), 0
	}
}

// report counts a failure only if it comes again from the same root. The pack may have been merged into another since it was asked for.
func (r *Reader) report(c *cursor, read *Read, err error) {
	if c.failedWith == c.root {
		read.Err = err
	} else {
		r.wake(c.replay)
	}
	c.failedWith = c.root
}

func (c *cursor) give(read *Read, maxBytes int, atLeastOne bool) {
	offset := read.Offset
	for _, b := range c.blocks {
		rest := batch.From(b.batches, offset)
		// A read ends with the base, which has no aborts, and before a batch of which a pass has replaced the beginning.
		if first := batch.First(rest); offset > read.Offset && (offset == c.root.CleanTo() || first != nil && first.BaseOffset() < offset) {
			return
		}
		if read.Stable > 0 && b.ref.End > read.Stable {
			rest = batch.Before(rest, read.Stable)
		}
		if len(rest) == 0 {
			return
		}
		for len(rest) > 0 {
			stretch, later := rest, []byte(nil)
			if offset < c.root.CleanTo() { // several clients stall at an empty batch
				stretch, later = batch.NotEmpty(rest)
			}
			if rest = later; !read.take(stretch, maxBytes, atLeastOne) {
				return
			}
		}
		offset = b.ref.End // the next block overlaps this one if there was a merge in between
	}
}

// take adds as many as fit of some batches, and reports whether all did.
func (read *Read) take(batches []byte, maxBytes int, atLeastOne bool) bool {
	some := batch.Within(batches, max(0, maxBytes-read.Bytes))
	if len(some) == 0 && read.Bytes == 0 && atLeastOne {
		some = batch.First(batches)
	}
	if len(some) > 0 {
		read.Batches, read.Bytes = append(read.Batches, some), read.Bytes+len(some)
	}
	return len(some) == len(batches)
}

// loadPiece gets a page or a head, once for all who want it, and returns its failure if it has one.
func (r *Reader) loadPiece(p *replay, ref format.Ref) error {
	at := placeOf(ref)
	load := r.pieces[at]
	if load == nil {
		load = &pieceLoad{}
		r.pieces[at] = load
		get := r.get(ref, r.classFor(ref, time.Now()))
		go func() {
			piece, err := openPiece(ref, get.Wait())
			r.pieceLoaded(at, piece, err)
		}()
	}
	if load.err == nil && !slices.Contains(load.waiting, p) {
		load.waiting = append(load.waiting, p)
	}
	return load.err
}

func (r *Reader) pieceLoaded(at place, piece *piece, err error) {
	r.mu.Lock()
	defer r.unlock()
	load := r.pieces[at]
	if load.piece, load.err = piece, err; err == nil {
		r.index.Cache.add(at, piece)
		delete(r.pieces, at)
	} else {
		time.AfterFunc(store.RetrySoon, func() {
			r.mu.Lock()
			defer r.unlock()
			delete(r.pieces, at)
		})
	}
	for _, p := range load.waiting {
		if r.plan(p, time.Now()); p.lacksAborts {
			r.wake(p)
		}
	}
}

// loadChunks gets chunks of one pack, in order, with one request.
func (r *Reader) loadChunks(chunks []format.Ref, class store.Class) {
	span, last := chunks[0], chunks[len(chunks)-1]
	span.Length = last.At + last.Length - span.At
	loading := make([]*block, len(chunks))
	for i, chunk := range chunks {
		loading[i] = r.blocks.add(chunk)
	}
	get, began := r.get(span, class), time.Now()
	go func() {
		got, loaded := get.Wait(), make([]block, len(chunks))
		resolver := NewResolver(store.Impatient(r.index.Client), class)
		for i, chunk := range chunks {
			batches, err := resolver.open(r.ctx, chunk, got.Cut(chunk.At-span.At, chunk.Length))
			// A copy, or the slowest partition's block would keep the whole span alive.
			loaded[i].batches, loaded[i].err = bytes.Clone(batches), err
		}
		r.chunksLoaded(loading, loaded, span.Length, time.Since(began))
	}()
}

func (r *Reader) chunksLoaded(loading []*block, loaded []block, bytes int64, took time.Duration) {
	r.mu.Lock()
	defer r.unlock()
	const getsAveraged = 8
	r.getTime += (took - r.getTime) / getsAveraged
	r.queueTime += (max(0, took-time.Duration(bytes)*time.Second/slowBytesPerSecond) - r.queueTime) / getsAveraged
	for i, b := range loading {
		if b.batches, b.err = loaded[i].batches, loaded[i].err; b.err != nil {
			r.blocks.forget(b)
		}
		r.blocks.unpin(b)
		for _, p := range b.waiting {
			r.wake(p)
		}
		b.waiting = nil
	}
}

// get is impatient, or a pack that is never served would keep memory and requests from other readers for good.
func (r *Reader) get(ref format.Ref, class store.Class) store.Pending {
	r.counters.Gets++
	r.counters.ReadBytes += ref.Length
	return store.Impatient(r.index.Client).Start(r.ctx, getRequest(ref, class))
}
