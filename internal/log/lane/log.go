package lane

import (
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

// A Log is what a lane has committed, and the way to its bytes. An [Owner] has one, and so has each
// replica of the lane, so they all serve readers alike. Its reads may run side by side.
type Log struct {
	state *fold.State
	// inherited are the segments that it may have to read back.
	inherited fold.Unpacked
	packed    packedRuns
	// closed says that its owner's epoch is over.
	closed bool
}

func NewLog(state *fold.State) *Log {
	return &Log{state: state, inherited: state.Unpacked(), packed: packedRuns{}}
}

// State is the committed state. It changes with the next segment.
func (l *Log) State() *fold.State { return l.state }

func (l *Log) apply(segment *format.Segment) error {
	l.packed.remember(l.state, segment)
	if release := segment.Upkeep.Release; release != nil {
		for _, moved := range release.Parcel.Partitions {
			delete(l.packed, moved.State.Partition)
		}
	}
	return l.state.Apply(segment)
}

// Followed returns a log that goes on from a later state of the lane, and still knows what was in memory.
func (l *Log) Followed(later *fold.State) *Log {
	next := NewLog(later)
	for _, p := range later.Partitions() {
		if runs := l.packed[p]; len(runs) > 0 {
			next.packed[p] = runs
		}
		if held := l.state.Held(p); held != nil && len(held.Runs) > 0 {
			next.packed.keep(l.state, p, later.History().Root(p).End())
		}
	}
	return next
}

// Fold takes the next segment that another node has committed. Its body need not be in memory.
// After an error the log must not be used.
func (l *Log) Fold(segment *format.Segment) error {
	if at := segment.At; at.Slot >= fold.LiveSegments {
		l.inherited = l.inherited.LiveFrom(format.Position{Epoch: at.Epoch, Slot: at.Slot - fold.LiveSegments})
	}
	return l.apply(segment)
}
