package lane

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A part that its shard refuses stays in the log, where read_uncommitted sees it. So before a batch opens one, the shard is asked
// whether it expects that, which takes no write. If no answer comes, the part opens all the same, and its enlistment decides.

// An inquiry is such a question, with the batch that it is about and those of its producer that have come since.
type inquiry struct {
	asked   part.Message
	waiting []*Append
	due     time.Duration
}

func (a *Append) transactor() part.Producer {
	return part.Producer{TransactionalID: a.TransactionalID, ID: a.Batch.ProducerID(), Epoch: a.Batch.ProducerEpoch()}
}

// inquire reports whether a batch that could be drafted has to wait for its transaction's shard.
func (o *Owner) inquire(a *Append) bool {
	ps := &o.parts
	if a.TransactionalID == "" || a.inquired || ps.open[a.producer()] != nil {
		return false
	}
	if ps.inquiries == nil {
		ps.inquiries = map[producerOf]*inquiry{}
	}
	ps.lastInquiry++
	q := &inquiry{waiting: []*Append{a}, due: o.now + part.Retry, asked: part.Message{
		Kind: part.Inquire, Producer: a.transactor(), Part: part.Name{Place: part.Place{Partition: a.Partition}}, Term: o.term(a.Partition), Nonce: ps.lastInquiry,
		NeedsAdd: !a.RaisesEpochs,
	}}
	ps.inquiries[a.producer()], ps.inquiriesDue = q, append(ps.inquiriesDue, q)
	o.say(q.asked)
	return true
}

// hearOfInquiry refuses only the batch that was asked about, unless its epoch is over. The others may be of a transaction that has begun since.
func (o *Owner) hearOfInquiry(m part.Message) {
	q := o.parts.inquiries[producerOf{m.Part.Partition, m.Producer.ID}]
	if q == nil || m.Term != q.asked.Term || m.Nonce != q.asked.Nonce {
		return
	}
	var rest []*Append
	for i, a := range o.endInquiry(q) {
		switch {
		case m.Kind == part.Unadded && i == 0:
			o.Answer(a.outcome(ErrNotAdded))
		case m.Kind == part.Unexpected && (i == 0 || m.Fenced && a.transactor() == m.Producer):
			o.Answer(a.outcome(ErrPartClosed))
		default:
			a.inquired, rest = i == 0, append(rest, a)
		}
	}
	o.judgeAgain(rest)
}

func (o *Owner) endInquiry(q *inquiry) (waiting []*Append) {
	delete(o.parts.inquiries, producerOf{q.asked.Part.Partition, q.asked.Producer.ID})
	waiting, q.waiting = q.waiting, nil
	return waiting
}

// tendInquiries gives up those that are overdue, and returns when the next will be.
func (o *Owner) tendInquiries(now time.Duration) (next time.Duration) {
	for due := &o.parts.inquiriesDue; len(*due) > 0; {
		q := (*due)[0]
		if q.waiting != nil && q.due > now {
			return q.due
		}
		if (*due)[0], *due = nil, (*due)[1:]; q.waiting != nil {
			o.now, q.waiting[0].inquired = now, true
			o.judgeAgain(o.endInquiry(q))
		}
	}
	return Never
}

func (o *Owner) dropInquiries(gone func(format.Partition) bool) {
	for _, q := range o.parts.inquiriesDue {
		if q.waiting != nil && gone(q.asked.Part.Partition) {
			for _, a := range o.endInquiry(q) {
				o.turnAway(a, ErrNotOwner)
			}
		}
	}
}
