package relay

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const (
	// maxStaleness is how far behind its owner a relay may be. With the wait for a lane's new
	// owner on top, its readers are on their way back well within two seconds.
	maxStaleness = 600 * time.Millisecond
	// runOverheadBytes is roughly what it takes to keep track of a run.
	runOverheadBytes = 96
)

// Copies are what a node has of other nodes' partitions, as a pure state machine. Times are readings
// of any clock that does not go back. Read, Sent, SteeredFrom, Lifeline, Len and each feed's Poll may run side by side.
type Copies struct {
	memoryBytes int64
	copies      map[format.Partition]*partitionCopy
	feeds       map[format.NodeID]*Feed
	// origins outlast the copies: a reader may come long after it was steered.
	origins map[format.Partition]origin
	// arrivals are the runs of all the copies, oldest first, and bytes is their sum.
	arrivals []arrival
	bytes    int64
}

// A Feed is a relay's connection to one owner, with one poll in flight.
//
// The relay asks, rather than being told, because then its own clock bounds an answer's age. What
// an owner pushed could have lain in a socket for as long as the relay was paused.
type Feed struct {
	Owner  *format.Member
	copies map[format.Partition]*partitionCopy
	// order has the keys of copies, and turn is where in it the last poll began, in 2⁻³² of its length.
	order []format.Partition
	turn  uint32
}

// Ended reports whether the owner has nothing more for this node to relay. If it does again, that is a new Feed.
func (f *Feed) Ended() bool { return len(f.copies) == 0 }

// An origin is the owner that last steered a partition's readers here.
type origin struct {
	broker, leaderEpoch int32
	heardAt             time.Duration
}

type arrival struct {
	copy  *partitionCopy
	end   int64
	bytes int64
}

// A partitionCopy is what a relay has of one partition.
type partitionCopy struct {
	feed   *Feed
	extent lane.Extent // as the owner last gave it
	// runs have every offset from first up to next. Both are noOffset until the owner has answered.
	runs        []run
	first, next int64
	// currentUpTo is maxStaleness after the last poll was sent whose answer left nothing out, or 0.
	currentUpTo time.Duration
	usage       usage
}

// A run is whole batches that came together, up to an offset.
type run struct {
	end     int64
	batches []byte
}

// usage is what a copy's readers have had since the last poll.
type usage struct{ reads, bytes atomic.Int64 }

func NewCopies(memoryBytes int64) *Copies {
	return &Copies{
		memoryBytes: memoryBytes, copies: map[format.Partition]*partitionCopy{},
		feeds: map[format.NodeID]*Feed{}, origins: map[format.Partition]origin{},
	}
}

// Follow starts and stops copies to match the appointments in a view. It returns the feeds that
// are new, and whether any copy was dropped.
func (cs *Copies) Follow(view *cluster.View) (started []*Feed, dropped bool) {
	owners := view.Relaying()
	for p, c := range cs.copies {
		place, _ := view.Partition(p)
		if owner := owners[p]; owner == nil || owner.ID != c.feed.Owner.ID || c.next != noOffset && place.LeaderEpoch > c.extent.LeaderEpoch {
			cs.drop(p, c)
			dropped = true
		}
	}
	for p, owner := range owners {
		if cs.copies[p] == nil {
			if f := cs.start(p, owner); len(f.copies) == 1 {
				started = append(started, f)
			}
		}
	}
	// A partition that no lane holds is deleted, or will turn up in a later leader epoch.
	maps.DeleteFunc(cs.origins, func(p format.Partition, _ origin) bool {
		_, held := view.Partition(p)
		return !held && cs.copies[p] == nil
	})
	slices.SortFunc(started, func(a, b *Feed) int { return cmp.Compare(a.Owner.ID, b.Owner.ID) })
	return started, dropped
}

func (cs *Copies) start(p format.Partition, owner *format.Member) *Feed {
	f := cs.feeds[owner.ID]
	if f == nil {
		f = &Feed{Owner: owner, copies: map[format.Partition]*partitionCopy{}}
		cs.feeds[owner.ID] = f
	}
	c := &partitionCopy{feed: f, first: noOffset, next: noOffset}
	cs.copies[p], f.copies[p], f.order = c, c, nil
	return f
}

func (cs *Copies) drop(p format.Partition, c *partitionCopy) {
	c.runs, c.feed.order = nil, nil
	delete(cs.copies, p)
	if delete(c.feed.copies, p); c.feed.Ended() {
		delete(cs.feeds, c.feed.Owner.ID)
	}
}

// Poll is what to ask the owner now. It begins somewhere else each time, so that a full answer does
// not always leave out the same partitions.
func (f *Feed) Poll(now time.Duration) Poll {
	const goldenTurn = 0x9e3779b9
	if f.turn += goldenTurn; f.order == nil {
		f.order = slices.SortedFunc(maps.Keys(f.copies), format.Partition.Compare)
	}
	poll, first := make(Poll, len(f.order)), int(uint64(f.turn)*uint64(len(f.order))>>32)
	for i := range poll {
		p := f.order[(first+i)%len(f.order)]
		c := f.copies[p]
		poll[i] = want{
			partition: p, first: c.first, next: c.next, current: c.isCurrent(now),
			reads: c.usage.reads.Swap(0), sentBytes: c.usage.bytes.Swap(0),
		}
	}
	return poll
}

// Broke says that the feed's connection has.
func (f *Feed) Broke() {
	for _, c := range f.copies {
		c.currentUpTo = 0
	}
}

// Read is [lane.Owner.Read] for a partition that this node does not own. Its only error is
// [lane.ErrNotOwner].
func (cs *Copies) Read(now time.Duration, read *lane.Read, maxBytes int, atLeastOne bool) {
	read.Reset()
	c := cs.copies[read.Partition]
	if c == nil || !c.isCurrent(now) || !c.coverage().covers(read.LeaderEpoch, read.Offset) {
		read.Err = lane.ErrNotOwner
		return
	}
	read.Start, read.End = c.extent.Start, c.extent.End
	if read.Offset < c.first {
		read.LeaveToPacks(c.extent.Root)
		return
	}
	from := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].end > read.Offset })
	for _, run := range c.runs[from:] {
		if !read.Take(batch.From(run.batches, read.Offset), min(maxBytes, read.MaxBytes), atLeastOne) {
			return
		}
	}
}

func (c *partitionCopy) isCurrent(now time.Duration) bool { return now < c.currentUpTo }
func (c *partitionCopy) coverage() coverage               { return coverage{c.extent, c.first} }

// Sent counts a reply to a reader, and reports whether the read was of a copy.
func (cs *Copies) Sent(read *lane.Read) bool {
	c := cs.copies[read.Partition]
	if c != nil {
		c.usage.reads.Add(1)
		c.usage.bytes.Add(int64(read.Bytes))
	}
	return c != nil
}

// SteeredFrom is the broker that sent a partition's readers here in a leader epoch. It needs no
// word from anyone, so a relay that is cut off from all else can still send them back.
func (cs *Copies) SteeredFrom(p format.Partition, leaderEpoch int32) (broker int32, ok bool) {
	from, known := cs.origins[p]
	return from.broker, known && from.leaderEpoch == leaderEpoch
}

// Len is how many partitions this node relays.
func (cs *Copies) Len() int {
	return len(cs.copies)
}

// extend adds an owner's update to a copy, which starts afresh unless the two join up.
func (cs *Copies) extend(c *partitionCopy, u *update, polledAt time.Duration) {
	if u.base != c.next {
		c.runs, c.first = nil, u.base
	}
	if !u.newRoot {
		u.extent.Root = c.extent.Root
	}
	if c.extent, c.next = u.extent, u.next; u.next >= u.extent.End {
		c.currentUpTo = polledAt + maxStaleness
	}
	cs.origins[u.partition] = origin{c.feed.Owner.Broker, u.extent.LeaderEpoch, polledAt}
	for _, batches := range u.batches {
		bytes := int64(len(batches)) + runOverheadBytes
		c.runs = append(c.runs, run{u.next, batches})
		cs.arrivals, cs.bytes = append(cs.arrivals, arrival{c, u.next, bytes}), cs.bytes+bytes
	}
	cs.evict()
}

func (cs *Copies) evict() {
	for cs.bytes > cs.memoryBytes {
		oldest := cs.arrivals[0]
		cs.arrivals[0], cs.arrivals, cs.bytes = arrival{}, cs.arrivals[1:], cs.bytes-oldest.bytes
		if c := oldest.copy; len(c.runs) > 0 && c.runs[0].end == oldest.end {
			c.runs[0], c.runs, c.first = run{}, c.runs[1:], oldest.end
		}
	}
}

// A coverage is what a relay can serve of a partition: its memory from first on, and the packs.
type coverage struct {
	lane.Extent
	first int64
}

// covers leaves out what is only in the owner's memory, so that no get is made for live data.
func (c coverage) covers(leaderEpoch int32, offset int64) bool {
	if leaderEpoch != lane.AnyLeaderEpoch && leaderEpoch != c.LeaderEpoch || offset < c.Start || offset > c.End {
		return false
	}
	return offset >= c.first || offset < min(c.ColdEnd, c.Root.End())
}

// Take takes the answer to a poll that was made at some time. It reports whether a waiting reader should look again.
func (cs *Copies) Take(f *Feed, updates Answer, polledAt time.Duration) (changed bool) {
	for i := range updates {
		switch u, c := &updates[i], f.copies[updates[i].partition]; {
		case c == nil:
		case !u.held:
			changed = changed || c.currentUpTo != 0
			c.currentUpTo = 0
		default:
			changed = changed || u.next != c.next || u.next < u.extent.End || u.extent.LeaderEpoch != c.extent.LeaderEpoch
			cs.extend(c, u, polledAt)
		}
	}
	return changed
}
