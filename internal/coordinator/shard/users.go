package shard

import "driftlog/internal/format"

// One user may fill the room, since many clusters have only one. The others then still have a little in each shard, on top of that.
// What a group or a transactional id takes counts against its maker, the user who first used it.

// A Holder is a [Machine] that knows its makers.
type Holder interface {
	// Holdings calls add for each thing that the shard is charged for. The maker is empty if it is not known.
	Holdings(add func(maker string, bytes int))
}

// largest is the maker who had the most when the shard had shardBytes. It is looked for only when room is short.
type largest struct {
	maker             string
	bytes, shardBytes int
}

// HasRoomBesideLargest is for a shard that lacks room. It says whether it has some for a maker who is not the cause of that.
func (s *State) HasRoomBesideLargest(maker string, need Need, growth int) bool {
	c := s.contents
	if maker == "" || c.bytes+growth > MaxBytes+MaxBytes/needDivisor {
		return false
	}
	kept := need.partOf(min(c.room.ownBytes()/2, MaxBytes/needDivisor))
	// To look takes as long as the shard is large, so small changes are put down to the others.
	if drift := c.bytes - c.largest.shardBytes; max(drift, -drift) > kept/needDivisor {
		c.findLargest()
	}
	return maker != c.largest.maker && c.bytes-c.largest.bytes+growth <= kept
}

func (c *contents) findLargest() {
	held := map[string]int{}
	for _, m := range c.machines {
		if holder, is := m.(Holder); is {
			holder.Holdings(func(maker string, bytes int) { held[maker] += bytes })
		}
	}
	c.largest = largest{shardBytes: c.bytes}
	for maker, bytes := range held {
		if bytes > c.largest.bytes || bytes == c.largest.bytes && maker < c.largest.maker {
			c.largest.maker, c.largest.bytes = maker, bytes
		}
	}
}

// Charges yields the key of each of the tenant's records, in no order, with what that is charged.
func (s *State) Charges(yield func(key string, bytes int) bool) {
	for key, value := range s.contents.records {
		if s.tenant.owns(key) && !yield(key, s.charge(key, value)) {
			return
		}
	}
}

// NameIn returns the group or the transactional id that follows the kind in a key. It is empty if none does.
func NameIn(key string) string { return format.NewDecoder([]byte(key[1:])).Text() }
