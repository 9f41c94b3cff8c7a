package chain

import (
	"driftlog/internal/format"
)

// Nowhere is the position of a lane that has never been opened. It is before every other.
var Nowhere = format.Position{Epoch: format.NoEpoch}

// A Tip is how far a chain has been folded, and whose segments may follow.
type Tip struct {
	Lane format.LaneID
	// Next is the first slot that has not been folded.
	Next  format.Position
	Owner format.NodeID
	// Nonce is in the epoch's open record, and in each of its segments.
	Nonce format.Nonce
	// ClockMillis is the lane's own clock, as of the last segment.
	ClockMillis int64
}

// A Fold is what a chain's committed segments add up to. It embeds a Tip.
type Fold interface {
	Reached() *Tip
	// Apply folds the segment in the next slot, by way of [Tip.Advance]. After an error the fold must not be used.
	Apply(*format.Segment) error
}

// Reached is for the folds that embed it.
func (t *Tip) Reached() *Tip { return t }

// Open starts the next epoch. Every segment before its closing seal must have been applied.
func (t *Tip) Open(o format.Open) error {
	if o.Lane != t.Lane || o.Epoch != t.Next.Epoch+1 || o.ClosingSeal != t.Next.Slot {
		return format.Damaged("opens epoch %d of lane %d after slot %d, but lane %d is at %v",
			o.Epoch, o.Lane, o.ClosingSeal, t.Lane, t.Next)
	}
	t.Next, t.Owner, t.Nonce = format.Position{Epoch: o.Epoch}, o.Owner, o.Nonce
	return nil
}

// Advance checks that a segment is the owner's for the next slot, has apply fold what it holds, and moves on.
func (t *Tip) Advance(segment *format.Segment, apply func(*format.Segment) error) error {
	if segment.Lane != t.Lane || segment.At != t.Next || segment.Nonce != t.Nonce {
		return format.Damaged("is not the owner's segment for slot %v of lane %d", t.Next, t.Lane)
	}
	t.ClockMillis = segment.ClockMillis
	if err := apply(segment); err != nil {
		return err
	}
	t.Next.Slot++
	return nil
}
