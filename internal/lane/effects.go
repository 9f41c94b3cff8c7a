package lane

import (
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Effects are what an Owner asks of its driver, in the order of the fields.
type Effects struct {
	// Requests go to the store, and each one's result comes back to [Owner.Decided].
	Requests []Request
	// Recalls go to the store too, and come back to [Owner.Recalled].
	Recalls []*Recall
	// Commits have been folded into the state, in this order.
	Commits []Commit
	// Outcomes are to be delivered in this order.
	Outcomes []Outcome
	// End is set once, when the epoch is over for this owner.
	End *End
}

// Conclude delivers the outcomes, and calls ended if the epoch is over. What was committed comes
// before that, since the end closes the lane's shards and so turns away whoever still waits on
// them. Refusals come after, when the node no longer names itself as the owner.
func (e Effects) Conclude(ended func(End)) {
	rest := e.Outcomes
	for ; len(rest) > 0 && rest[0].err == nil; rest = rest[1:] {
		rest[0].Deliver()
	}
	if e.End != nil {
		ended(*e.End)
	}
	for _, outcome := range rest {
		outcome.Deliver()
	}
}

// A Request is a put of a slot, or a probe of the next one.
type Request struct {
	store.Request
	slot format.Slot
	// confirms is how many waiters of the slot's draft had come before a probe began.
	confirms int
	// draft is what a put was cut from.
	draft *draft
}

// A Commit is a segment that is now part of the lane for good.
type Commit struct {
	Segment    *format.Segment
	Head, Body []byte
	// Holdings is nil unless the segment has changed them.
	Holdings *format.Holdings
}

// An End says how an epoch ended.
type End struct {
	// Seal is set after a release that went well. The owner then knows that it is the closing
	// seal, and a successor that is offered it need not recheck the checkpoint.
	Seal []byte
}

// An Outcome is the answer to an Append, a Write or a Confirm.
type Outcome struct {
	append *Append
	done   func(error)
	err    error
}

// Deliver tells whoever is waiting.
func (o Outcome) Deliver() {
	if o.append == nil {
		o.done(o.err)
		return
	}
	o.append.Err = o.err
	o.append.Waiter.Done()
}
