// Package relay lets other nodes serve a partition's readers.
//
// An owner appoints a relay for a partition when that pays (plan.go), and says so in its statement
// to the cluster. The relay then polls it for what is committed (feed.go, source.go), and the owner
// steers readers there with Kafka's preferred read replica (steer.go).
//
// A relay has only bytes that an owner has committed, and those never change, so it cannot give a
// wrong event. All that it can be is late. So it serves a partition only while it knows that it had
// everything a moment ago, and otherwise sends its readers back. It judges no offset to be out of
// range, and answers no question about the latest.
package relay

import (
	"context"
	"maps"
	"net"
	"sort"
	"sync"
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

// Config is what a Relay needs from its node.
type Config struct {
	MemoryBytes int64
	// Dial connects to an owner's [Source].
	Dial func(ctx context.Context, owner *format.Member) (net.Conn, error)
	// Changed is raised when a read may give something else than it did.
	Changed *lane.Signal
}

// A Relay is a node's copies of other nodes' partitions.
type Relay struct {
	config Config

	mu     sync.RWMutex
	copies map[format.Partition]*partitionCopy
	feeds  map[format.NodeID]*feed
	// origins outlast the copies: a reader may come long after it was steered.
	origins map[format.Partition]origin
	// arrivals are the runs of all the copies, oldest first, and bytes is their sum.
	arrivals []arrival
	bytes    int64
}

// An origin is the owner that last steered a partition's readers here.
type origin struct{ broker, leaderEpoch int32 }

type arrival struct {
	copy  *partitionCopy
	end   int64
	bytes int64
}

// A partitionCopy is what a relay has of one partition.
type partitionCopy struct {
	feed   *feed
	extent lane.Extent // as the owner last gave it
	// runs have every offset from first up to next. Both are noOffset until the owner has answered.
	runs        []run
	first, next int64
	// currentAt is when the last poll was sent whose answer left nothing out.
	currentAt time.Time
	usage     usage
}

// A run is whole batches that came together, up to an offset.
type run struct {
	end     int64
	batches []byte
}

func New(config Config) *Relay {
	return &Relay{
		config: config, copies: map[format.Partition]*partitionCopy{},
		feeds: map[format.NodeID]*feed{}, origins: map[format.Partition]origin{},
	}
}

// Follow starts and stops copies to match the appointments in a view. Feeds end with the context.
func (r *Relay) Follow(ctx context.Context, view *cluster.View) {
	owners := view.Relaying()
	r.mu.Lock()
	defer r.mu.Unlock()
	for p, c := range r.copies {
		place, _ := view.Partition(p)
		if owner := owners[p]; owner == nil || owner.ID != c.feed.owner.ID || c.next != noOffset && place.LeaderEpoch > c.extent.LeaderEpoch {
			r.drop(p, c)
		}
	}
	for p, owner := range owners {
		if r.copies[p] == nil {
			r.start(ctx, p, owner)
		}
	}
	// A partition that no lane holds is deleted, or will turn up in a later leader epoch.
	maps.DeleteFunc(r.origins, func(p format.Partition, _ origin) bool {
		_, held := view.Partition(p)
		return !held && r.copies[p] == nil
	})
}

func (r *Relay) start(ctx context.Context, p format.Partition, owner *format.Member) {
	if r.feeds[owner.ID] == nil {
		r.feeds[owner.ID] = r.startFeed(ctx, owner)
	}
	c := &partitionCopy{feed: r.feeds[owner.ID], first: noOffset, next: noOffset}
	r.copies[p], c.feed.copies[p] = c, c
}

func (r *Relay) drop(p format.Partition, c *partitionCopy) {
	c.runs = nil
	delete(r.copies, p)
	if delete(c.feed.copies, p); len(c.feed.copies) == 0 {
		c.feed.stop()
		delete(r.feeds, c.feed.owner.ID)
	}
	r.config.Changed.Raise()
}

// Read is [laneio.Lane.Read] for a partition that this node does not own. Its only error is
// [lane.ErrNotOwner].
func (r *Relay) Read(read *lane.Read, maxBytes int, atLeastOne bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	read.Reset()
	c := r.copies[read.Partition]
	if c == nil || !c.isCurrent() || !c.coverage().covers(read.LeaderEpoch, read.Offset) {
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

func (c *partitionCopy) isCurrent() bool    { return time.Since(c.currentAt) < maxStaleness }
func (c *partitionCopy) coverage() coverage { return coverage{c.extent, c.first} }

// Sent counts a reply to a reader, and reports whether the read was of a copy.
func (r *Relay) Sent(read *lane.Read) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	c := r.copies[read.Partition]
	if c != nil {
		c.usage.reads.Add(1)
		c.usage.bytes.Add(int64(read.Bytes))
	}
	return c != nil
}

// SteeredFrom is the broker that sent a partition's readers here in a leader epoch. It needs no
// word from anyone, so a relay that is cut off from all else can still send them back.
func (r *Relay) SteeredFrom(p format.Partition, leaderEpoch int32) (broker int32, ok bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	from, known := r.origins[p]
	return from.broker, known && from.leaderEpoch == leaderEpoch
}

// Copies is how many partitions this node relays.
func (r *Relay) Copies() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.copies)
}

// extend adds an owner's update to a copy, which starts afresh unless the two join up.
func (r *Relay) extend(c *partitionCopy, u *update, polledAt time.Time) {
	if u.base != c.next {
		c.runs, c.first = nil, u.base
	}
	if !u.newRoot {
		u.extent.Root = c.extent.Root
	}
	if c.extent, c.next = u.extent, u.next; u.next >= u.extent.End {
		c.currentAt = polledAt
	}
	r.origins[u.partition] = origin{c.feed.owner.Broker, u.extent.LeaderEpoch}
	for _, batches := range u.batches {
		bytes := int64(len(batches)) + runOverheadBytes
		c.runs = append(c.runs, run{u.next, batches})
		r.arrivals, r.bytes = append(r.arrivals, arrival{c, u.next, bytes}), r.bytes+bytes
	}
	r.evict()
}

func (r *Relay) evict() {
	for r.bytes > r.config.MemoryBytes {
		oldest := r.arrivals[0]
		r.arrivals[0], r.arrivals, r.bytes = arrival{}, r.arrivals[1:], r.bytes-oldest.bytes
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
