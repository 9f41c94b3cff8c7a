package chain

import (
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Effects are what an Owner asks of its driver, in the order of the fields.
type Effects struct {
	// Requests go to the store, and each one's result comes back to [Owner.Decided].
	Requests []Request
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
	for ; len(rest) > 0 && rest[0].Err == nil; rest = rest[1:] {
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
	// Segment is what a put holds, unless that is a seal, and Waiters how many wait for it.
	Segment *format.Segment
	Waiters int

	slot format.Slot
	// confirms is how many waiters of the slot's draft had come before a probe began.
	confirms int
}

// An End says how an epoch ended.
type End struct {
	// Seal is set after a hand-over that went well. The owner then knows that it is the closing
	// seal, and a successor that is offered it need not recheck the checkpoint.
	Seal []byte
}

// ErrNotOwner means that this node does not own the lane, or has just lost it. What was drafted
// may still have been stored.
var ErrNotOwner = errors.New("this node does not own the lane")

// An Outcome is an answer, and who waits for it.
type Outcome struct {
	Waiter Waiter
	Err    error
}

// A Waiter is answered once.
type Waiter interface{ Answer(error) }

// Deliver tells whoever is waiting.
func (o Outcome) Deliver() { o.Waiter.Answer(o.Err) }

// Tell is the outcome that calls done with err.
func Tell(done func(error), err error) Outcome { return Outcome{callback(done), err} }

type callback func(error)

func (c callback) Answer(err error) { c(err) }
