package transaction

import (
	"slices"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
)

// A commit's record says how far its parts' lanes must have come, or a copy of the bucket could have half of it unnoticed.
// Every message from a part's owner tells the node that. So a commit first calls the roll: it hears from each of them once more.

// A rollCall is what a waiter has asked of the open parts' owners.
type rollCall struct {
	nonce   uint64
	present map[part.Name]bool
}

// afterRollCall carries a request out once every open part's owner has answered. It is dismissed if its transaction ends first,
// so it needs no permit however long it waits.
func (t *id) afterRollCall(ticket shard.Ticket, request func() error) {
	m, call := t.machine, &rollCall{t.machine.random.Uint64() | 1, map[part.Name]bool{}}
	w := &waiter{ticket: ticket, call: call, until: m.now + maxWait, resume: request}
	w.ready = func() bool {
		return t.allParts(func(e *enlistment) bool { return e.outcome != undecided || call.present[e.name] })
	}
	t.waiters = append(t.waiters, w)
	t.sweep(w)
	t.wakeAt(w.sweepAt)
	t.settle()
}

// callsRoll says that a commit has come, so a part that has been without an owner is not timed out for that.
func (t *id) callsRoll() bool {
	return slices.ContainsFunc(t.waiters, func(w *waiter) bool { return w.call != nil })
}

func (t *id) callRoll(call *rollCall) {
	for _, e := range t.sortedParts() {
		if t.machine.gone(e.name.Place) {
			call.present[e.name] = true
		} else if e.outcome == undecided && !call.present[e.name] {
			t.machine.config.Send(part.Message{Kind: part.Check, Producer: t.producer(e.epoch), Part: e.name, Nonce: call.nonce})
		}
	}
}

// notePresent does not count an owner that a later one has replaced.
func (t *id) notePresent(e *enlistment, message part.Message) {
	for _, w := range t.waiters {
		if w.call != nil && w.call.nonce == message.Nonce && message.Term >= e.term {
			w.call.present[e.name] = true
		}
	}
	t.settle()
}
