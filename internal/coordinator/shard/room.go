package shard

import (
	"slices"
	"sync/atomic"

	"driftlog/internal/format"
)

// A Need ranks what asks for room. Each leaves an eighth of every bound to each need before it, so that what is new or
// growing is refused while what is there can still be used.
type Need int

const (
	// Resume is for what is needed to use the state that exists, and is given back afterwards.
	Resume Need = iota
	// Grow adds to something that exists.
	Grow
	// Start makes something new.
	Start
)

const needDivisor = 8

// lastEighths of the room is where openings stop granting more. One node can still hold that, with what all shards may add at once.
const lastEighths = 18

func (n Need) partOf(bytes int) int { return bytes - int(n)*(bytes/needDivisor) }

// room is what all shards share, wherever they are. See cluster.go.
type room struct {
	maxBytes int
	bytes    atomic.Int64
	openings atomic.Int64
	cluster
}

func (r *room) taken() int { return int(r.bytes.Load()) + r.bytesElsewhere() }

// ownBytes is the room that each shard has whatever the others take, so that one client cannot stop them all.
func (r *room) ownBytes() int { return r.maxBytes / int(format.Shards) / 2 }

// Hold charges the shard for memory that has no record, or with a negative number gives that back. Like Put it never refuses.
func (s *State) Hold(bytes int) { s.contents.grow(bytes) }

// HasRoom is [State.HasRoomTo] for [Resume].
func (s *State) HasRoom(growth int) bool { return s.HasRoomTo(Resume, growth) }

// HasRoomTo says whether the shard may grow by so many bytes. A full shard still takes whatever
// does not grow it, so that what it has goes on working.
func (s *State) HasRoomTo(need Need, growth int) bool {
	return growth <= 0 || s.contents.bytes+growth <= s.contents.maxBytes(need)
}

// IsGreedy says whether so many bytes are a large part of all that the shard could have.
func (s *State) IsGreedy(bytes int) bool {
	return bytes >= min(s.contents.room.maxBytes, MaxBytes)/needDivisor
}

// HasRoomBeside is for a shard that lacks room while one client holds greedyBytes, which it will give back. The others had
// othersBytes when that began. They get the shard's own room on top of that, as far as they would fit without the greedy one.
func (s *State) HasRoomBeside(need Need, growth, greedyBytes, othersBytes int) bool {
	c := s.contents
	others := c.bytes - greedyBytes + growth
	return others <= othersBytes+need.partOf(min(c.room.ownBytes(), MaxBytes/needDivisor)) && c.bytes+growth <= MaxBytes+MaxBytes/needDivisor &&
		others <= need.partOf(MaxBytes) && c.room.taken()-greedyBytes+growth <= need.partOf(c.room.maxBytes)
}

func (c *contents) maxBytes(need Need) int {
	r := c.room
	taken := r.taken()
	bytes := max(c.bytes+need.partOf(r.maxBytes)-taken, need.partOf(r.ownBytes()))
	// The shards that a node takes over may fill it. What exists keeps its eighths on top of them.
	// Each opening grants those anew, so the one for what lasts ends at twice the room, and the other at lastEighths.
	// Both count the whole cluster, since lanes merge. Beyond that, what is given back can be taken again,
	// and the eighths are counted from what lasts, which no opening raises.
	if openings := r.openings.Load(); openings != c.baseOpenings {
		c.baseBytes, c.baseOpenings = c.bytes, openings
	}
	eighths := int(Start-need) * (r.maxBytes / int(format.Shards) / needDivisor)
	if need == Resume && taken <= r.maxBytes/needDivisor*lastEighths || need == Grow && taken <= 2*r.maxBytes {
		bytes = max(bytes, c.baseBytes+eighths)
	} else if need == Resume {
		bytes = max(bytes, c.baseBytes, c.lastingBytes+eighths)
	}
	return min(bytes, need.partOf(MaxBytes))
}

func (c *contents) grow(bytes int) {
	c.bytes += bytes
	c.room.bytes.Add(int64(bytes))
}

func (c *contents) growRecord(of *Tenant[Machine], key string, bytes int) {
	if c.grow(bytes); slices.Contains(of.Lasting, key[0]) {
		c.lastingBytes += bytes
	}
}

// release is for contents that are thrown away.
func (c *contents) release() { c.grow(-c.bytes) }

// close is release for contents that have been served, and will be by some host again.
func (c *contents) close() {
	c.room.closed(c.id, c.bytes)
	c.release()
}
