package lane

import (
	"time"

	"driftlog/internal/format"
)

// Signs are how an owner's work is going, for its node to judge itself by.
type Signs struct {
	Lane format.LaneID
	// Undecided is for how long the lane has committed nothing while a put or a probe waited, and Bytes is all that waits.
	// Appends that wait for a pack or a spill which the store will not take count as one such put.
	Undecided time.Duration
	Bytes     int64
	// HoldsBack says that appends wait for anything but their own flush.
	HoldsBack bool
	// Checkpointed says that this owner has written a checkpoint. CheckpointLate is for how long it has been trying to write the next.
	Checkpointed   bool
	CheckpointLate time.Duration
}

// Progress is since when the owner has waited for the store, or Never, for how many bytes, and whether appends wait for it in turn.
func (o *Owner) Progress() (since time.Duration, bytes int64, holdsBack bool) {
	since, bytes = o.Undecided()
	return max(since, o.committedAt), max(bytes, o.cutBytes), o.throttled || o.WindowFull()
}

// Checkpoints is how an owner's checkpoints are going, for its [Signs].
type Checkpoints struct {
	written, trying bool
	since           time.Duration
}

// Trying is what they are once an attempt has begun. One that fails changes nothing.
func (c Checkpoints) Trying(now time.Duration) Checkpoints {
	if !c.trying {
		c.trying, c.since = true, now
	}
	return c
}

// Written is what they are once one has succeeded.
func (Checkpoints) Written() Checkpoints { return Checkpoints{written: true} }

// Show fills in their part of the signs.
func (c Checkpoints) Show(signs *Signs, now time.Duration) {
	if signs.Checkpointed = c.written; c.trying {
		signs.CheckpointLate = now - c.since
	}
}
