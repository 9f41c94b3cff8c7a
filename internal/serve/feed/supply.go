package feed

import (
	"encoding/binary"
	"time"

	"driftlog/internal/log/chain"
	"driftlog/internal/log/lane"
)

const (
	// shortQueueBytes is two full segments. Behind more than that, a body is sooner read from the store.
	shortQueueBytes = 16 << 20
	// A feed is dropped once its queue has so much, which bodies alone never come to.
	maxQueuedBytes, maxQueuedMessages = 96 << 20, 1024
	// maxConfirming bounds one feed's waiters in the lane. A ticket that has to wait is in the next Ask too.
	maxConfirming = 256

	// BudgetBytes is the bodies that a node feeds in a second, and budgetBurst how much of that it may save up.
	BudgetBytes = 400_000_000
	budgetBurst = 250 * time.Millisecond
)

// A Budget keeps a node's feeds from taking the network that its puts need. The zero value is full.
type Budget struct {
	// paidUpTo is when all that has been sent would have left, at BudgetBytes a second.
	paidUpTo time.Duration
}

func (b *Budget) spend(now time.Duration, bytes int) bool {
	if b.paidUpTo >= now+budgetBurst {
		return false
	}
	b.paidUpTo = max(b.paidUpTo, now) + time.Duration(bytes)*time.Second/BudgetBytes
	return true
}

// A Supply is an owner's end of one feed, as a pure state machine: what is still to be sent, behind the image.
// It must be given every commit from before that image was taken, each before its appends are acknowledged.
type Supply struct {
	maxBodyBytes int
	// ticket is the newest that has been given to the lane, and confirming how many of those wait.
	ticket     int64
	confirming int

	queue       []Message
	queuedBytes int
	ended       bool
}

// Committed queues a segment, and reports whether it left out a body that was wanted.
func (s *Supply) Committed(now time.Duration, c lane.Commit, budget *Budget) (withheld bool) {
	m, wanted := Message{Kind: Segment, Head: c.Head}, len(c.Body) > 0 && len(c.Body) <= s.maxBodyBytes && !s.ended
	if wanted && s.queuedBytes < shortQueueBytes && budget.spend(now, len(c.Body)) {
		m.Body = c.Body
	}
	s.push(m)
	return wanted && m.Body == nil
}

// Asked reports whether the lane is to be confirmed now. The outcome goes to Confirmed, with the ask's ticket.
// Undecided is the age of the oldest put or probe that the store has not decided.
func (s *Supply) Asked(a Ask, undecided time.Duration) (confirm bool) {
	s.maxBodyBytes = a.MaxBodyBytes
	s.push(Message{Kind: Echo, Number: int64(a.Ping), Head: binary.AppendUvarint(nil, uint64(undecided/time.Millisecond))})
	if confirm = a.Ticket > s.ticket && s.confirming < maxConfirming; confirm {
		s.ticket, s.confirming = a.Ticket, s.confirming+1
	}
	return confirm
}

// Confirmed says nothing of a failure. The lane is then changing hands, and the replica will ask its next owner.
func (s *Supply) Confirmed(ticket int64, err error) {
	if s.confirming--; err == nil {
		s.push(Message{Kind: Confirmed, Number: ticket})
	}
}

// End takes the end of the owner's epoch. What is queued is still sent.
func (s *Supply) End(end chain.End) {
	if end.Seal == nil {
		s.push(Message{Kind: Lost})
	}
	s.ended = true
}

func (s *Supply) push(m Message) {
	switch {
	case s.ended:
	case s.queuedBytes >= maxQueuedBytes || len(s.queue) >= maxQueuedMessages:
		s.queue, s.queuedBytes, s.ended = nil, 0, true
	default:
		s.queue, s.queuedBytes = append(s.queue, m), s.queuedBytes+m.bytes()
	}
}

// Next takes a message off the queue, if there is one.
func (s *Supply) Next() (m Message, ok bool) {
	if len(s.queue) == 0 {
		return m, false
	}
	m, s.queue[0] = s.queue[0], Message{}
	s.queue, s.queuedBytes = s.queue[1:], s.queuedBytes-m.bytes()
	return m, true
}

// Over reports whether there is nothing more to send, ever.
func (s *Supply) Over() bool { return s.ended && len(s.queue) == 0 }
