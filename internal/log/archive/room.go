package archive

import (
	"time"

	"driftlog/internal/format"
)

// No consumer has to do anything for another to get memory. Replays that lack it wait in line, and the first takes, in this order:
// what others have been sent, what they hold beyond their shares, and once it has waited long, whatever they have had time to take.

// makeRoom reports whether there is room for so many bytes more.
func (r *Reader) makeRoom(bytes, withinBytes int64, asking *replay, now time.Time) bool {
	enough := func() bool { return r.blocks.hasRoom(bytes, withinBytes) }
	if enough() {
		return true
	}
	replays := r.inOrder()
	for _, p := range replays {
		if p.sent && !enough() {
			r.dropSent(p)
		}
	}
	for _, p := range replays {
		allowed := r.shareBytes(p) + r.getBytes(p)
		for p != asking && p.heldBytes > allowed && !enough() && (r.dropNewestPack(p) || r.dropLongestHeld(p, now)) {
		}
	}
	if enough() {
		return true
	}
	if len(r.starved) > 0 && r.starved[0] == asking && now.Sub(r.firstSince) > max(maxUnfed, r.patience()) {
		for _, p := range replays {
			for !enough() && (r.dropNewestPack(p) || r.dropLongestHeld(p, now)) {
			}
		}
	}
	return false // the get must be planned again, since cursors that were to take it may have been set back
}

// dropSent unpins the blocks that a consumer has been sent whole. It may have left the packs, and never come to pass them.
func (r *Reader) dropSent(p *replay) {
	p.sent = false
	for _, c := range p.order {
		if len(c.blocks) > 0 && c.blocks[0].ref.End <= c.givenTo {
			r.moveTo(c, c.givenTo)
		}
	}
}

// dropNewestPack gives up what a replay would have read last, for all its cursors alike so that
// they stay together. It spares each cursor's first block, so that the replay still advances.
func (r *Reader) dropNewestPack(p *replay) (dropped bool) {
	var newest format.PackID
	for _, c := range p.order {
		if n := len(c.blocks); n > 1 && c.blocks[n-1].ref.Pack.Compare(newest) > 0 {
			newest = c.blocks[n-1].ref.Pack
		}
	}
	for _, c := range p.order {
		if n := len(c.blocks); n > 1 && c.blocks[n-1].ref.Pack == newest {
			r.shorten(c, n-1)
			dropped = true
		}
	}
	return dropped
}

// dropLongestHeld is for a replay whose first blocks alone are more than its share, since its consumer may never pass them.
// It spares those that the consumer has had no time to take, and the last cursor's until a fetch has found them.
func (r *Reader) dropLongestHeld(p *replay, now time.Time) (dropped bool) {
	var oldest *cursor
	for _, c := range p.order {
		if len(c.blocks) > 0 && !c.blocks[0].loading() && (c.heldBytes < p.heldBytes || c.offered) && now.Sub(c.fedAt) > maxUnfed &&
			(oldest == nil || c.fedAt.Before(oldest.fedAt)) {
			oldest = c
		}
	}
	if oldest != nil {
		r.rewind(oldest)
	}
	return oldest != nil
}
