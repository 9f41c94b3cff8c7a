package archive

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A pack holds only a few hundred kilobytes of an average partition, so a replay is cheap only
// if neighbouring partitions are read by one get. They would drift apart if each were read at
// its own pace. So a replay reads ahead pack by pack, oldest first, and each get takes along
// every neighbour whose cursor has reached that pack. Each replay has a share of the memory, so
// a slow consumer holds up only itself.
const (
	// maxGetBytes takes a tenth of a second on one connection to S3.
	maxGetBytes = 8 << 20
	// getsPerShare is how many gets a replay can have under way even when memory is short.
	getsPerShare = 3
	// Gets that take queuedGets, beyond their bytes at slowBytesPerSecond, are waiting for their turns, as under a throttle. Having
	// several under way then gains nothing, so a replay saves its share up for one.
	queuedGets, slowBytesPerSecond = 400 * time.Millisecond, 10e6
	// evenPart of the memory is shared out equally, and the rest by weight. That is averaged over weighedSections.
	evenPart, weighedSections = 0.25, 4
	// maxAheadBytes is how far one partition is read ahead: 400 MB/s at 150 ms a get.
	maxAheadBytes = 64 << 20
	// headsAhead is how many packs' heads are read before their chunks are wanted.
	headsAhead = 16
	// A get may bridge chunks that nobody wants, up to this fraction of those that somebody does.
	wantedPerWasted = 8
	// maxUnfed is how long a partition with nothing to read waits for those that are further behind, while gets are quick.
	maxUnfed = 2 * time.Second
	// The members of a group often have interleaved partitions, and share gets only while they
	// are in the same pack. So a replay waits for a fellow that is up to maxLagPacks behind or out
	// of memory, but for no longer than [Reader.patience] in each pack. One with fewer than
	// minCursorsToWait partitions has too little to gain.
	maxLagPacks      = 8
	minCursorsToWait = 8
	// Members start some 100 ms apart. For joinTime the first reads no further ahead alone.
	joinTime = 500 * time.Millisecond
)

// fellowWait is how long a replay waits for a fellow in one pack.
var fellowWait = store.Wait{RoundTrips: 8, AtLeast: time.Second}

// A replay is one consumer's way through one lane's packs.
type replay struct {
	id              ReplayID
	cursors         map[format.Partition]*cursor
	order           []*cursor // the same, the oldest first
	heldBytes       int64
	weight          int64 // of all its cursors
	fetches         int
	began, lastRead time.Time
	lastGet         time.Time
	maxIdle         time.Duration
	wake            func()
	// lacksAborts says that it has batches to give once a page or a head has come.
	lacksAborts bool
	// heldUp says that it waits for a fellow, as it has done in the pack heldUpIn since heldUpSince.
	heldUp      bool
	heldUpIn    format.PackID
	heldUpSince time.Time
	// saving says that it waits until it has room for a whole get.
	saving bool
	// sent says that its last reply has been written.
	sent bool
	lookahead
}

// A cursor is a replay's place in one partition.
type cursor struct {
	replay    *replay
	partition format.Partition
	root      *format.Root
	named     int // by which fetch last

	// blocks are pinned, and hold the offsets from offset up to frontier. The root is known to lead to them from heldFrom on.
	blocks           []*block
	offset, frontier int64
	heldFrom         int64
	heldBytes        int64
	fedAt            time.Time
	// weight is about how large its sections have lately been.
	weight int64

	// offered says that a fetch has found its first block loaded, and givenTo is where the batches of the last fetch ended.
	offered bool
	givenTo int64

	// section is the lowest ref that is known to lead to the frontier, unless that has passed it. Once it is opened, chunks are the rest of it.
	section format.Ref
	chunks  []format.Ref
	// page is the load that it waits for, if any.
	page        *pieceLoad
	lookedAhead bool
	// sized is a stand-in that there was no room for, with the Bytes of its batches.
	sized format.Ref
	// err is why that section cannot be found.
	err        error
	failedWith *format.Root
	// aborts is a search that has had to wait.
	aborts abortSearch
}

// failure is why there is nothing to read at the cursor's offset, if waiting will not help.
func (c *cursor) failure() error {
	if len(c.blocks) > 0 {
		return c.blocks[0].err
	}
	return c.err
}

// hold moves a cursor's frontier past a block.
func (r *Reader) hold(c *cursor, b *block, now time.Time) {
	if r.blocks.pin(b); len(c.blocks) == 0 {
		c.heldFrom = c.frontier
	}
	c.blocks, c.frontier, c.fedAt = append(c.blocks, b), b.ref.End, now
	c.chunks = after(c.chunks, c.frontier)
	c.heldBytes += costOf(b.ref)
	c.replay.heldBytes += costOf(b.ref)
	if b.loading() {
		b.waiting = append(b.waiting, c.replay)
	} else if len(c.blocks) == 1 {
		r.wake(c.replay)
	}
}

func (r *Reader) letGo(c *cursor, b *block) {
	r.blocks.unpin(b)
	c.heldBytes -= costOf(b.ref)
	c.replay.heldBytes -= costOf(b.ref)
}

// rewind gives up what a cursor has read ahead.
func (r *Reader) rewind(c *cursor) { r.shorten(c, 0) }

func (r *Reader) shorten(c *cursor, keep int) {
	for _, b := range c.blocks[keep:] {
		r.letGo(c, b)
	}
	c.blocks = slices.Delete(c.blocks, keep, len(c.blocks))
	c.frontier, c.section, c.chunks, c.err = c.offset, format.Ref{}, nil, nil
	c.offered = c.offered && keep > 0
	if keep > 0 {
		c.frontier = c.blocks[keep-1].ref.End
	}
}

// oldBytes is the memory up to which replays get their turns.
func (r *Reader) oldBytes() int64 { return r.blocks.maxBytes - r.blocks.maxBytes/reserveDivisor }

// shareBytes is the memory up to which a replay starts gets. The last one may take it a third over.
//
// A replay reads about its share in each round trip, and must outrun its partitions' producers. So most of
// the memory goes by how much of a pack those partitions fill. Nobody has over half, which leaves room for a newcomer.
func (r *Reader) shareBytes(p *replay) int64 {
	part := 1 / float64(len(r.replays))
	if r.weight > 0 {
		part = evenPart*part + (1-evenPart)*float64(p.weight)/float64(r.weight)
	}
	return int64(float64(r.oldBytes()*getsPerShare/(getsPerShare+1)) * min(part, 0.5))
}

func (r *Reader) getBytes(p *replay) int64 { return min(maxGetBytes, r.shareBytes(p)/getsPerShare) }

// nextGetBytes is how large a replay's next get of old data may be, or 0 if it had better wait for more room.
// That wait has an end, since its consumer may never take what it holds.
func (r *Reader) nextGetBytes(p *replay, now time.Time) int64 {
	if r.queueTime < queuedGets {
		return r.getBytes(p)
	}
	whole, room := min(maxGetBytes, r.shareBytes(p)), max(0, r.shareBytes(p)-p.heldBytes)+r.getBytes(p)
	if room < whole && now.Sub(p.lastGet) < r.patience() {
		return 0
	}
	return min(whole, room)
}

// weigh changes a cursor's weight, and the sums that it is part of.
func (r *Reader) weigh(c *cursor, change int64) {
	c.weight, c.replay.weight, r.weight = c.weight+change, c.replay.weight+change, r.weight+change
}

// patience grows when gets queue. Under a throttle a fellow takes long to come, and going on
// without it would spend scarce requests on small gets.
func (r *Reader) patience() time.Duration { return min(fellowWait.At(r.getTime), store.Patience) }

// plan reads ahead until a replay has its share, or has to wait.
func (r *Reader) plan(p *replay, now time.Time) {
	if len(p.order) == 0 {
		return // it may have lapsed
	}
	if r.feedLive(p, now); slices.Contains(r.starved, p) {
		return
	}
	for p.heldBytes <= r.shareBytes(p) {
		c := r.neediest(p, now)
		if c == nil || !r.feed(c, len(r.starved) == 0, now) {
			return
		}
	}
}

// feedStarved gives one get to each replay that waits for memory, in turn.
func (r *Reader) feedStarved(now time.Time) {
	for len(r.starved) > 0 {
		p := r.starved[0]
		if c := r.neediest(p, now); c != nil && !r.feed(c, true, now) && !p.heldUp && !p.saving {
			return
		}
		r.starved, r.firstSince = r.starved[1:], now
		r.plan(p, now)
	}
}

// neediest returns the cursor to read ahead for next. It returns nil while that one waits for its
// pack's head: others that went first would leave their neighbours behind.
func (r *Reader) neediest(p *replay, now time.Time) *cursor {
	unfedSince := func(c *cursor) time.Time {
		if r.isUnfed(c, now) {
			return c.fedAt
		}
		return now
	}
	for p.arrivals = 0; len(p.order) > 0; {
		r.locateAll(p, now)
		var best *cursor
		for _, c := range p.order {
			if c.wantsMore() && c.located() && (best == nil || cmp.Or(
				unfedSince(c).Compare(unfedSince(best)),
				cmp.Compare(c.section.Stamp, best.section.Stamp),
				c.section.Pack.Compare(best.section.Pack),
				c.partition.Compare(best.partition),
			) < 0) {
				best = c
			}
		}
		if best == nil || r.open(best) {
			return best
		} else if best.err == nil {
			break
		}
		for _, c := range p.order { // at once, and not each after a look at all
			if load := r.pieces[placeOf(c.section)]; c.located() && load != nil {
				r.fail(c, load.err)
			}
		}
	}
	return nil
}

// isUnfed allows for gets that queue, or all cursors would go out of turn, and drift apart.
func (r *Reader) isUnfed(c *cursor, now time.Time) bool {
	return len(c.blocks) == 0 && now.Sub(c.fedAt) > max(maxUnfed, min(fellowWait.At(r.queueTime), store.Patience))
}

// feed moves a cursor's frontier on, with a get unless its next chunk is in memory already.
// It reports false if the replay has to wait.
func (r *Reader) feed(c *cursor, itsTurn bool, now time.Time) bool {
	p := c.replay
	if r.holdKnown(c, now) {
		return true
	}
	limit := r.nextGetBytes(p, now)
	if p.saving = limit == 0; p.saving {
		return false
	}
	get := r.coalesce(c, limit, now)
	if get.lacksFellow && (p.heldUpIn != c.section.Pack || p.heldUpSince.IsZero()) {
		p.heldUpIn, p.heldUpSince = c.section.Pack, now
	}
	// Fellows may each be behind the other in some partition, and so begin one wait after another.
	starving := len(c.blocks) == 0 && now.Sub(c.fedAt) > maxUnfed+2*r.getTime
	if p.heldUp = get.lacksFellow && !starving && now.Sub(p.heldUpSince) < r.patience(); p.heldUp {
		return false
	}
	if !itsTurn || !r.makeRoom(get.bytes, r.oldBytes(), p, now) {
		if len(r.starved) == 0 {
			r.firstSince = now
		}
		if !slices.Contains(r.starved, p) {
			r.starved = append(r.starved, p)
		}
		return false
	}
	r.start(get, c.section, now)
	p.lastGet = now
	return true
}

// holdKnown reports whether a cursor's next chunk was in memory, or on its way.
func (r *Reader) holdKnown(c *cursor, now time.Time) bool {
	b := r.blocks.byPlace[placeOf(c.chunks[0])]
	if b != nil {
		r.hold(c, b, now)
	}
	return b != nil
}

// start sends a get that was planned from a section.
func (r *Reader) start(get plannedGet, section format.Ref, now time.Time) {
	r.loadChunks(get.chunks, r.classFor(section, now))
	for i, chunk := range get.chunks {
		for _, taker := range get.takers[i] {
			r.hold(taker, r.blocks.byPlace[placeOf(chunk)], now)
		}
	}
}

// A plannedGet is chunks of one pack, in order, and the cursors that will hold each.
type plannedGet struct {
	chunks []format.Ref
	takers [][]*cursor
	bytes  int64
	// lacksFellow says that it is small for want of a neighbour that is worth waiting for.
	lacksFellow bool
}

// coalesce extends a get from a cursor's next chunk through its neighbours' sections.
func (r *Reader) coalesce(first *cursor, limit int64, now time.Time) (get plannedGet) {
	var wasted, unread int64
	sections, start := r.reachBack(first, limit/2)
	for _, section := range sections {
		var takers []*cursor
		for _, chunk := range section.Refs {
			if chunk.At < start {
				continue
			}
			takers = append(slices.Clip(takers), r.arrivedAt(section, chunk, first)...)
			for _, c := range takers {
				if placeOf(c.sized) == placeOf(chunk) {
					chunk.Bytes = max(chunk.Bytes, c.sized.Bytes)
				}
			}
			if unread += chunk.Bytes - chunk.Length; len(get.chunks) > 0 && chunk.At+chunk.Length-start+unread > limit {
				return get
			}
			if r.blocks.has(chunk) {
				takers = nil
			}
			if len(takers) > 0 {
				get.chunks, get.takers = append(get.chunks, chunk), append(get.takers, takers)
				get.bytes += costOf(chunk)
			} else if wasted += chunk.Length; wasted > get.bytes/wantedPerWasted {
				get.lacksFellow = get.bytes < limit/4 && !r.blocks.has(chunk) && r.expectsFellow(section, first, now)
				return get
			}
		}
	}
	return get
}

// reachBack returns where a get is to start, and the sections from there on. It takes in the
// neighbours just before a cursor: if they are another replay's, they would be left a get each.
func (r *Reader) reachBack(c *cursor, maxBytes int64) (sections []format.Section, start int64) {
	all := c.replay.head.sections
	first, start := len(all)-len(c.replay.head.from(c.partition)), c.chunks[0].At
	for ; first > 0 && start == all[first].Refs[0].At; first-- {
		chunks := all[first-1].Refs
		i := slices.IndexFunc(chunks, func(chunk format.Ref) bool {
			return len(r.arrivedAt(all[first-1], chunk, c)) > 0
		})
		if i < 0 || c.chunks[0].At-chunks[i].At > maxBytes || slices.ContainsFunc(chunks[i:], r.blocks.has) {
			break
		}
		start = chunks[i].At
	}
	return all[first:], start
}

// arrivedAt returns the cursors whose frontier is in a chunk of a section, whose roots lead there, and that have room for it.
func (r *Reader) arrivedAt(section format.Section, chunk format.Ref, planning *cursor) (cursors []*cursor) {
	offered := offerOf(section.Refs, planning.frontier >= planning.root.CleanTo())
	for _, c := range r.cursors[section.Partition] {
		hasRoom := c.heldBytes <= maxAheadBytes && (c.replay == planning.replay || c.replay.heldBytes <= r.shareBytes(c.replay))
		if hasRoom && chunk.Base <= c.frontier && c.frontier < chunk.End && c.leadsTo(offered) {
			cursors = append(cursors, c)
		}
	}
	return cursors
}

// expectsFellow reports whether a section will soon be wanted by a replay that looks like another
// member of the waiting cursor's group, in that it does not read that cursor's partition.
func (r *Reader) expectsFellow(section format.Section, waiting *cursor, now time.Time) bool {
	if len(waiting.replay.cursors) < minCursorsToWait || r.live(waiting.section, now) {
		return false
	}
	if len(waiting.blocks) > 0 && now.Sub(waiting.replay.began) < joinTime {
		return true
	}
	base, end := section.Refs[0].Base, section.Refs[len(section.Refs)-1].End
	return slices.ContainsFunc(r.cursors[section.Partition], func(c *cursor) bool {
		return c.replay.cursors[waiting.partition] == nil && c.frontier < end && base-c.frontier <= maxLagPacks*(end-base)
	})
}
