package archive

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An event is readable within 2 s of its ack, and may be in a pack by then: a move packs all that a partition
// has, and a node that has just begun to copy a lane has none of its segments. So a recent pack is not old
// data. Its gets are not paced, and a reader that waits for one waits for no other reader.
//
// That goes by the pack and not by who asks, since all who want a chunk or a head share one get.
const (
	// recentFor is those 2 s, the grain of two nodes' views of the store's clock, and time for a client to come.
	recentFor = 5 * time.Second
	// Beyond liveBurst gets at once, and then one every liveInterval, recent packs are read as old ones are.
	liveBurst, liveInterval = 256, time.Second / 32
	// reserveDivisor is the part of the memory that old data leaves to them. Its paced gets hold the rest for long.
	reserveDivisor = 8
)

// live reports whether a get of what is below a ref would now be a live one.
func (r *Reader) live(ref format.Ref, now time.Time) bool {
	return ref.Stamp >= r.index.Client.Time().Add(-recentFor).UnixMilli() && r.livePaidUpTo.Sub(now) < liveBurst*liveInterval
}

// classFor counts a get of what is below a ref.
func (r *Reader) classFor(ref format.Ref, now time.Time) store.Class {
	if !r.live(ref, now) {
		return store.CatchUp
	}
	r.livePaidUpTo = now.Add(max(0, r.livePaidUpTo.Sub(now)) + liveInterval)
	return store.Live
}

// feedLive gives each cursor that has nothing to read of a recent pack one get, out of turn.
// It allows for a replay whose share is taken by its other partitions.
func (r *Reader) feedLive(p *replay, now time.Time) {
	for _, c := range p.order {
		if len(c.blocks) > 0 || c.err != nil || p.heldBytes > 2*r.shareBytes(p) {
			continue
		}
		if refs := after(c.root.Refs, c.frontier); len(refs) == 0 || !r.live(refs[0], now) {
			continue
		}
		if !r.locate(c) && c.err == nil && c.page == nil {
			p.pageBytes += decodedBytes(c.section.Length)
			r.loadPages([]*cursor{c})
		}
		if !c.located() || !r.live(c.section, now) || !r.open(c) || r.holdKnown(c, now) {
			continue
		}
		if get := r.coalesce(c, r.getBytes(p), now); r.makeRoom(get.bytes, r.blocks.maxBytes, p, now) {
			r.start(get, c.section, now)
		}
	}
}
