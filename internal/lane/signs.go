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
}
