package lane

import (
	"time"

	"driftlog/internal/format"
)

// Signs are how an owner's work is going, for its node to judge itself by.
type Signs struct {
	Lane format.LaneID
	// Undecided is the age of the oldest put or probe that the store has not decided, and Bytes its size.
	// Appends that wait for a pack or a spill which the store will not take count as one such put.
	Undecided time.Duration
	Bytes     int64
	// Visited says that a client has appended or read since they were last taken.
	Visited bool
	// Checkpointed says that this owner has written a checkpoint. CheckpointLate is for how long it has been trying to write the next.
	Checkpointed   bool
	CheckpointLate time.Duration
	// Strained is [Owner.Strained], and ProducersPercent how full the lane's room for producers is.
	Strained         bool
	ProducersPercent int64
}

// Strained reports whether appends wait for anything but their own flush: for room, or behind a full window.
func (o *Owner) Strained() bool { return o.throttled || o.WindowFull() }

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
