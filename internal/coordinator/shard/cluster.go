package shard

import (
	"math"
	"sync"
	"time"

	"driftlog/internal/format"
)

// Any node may come to hold all shards: lanes merge when they are quiet, and nodes fail. It could not refuse them then.
// So the room is the cluster's. Each host states its shards' sizes, and counts the others' as taken.
//
// What it hears is a moment old, and all hosts could take the same spare room at once. So one may grow by only its shards' part
// of half the room beyond what the others have had time to hear. A request for more is put off, and what it wants is stated first.

const (
	// statingInterval is how often sizes are stated, and how long they are given to reach all hosts.
	statingInterval = time.Second / 2
	// wantedIntervals outlasts a client's wait before it asks again, and a group's before it looks at its topics.
	wantedIntervals = 20
	// grainDivisor gives the part of the room to which sizes are rounded down, so that a statement seldom changes.
	grainDivisor = 16 * format.Shards
	// maxGrainBytes keeps what a large host rounds away well within the smallest one's room.
	maxGrainBytes = 32 << 10
)

// cluster is what a host knows of other hosts' shards, and what they know of its own.
type cluster struct {
	mu sync.Mutex
	// shared says that the other shards count, and accompanied that some other host serves one.
	shared, accompanied bool
	// known is each shard's last size. It stays while a shard is between owners.
	known [format.Shards]int
	// open counts each shard's contents here: two, while one replaces another.
	open [format.Shards]int
	// statedBytes is the sum that this host last stated. The others know of heardBytes.
	statedBytes, heardBytes int
	wanted                  want
}

// A want is the largest growth that has lately been put off.
type want struct {
	shard            format.Shard
	bytes, intervals int
}

func (c *cluster) hear(sizes []format.ShardSize) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shared, c.accompanied = true, len(sizes) > 0
	for _, size := range sizes {
		c.known[size.Shard] = 0
	}
	for _, size := range sizes { // an owner and its successor may both state one
		c.known[size.Shard] = max(c.known[size.Shard], int(size.Bytes))
	}
}

// hear is like an opening if the others' shards overfill the room, since this host has had no say in those either.
func (r *room) hear(sizes []format.ShardSize) {
	fitted := r.taken() <= r.maxBytes
	if r.cluster.hear(sizes); fitted && r.taken() > r.maxBytes {
		r.openings.Add(1)
	}
}

func (c *cluster) bytesElsewhere() (bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, known := range c.known {
		if c.shared && c.open[id] == 0 {
			bytes += known
		}
	}
	return bytes
}

// opened takes a shard's size for heard, since its last owner has stated it.
func (c *cluster) opened(id format.Shard, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[id]++
	c.statedBytes, c.heardBytes = c.statedBytes+bytes, c.heardBytes+bytes
}

func (c *cluster) closed(id format.Shard, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open[id]--
	c.known[id], c.statedBytes, c.heardBytes = bytes, c.statedBytes-bytes, c.heardBytes-bytes
}

// MayGrowNow is for growth that there is room for. If it says no, the client is to ask again. See [State.PutOff].
func (s *State) MayGrowNow(growth int) bool {
	c, r := s.contents, s.contents.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if growth <= 0 || !r.accompanied {
		return true
	}
	var open int
	for _, count := range r.open {
		open += count
	}
	if int(r.bytes.Load())+growth <= r.heardBytes+open*r.ownBytes() {
		if r.wanted.shard == c.id && growth >= r.wanted.bytes {
			r.wanted = want{}
		}
		return true
	}
	c.putOff = true
	r.want(c.id, growth)
	return false
}

// Want keeps growth that was put off in what this host states, for a client that is slow to ask again.
func (s *State) Want(growth int) {
	r := s.contents.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.want(s.contents.id, growth)
}

// want is called with the lock held.
func (c *cluster) want(id format.Shard, growth int) {
	if growth >= c.wanted.bytes {
		c.wanted = want{id, growth, wantedIntervals}
	}
}

// PutOff says that the request at hand has been denied growth only for now.
func (s *State) PutOff() bool { return s.contents.putOff }

// Sizes is what this host has to tell the others. It must not be modified.
func (h *Host) Sizes() []format.ShardSize {
	if sizes := h.sizes.Load(); sizes != nil {
		return *sizes
	}
	return nil
}

func (h *Host) state() {
	r := &h.room
	var sizes []format.ShardSize
	for s := range h.opened {
		s.inspect(func(c *contents) { sizes = append(sizes, format.ShardSize{Shard: c.id, Bytes: int32(c.bytes)}) })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wanted.intervals--; r.wanted.intervals <= 0 {
		r.wanted = want{}
	}
	grain := min(max(r.maxBytes/grainDivisor, 1), maxGrainBytes)
	for i, size := range sizes {
		bytes := int(size.Bytes)
		if size.Shard == r.wanted.shard {
			bytes += r.wanted.bytes
		}
		sizes[i].Bytes = int32(min(bytes/grain*grain, math.MaxInt32))
	}
	stated := int(r.bytes.Load()) + r.wanted.bytes
	r.heardBytes, r.statedBytes = min(r.statedBytes, stated), stated
	h.sizes.Store(&sizes)
}
