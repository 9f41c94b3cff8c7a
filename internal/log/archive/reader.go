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
	// Sent is set in the first read of a fetch that has batches. It is to be called once the reply no longer needs any of the fetch's.
	Sent func()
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
// its caller. plan.go decides what to load, locate.go finds it, leads.go says which chunks may be served,
// room.go makes room for them, and recent.go says what may not wait.
type Reader struct {
	ctx   context.Context
	index Index

	mu         sync.Mutex
	blocks     blocks
	replays    map[ReplayID]*replay
	lapsed     map[ReplayID]time.Time // when each of those that were dropped last read
	cursors    map[format.Partition][]*cursor
	weight     int64     // of all replays
	starved    []*replay // those that wait for memory, in the order in which they get it
	firstSince time.Time // when the first of them became that
	pieces     map[place]*pieceLoad
	asides     asides
	getTime    time.Duration // that chunks have lately taken to come, queueing included
	queueTime  time.Duration // the same, less the longest that their bytes should take
	ticking    bool
	wakes      []func() // to call once the lock is released
	counters   ReaderStats
	// livePaidUpTo is when the live gets so far would have been sent, at one every liveInterval.
	livePaidUpTo time.Time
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
		asides:  asides{waiting: map[format.LaneSlot][]aside{}},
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
	p.lastRead, p.wake, p.lacksAborts, p.sent = now, nil, false, false
	r.follow(p, f.Reads, now)
	r.plan(p, now)
	r.feedStarved(now)
	p.wake = f.Wake
	given, fetch := false, p.fetches
	for i := range f.Reads {
		read := &f.Reads[i]
		r.serve(p.cursors[read.Root.Partition], read, min(read.MaxBytes, f.MaxBytes), f.AtLeastOne)
		f.MaxBytes -= read.Bytes
		f.AtLeastOne = f.AtLeastOne && read.Bytes == 0
		r.counters.DeliveredBytes += int64(read.Bytes)
		if read.Bytes > 0 && !given {
			p.wake, read.Sent, given = nil, func() { r.noteSent(p, fetch) }, true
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
		p.guide = map[place]*piece{}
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
			continue
		}
		p.forgetEarly(func(h earlyHead) bool { return now.Sub(h.askedAt) > maxIdle })
		if p.heldUp || p.saving || p.arrivals > 0 {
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
		if !c.root.Equal(read.Root) {
			// The new root may have forgotten the aborts that hide events in what was read ahead.
			if c.root != nil && c.root.Base.Version != read.Root.Base.Version {
				r.rewind(c)
				c.aborts = abortSearch{}
			}
			c.root, c.err = read.Root, nil
		}
		r.moveTo(c, read.Offset)
	}
	p.order = slices.DeleteFunc(p.order, func(c *cursor) bool {
		if c.named != p.fetches {
			r.drop(c)
		}
		return c.named != p.fetches
	})
}

// moveTo lets go of the blocks before an offset, or of all if they do not go on from there.
func (r *Reader) moveTo(c *cursor, offset int64) {
	c.offset, c.givenTo = offset, offset
	for len(c.blocks) > 0 && c.blocks[0].ref.End <= c.offset {
		r.letGo(c, c.blocks[0])
		c.heldFrom = c.blocks[0].ref.End
		c.blocks[0], c.blocks, c.offered = nil, c.blocks[1:], false
	}
	if len(c.blocks) == 0 && c.frontier != c.offset || len(c.blocks) > 0 && c.offset < c.heldFrom {
		r.rewind(c)
	}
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
	} else if c.offered = len(c.blocks) > 0 && !c.blocks[0].loading(); read.Bytes > 0 {
		c.givenTo = batch.Next(read.Batches, 0)
	}
}

// report counts a failure only if it comes again from the same root. The pack may have been merged into another since it was asked for.
func (r *Reader) report(c *cursor, read *Read, err error) {
	if c.failedWith.Equal(c.root) {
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
	pieces, bytes, all := batch.Take(read.Batches, batches, maxBytes-read.Bytes, atLeastOne && read.Bytes == 0)
	read.Batches, read.Bytes = pieces, read.Bytes+bytes
	return all
}

// noteSent says that the reply to one of a replay's fetches holds no blocks any more.
func (r *Reader) noteSent(p *replay, fetch int) {
	r.mu.Lock()
	defer r.unlock()
	p.sent = p.sent || p.fetches == fetch
	r.feedStarved(time.Now())
}

// loadPieces leaves out those that are on their way already.
func (r *Reader) loadPieces(refs []format.Ref) {
	refs = slices.DeleteFunc(refs, func(ref format.Ref) bool { return r.pieces[placeOf(ref)] != nil })
	for _, refs := range spansOf(refs) {
		span := spanOf(refs)
		for _, ref := range refs {
			r.pieces[placeOf(ref)] = &pieceLoad{}
		}
		get := r.get(span, r.classFor(span, time.Now()))
		go func() {
			got, loaded := get.Wait(), make([]pieceLoad, len(refs))
			for i, ref := range refs {
				loaded[i].piece, loaded[i].err = openPiece(ref, got.Cut(ref.At-span.At, ref.Length))
			}
			r.piecesLoaded(refs, loaded)
		}()
	}
}

func (r *Reader) piecesLoaded(refs []format.Ref, loaded []pieceLoad) {
	r.mu.Lock()
	defer r.unlock()
	var waiting []*replay
	for i, ref := range refs {
		load := r.pieces[placeOf(ref)]
		load.piece, load.err = loaded[i].piece, loaded[i].err
		r.deliver(ref, load)
		for _, p := range load.waiting {
			if !slices.Contains(waiting, p) {
				waiting = append(waiting, p)
			}
		}
	}
	for _, p := range waiting {
		// A plan looks at every cursor, so a wide replay makes one only for several pages.
		if p.arrivals++; refs[0].Level == format.SectionLevel || p.pageBytes == 0 || p.arrivals*few >= len(p.order) {
			r.plan(p, time.Now())
		}
		if p.lacksAborts {
			r.wake(p)
		}
	}
}

// deliver gives a piece to all who have waited for it. A failure is remembered for a moment.
func (r *Reader) deliver(ref format.Ref, load *pieceLoad) {
	at := placeOf(ref)
	for _, c := range load.cursors {
		c.page, c.replay.pageBytes = nil, c.replay.pageBytes-decodedBytes(ref.Length)
		if c.section == ref {
			r.enter(c, cmp.Or(load.piece, &piece{err: load.err}))
		}
	}
	if load.err != nil {
		time.AfterFunc(store.RetrySoon, func() {
			r.mu.Lock()
			defer r.unlock()
			delete(r.pieces, at)
		})
		return
	}
	r.index.Cache.add(at, load.piece)
	delete(r.pieces, at)
	for _, p := range load.waiting {
		if p.wanted == at {
			p.turnTo(at, load.piece)
		}
	}
}

// loadChunks gets chunks of one pack, in order, with one request.
func (r *Reader) loadChunks(chunks []format.Ref, class store.Class) {
	span := spanOf(chunks)
	loading := make([]*block, len(chunks))
	for i, chunk := range chunks {
		loading[i] = r.blocks.add(chunk)
	}
	get, began := r.get(span, class), time.Now()
	go func() {
		got, loaded := get.Wait(), make([]block, len(chunks))
		for i, chunk := range chunks {
			batches, err := checked(chunk, got.Cut(chunk.At-span.At, chunk.Length))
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
		if loaded[i].err != nil || !format.IsStandIn(loaded[i].batches) {
			r.finish(b, loaded[i].batches, loaded[i].err)
		} else if standIn, err := format.DecodeStandIn(loaded[i].batches); err != nil {
			r.finish(b, nil, format.InObject(b.ref.Pack.Key(), err))
		} else {
			r.asides.add(standIn, b)
		}
	}
	r.loadSegments()
}

func (r *Reader) loadSegments() {
	for a := &r.asides; len(a.queue) > 0 && len(a.waiting)-len(a.queue) < maxSegmentsLoading; {
		segment, length := a.queue[0], max(a.guessBytes, leastSegmentGuess)
		if a.loadingBytes > 0 && a.loadingBytes+length > r.blocks.maxBytes/asideDivisor {
			return
		}
		if a.queue = a.queue[1:]; !slices.ContainsFunc(a.waiting[segment], func(w aside) bool { return w.block.pins > 1 }) {
			for _, w := range a.waiting[segment] {
				r.finish(w.block, nil, errNoRoom)
			}
			delete(a.waiting, segment)
			continue
		}
		a.loadingBytes += length
		r.counters.Gets++
		request := store.Request{Op: store.Get, Class: store.CatchUp, Key: format.SlotKey(segment.Lane, segment.At), Range: store.Range{Length: length}}
		get := store.Impatient(r.index.Client).Start(r.ctx, request)
		go func() { r.segmentLoaded(segment, length, get.Wait()) }()
	}
}

func (r *Reader) segmentLoaded(segment format.LaneSlot, asked int64, got store.Result) {
	data, _ := got.Bytes()
	find := batchesIn(segment, got)
	r.mu.Lock()
	defer r.unlock()
	a, length := &r.asides, int64(len(data))
	r.counters.ReadBytes += length
	a.loadingBytes, a.guessBytes = a.loadingBytes-asked, max(2*length, a.guessBytes-a.guessBytes/maxSegmentsLoading)
	if length == asked { // there may be more
		a.queue = slices.Insert(a.queue, 0, segment)
	} else {
		for _, w := range a.waiting[segment] {
			batches, err := find(w.StandIn)
			if err == nil && !r.resize(w, int64(len(batches)), time.Now()) {
				batches, err = nil, errNoRoom
			}
			r.finish(w.block, bytes.Clone(batches), err)
		}
		delete(a.waiting, segment)
	}
	r.loadSegments()
}

// finish ends the loading of a block.
func (r *Reader) finish(b *block, batches []byte, err error) {
	if b.err = err; err != nil {
		r.blocks.forget(b)
	} else {
		b.batches = batches
	}
	r.blocks.unpin(b)
	for _, p := range b.waiting {
		r.wake(p)
	}
	b.waiting = nil
}

// get is impatient, or a pack that is never served would keep memory and requests from other readers for good.
func (r *Reader) get(ref format.Ref, class store.Class) store.Pending {
	r.counters.Gets++
	r.counters.ReadBytes += ref.Length
	return store.Impatient(r.index.Client).Start(r.ctx, getRequest(ref, class))
}
