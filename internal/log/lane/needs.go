package lane

import (
	"slices"
	"sync"

	"driftlog/internal/format"
)

// Progress is how far a node knows lanes to have committed: its own, and those whose owners have spoken to it about transactions.
// It is safe for concurrent use.
type Progress struct {
	mu       sync.Mutex
	own, all format.Needs
}

// Committed must come before anyone is told of that commit.
func (p *Progress) Committed(next format.LaneSlot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own, p.all = p.own.With(next), p.all.With(next)
}

// Hear takes some of another node's Own.
func (p *Progress) Hear(next format.LaneSlot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all.Of(next.Lane).Before(next.At) {
		p.all = p.all.With(next)
	}
}

// Own is what this node has committed.
func (p *Progress) Own() format.Needs {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.own
}

// Known includes Own.
func (p *Progress) Known() format.Needs {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all
}

// DropNeeds commits that the lane needs nothing of what it did.
func (o *Owner) DropNeeds(done func(error)) {
	o.droppingNeeds = true
	o.Keep(format.Upkeep{}, done)
}

// needsOf is what a segment adds to the lane's [format.Needs]. One whose head is full leaves that to the next.
func (o *Owner) needsOf(segment *format.Segment, headBytes int) (needs format.Needs) {
	if o.droppingNeeds && headBytes+format.NeedHeadBytes <= o.limits.Bounds.HeadRoom() {
		o.droppingNeeds = false
		return format.Needs{{Lane: segment.Lane, At: segment.At}}
	}
	marks := func(run format.Run) bool { return len(run.Markers) > 0 }
	if o.Others == nil || !slices.ContainsFunc(segment.Runs, marks) && !slices.ContainsFunc(segment.ShardRecords, format.ShardRecord.OfTransaction) {
		return nil
	}
	for _, need := range o.Others.Known() {
		if need.Lane != segment.Lane && o.state.Needs.Of(need.Lane).Before(need.At) {
			needs = append(needs, need)
		}
	}
	if headBytes+len(needs)*format.NeedHeadBytes > o.limits.Bounds.HeadRoom() {
		return nil
	}
	return needs
}
