package archive

import (
	"errors"
	"slices"
	"time"

	"driftlog/internal/format"
)

// A chunk that turns out to be a stand-in stays loading until its segment has been read. Those are read side by side, once for all
// the blocks that wait for each. Only then is a block's size known. If there is no room for it, it is planned again with that size.
const (
	// Segments on their way take one asideDivisor of the Reader's memory on top, or one segment's.
	asideDivisor       = 4
	maxSegmentsLoading = 32
	leastSegmentGuess  = 128 << 10
)

// errNoRoom is for a block that nobody holds any more.
var errNoRoom = errors.New("there was no room for a stand-in's batches")

// asides are the blocks that wait for segments.
type asides struct {
	waiting map[format.LaneSlot][]aside
	// queue has the segments that are not on their way yet. The others may take loadingBytes.
	queue        []format.LaneSlot
	loadingBytes int64
	// guessBytes is how much of the next to ask for.
	guessBytes int64
}

type aside struct {
	format.StandIn
	block *block
}

func (a *asides) add(s format.StandIn, b *block) {
	if a.waiting[s.Segment] == nil {
		a.queue = append(a.queue, s.Segment)
	}
	a.waiting[s.Segment] = append(a.waiting[s.Segment], aside{s, b})
}

// resize charges for a stand-in's batches. If there is no room, it takes the block from its cursors.
func (r *Reader) resize(w aside, bytes int64, now time.Time) (fits bool) {
	b, more := w.block, max(0, bytes-w.block.ref.Bytes)
	holders := slices.DeleteFunc(slices.Clone(r.cursors[w.Partition]), func(c *cursor) bool { return !slices.Contains(c.blocks, b) })
	fits = more == 0 || r.blocks.hasRoom(more, r.oldBytes()) && slices.ContainsFunc(holders, func(c *cursor) bool {
		return c.replay.heldBytes+more <= r.shareBytes(c.replay)+r.getBytes(c.replay)
	})
	if fits {
		b.ref.Bytes += more
		r.blocks.take(more)
	}
	for _, c := range holders {
		if fits {
			c.heldBytes, c.replay.heldBytes = c.heldBytes+more, c.replay.heldBytes+more
		} else {
			r.shorten(c, slices.Index(c.blocks, b))
			c.sized, c.fedAt = b.ref, now
			c.sized.Bytes = bytes
		}
	}
	return fits
}
