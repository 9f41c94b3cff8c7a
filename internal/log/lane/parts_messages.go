package lane

import (
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/order"
	"driftlog/internal/log/part"
)

// Hear takes a message from a transaction's shard. One about a partition that takes no changes here is dropped, and will be sent again.
func (o *Owner) Hear(m part.Message) {
	partition := m.Part.Partition
	c := o.cursor(partition)
	if c == nil || m.Part.IsGroup() {
		return
	}
	producer, term := producerOf{partition, m.Producer.ID}, o.term(partition)
	p := o.parts.open[producer]
	named := p != nil && p.name() == m.Part
	switch m.Kind {
	case part.Expected, part.Unexpected, part.Unadded:
		o.hearOfInquiry(m)
	case part.Enlisted:
		if named && m.Term == term && !p.enlisted {
			o.enlisted(p)
		}
	case part.Ending:
		if named {
			p.ending = true
		}
	case part.Commit, part.Abort:
		if refusal := ErrPartClosed; named {
			if m.Fenced {
				refusal = ErrOldProducerEpoch
			}
			o.closePart(c, p, m.Kind == part.Commit, refusal)
		}
		o.sayConfirmed(m.Answer(part.Closed, term))
	case part.Check:
		if named {
			o.sayConfirmed(m.Answer(part.Open, term))
		} else {
			o.sayConfirmed(m.Answer(part.Closed, term))
		}
	case part.Sweep:
		if o.sweep(m); p == nil {
			o.sayConfirmed(m.Answer(part.Swept, term))
		}
	}
}

// term stays the same for as long as this owner has the partition, however it raises its leader epochs.
func (o *Owner) term(p format.Partition) part.Term { return part.Term(o.heldSince(p)) }

// sweep leaves a fence where it is for the same nonce. That was drawn after the abort, so a connection that passes has nothing of the aborted transaction.
func (o *Owner) sweep(m part.Message) {
	ps := &o.parts
	if last, known := ps.sweeps[m.Producer.ID]; known && last.nonce == m.Nonce {
		return
	}
	if len(ps.sweeps) == maxSweeps {
		ps.sweeps, ps.swept = nil, order.FenceAfter(o.now)
	}
	if ps.sweeps == nil {
		ps.sweeps = map[int64]sweep{}
	}
	ps.sweeps[m.Producer.ID] = sweep{m.Nonce, order.FenceAfter(o.now)}
	o.say(m.Answer(part.HangUp, 0))
}

func (o *Owner) say(m part.Message) { o.parts.messages = append(o.parts.messages, m) }

// sayConfirmed sends a message once all that is drafted is committed, and the lane is confirmed.
// A question that is repeated meanwhile adds nothing.
func (o *Owner) sayConfirmed(m part.Message) {
	if o.parts.confirming[m] {
		return
	}
	if o.parts.confirming == nil {
		o.parts.confirming = map[part.Message]bool{}
	}
	o.parts.confirming[m] = true
	o.Await(chain.Outcome{Waiter: confirmedMessage(m)})
}

// A confirmedMessage waits in the chain as an answer does. It never reaches the shell as one.
type confirmedMessage part.Message

func (confirmedMessage) Answer(error) {}

// takeMessages returns what is to be sent, and takes the confirmed messages out of the chain's outcomes.
func (o *Owner) takeMessages(effects *chain.Effects) (messages []part.Message) {
	if len(o.parts.confirming) > 0 {
		effects.Outcomes = slices.DeleteFunc(effects.Outcomes, func(outcome chain.Outcome) bool {
			m, is := outcome.Waiter.(confirmedMessage)
			if is {
				if delete(o.parts.confirming, part.Message(m)); outcome.Err == nil {
					o.say(part.Message(m))
				}
			}
			return is
		})
	}
	messages, o.parts.messages = o.parts.messages, nil
	return messages
}
