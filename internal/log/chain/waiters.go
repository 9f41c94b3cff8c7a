package chain

import (
	"slices"

	"driftlog/internal/format"
)

// A draft is the owner's next slot, and who waits for it.
type draft struct {
	at format.Position
	// waiters are answered when the slot is committed, or sooner by a probe if they came
	// before the draft changed anything.
	waiters []Outcome
	// arrived counts the waiters so far, answered or not. A probe has begun for the first probed.
	arrived, probed int
}

// successor is the empty draft for the slot after, sized as if the load will stay the same.
func (d *draft) successor() draft {
	return draft{at: format.Position{Epoch: d.at.Epoch, Slot: d.at.Slot + 1}, waiters: make([]Outcome, 0, len(d.waiters)*5/4)}
}

// confirm removes and returns those of the first n waiters that are still here.
func (d *draft) confirm(n int) []Outcome {
	n = max(0, n-(d.arrived-len(d.waiters)))
	confirmed := d.waiters[:n:n]
	d.waiters = d.waiters[n:]
	return confirmed
}

// Answer gives an outcome that rests on nothing uncommitted, and so need not wait.
func (o *Owner) Answer(outcome Outcome) { o.effects.Outcomes = append(o.effects.Outcomes, outcome) }

// Await gives an outcome once all that has been drafted so far is committed, and the store has shown
// that the lane was still ours after this call. If the epoch ends first, its error is ErrNotOwner.
// The owner must be [Owner.Accepting].
func (o *Owner) Await(outcome Outcome) {
	o.draft.waiters = append(o.draft.waiters, outcome)
	o.draft.arrived++
}

// AwaitSlot gives an outcome when a slot is committed that is being drafted or in flight.
func (o *Owner) AwaitSlot(slot format.Slot, outcome Outcome) {
	if slot == o.draft.at.Slot {
		o.Await(outcome)
		return
	}
	f := o.pending[slot-o.state.Next.Slot]
	f.waiters = append(f.waiters, outcome)
}

// Confirm calls done once the store has shown that the lane was still ours at some moment after
// this call: a segment cut later is committed, or a probe begun later found the next slot empty.
// Until then, what is in memory may be a zombie's.
func (o *Owner) Confirm(done func(error)) {
	if o.phase != owning {
		o.Answer(Tell(done, ErrNotOwner))
		return
	}
	o.Await(Tell(done, nil))
}

// Drain calls done once all that has been drafted so far is committed. It confirms nothing.
func (o *Owner) Drain(done func(error)) {
	switch {
	case o.phase != owning:
		o.Answer(Tell(done, ErrNotOwner))
	case o.changesLane():
		o.Await(Tell(done, nil))
	case len(o.pending) > 0:
		o.AwaitSlot(o.draft.at.Slot-1, Tell(done, nil))
	default:
		o.Answer(Tell(done, nil))
	}
}

// Waiting is how many outcomes wait for the draft.
func (o *Owner) Waiting() int { return len(o.draft.waiters) }

// Dismiss answers some of those who wait for slots that have been cut. The slots may be committed all the same.
func (o *Owner) Dismiss(err error, which func(Waiter) bool) {
	for _, f := range o.pending {
		f.waiters = slices.DeleteFunc(f.waiters, func(w Outcome) bool {
			dismissed := which(w.Waiter)
			if dismissed {
				o.Answer(Outcome{w.Waiter, err})
			}
			return dismissed
		})
	}
}
