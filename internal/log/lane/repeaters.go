package lane

import (
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

// A repeater is a producer that makes identical events, timestamps and all, so its new events can be taken for copies. Each refusal
// raises its epoch in all partitions, which brings the next refusal. This file ends that. See journal/bugs/l19-new-epochs.md.
//
// Its refusals come in rounds. A round begins with a match of a batch that was stored since the last round began. For true
// copies each round takes another lost ack, and so another connection or a late put. A repeater's follow one another
// on one connection while nothing is wrong, and are called calm.

const (
	// mostResent is how many different batches are refused in a row, in one partition. Each refusal that a client hears rids it
	// of one batch of copies, and it has five or so.
	mostResent = 32
	// mostIdleRounds may pass with no sign of trouble. One counts as coarseRounds if its event is dated by the second, as few clocks' are.
	mostIdleRounds, coarseRounds = 64, 8
	// mostRounds ends those that nothing else does. It is high because a producer whose events all differ has some for each outage.
	mostRounds = 1 << 10
	// A put that takes troubledPut may make clients give up, and their copies come within troubleLasts.
	troubledPut, troubleLasts = time.Second, 30 * time.Second
	// repeaterMemory is how long after its last match a repeater is still let in.
	repeaterMemory = 15 * time.Minute
	// maxResenders bounds an owner's memory of producers, their streaks and their connections. To forget one only has it refused for longer.
	maxResenders = 1 << 12
)

// resenders are the producers that have begun an epoch with a stored event.
type resenders struct {
	byID    map[int64]*resender
	streaks map[producerOf]*streak
	calm    map[connectionOf]*calmRounds
	// No round is calm before calmFrom.
	calmFrom time.Duration
}

type resender struct {
	// misses counts the signs that it has missed an ack.
	rounds, misses int
	// roundEpoch is that of the batch which began the last round.
	roundEpoch int16
	matchedAt  time.Duration
}

type connectionOf struct {
	id         int64
	node       format.NodeID
	connection time.Duration
}

// calmRounds are those that one connection has had a part in, since the last sign of trouble.
type calmRounds struct {
	all, idle int
	// producer is as it was after the connection's last match.
	producer resender
}

// A streak is the matches in one partition, since the producer stored the batch at an offset.
type streak struct {
	since   int64
	last    producers.BatchName
	batches int
	// The rest outlasts the batches that it stores.
	matches   []match // the last mostResent
	matchedAt time.Duration
	// repeats says that it has made some event twice, and wronged that it has surely been refused a new one.
	repeats, wronged bool
}

// A match is a stored event with which a producer tried to begin an epoch.
type match struct {
	event batch.Fingerprint
	epoch int16
}

func remembered[K comparable, V any](m *map[K]*V, key K) *V {
	if (*m)[key] == nil {
		if *m == nil || len(*m) == maxResenders {
			*m = map[K]*V{}
		}
		(*m)[key] = new(V)
	}
	return (*m)[key]
}

// repeatsItself counts a batch that has matched, and reports whether its producer is taken for a repeater.
func (o *Owner) repeatsItself(a *Append, r *producers.Recall) bool {
	p, s := remembered(&o.resenders.byID, a.Batch.ProducerID()), remembered(&o.resenders.streaks, a.producer())
	if o.now-p.matchedAt >= repeaterMemory {
		*p = resender{}
	}
	if p.matchedAt = o.now; p.rounds == 0 || r.Entry.Epoch >= p.roundEpoch {
		p.rounds, p.roundEpoch = p.rounds+1, r.Batch.Epoch
	}
	s.add(r, o.now)
	calm := o.countCalm(a, r, p)
	return s.wronged || s.repeats && (calm.all > 1 || p.rounds > mostIdleRounds) || calm.idle > mostIdleRounds || p.rounds > mostRounds
}

func (o *Owner) countCalm(a *Append, r *producers.Recall, p *resender) calmRounds {
	if a.Sender.Connection == 0 { // a node of an earlier build does not say
		return calmRounds{}
	}
	c := remembered(&o.resenders.calm, connectionOf{a.Batch.ProducerID(), a.Sender.Node, a.Sender.Connection})
	if last := c.producer; last.misses != p.misses || last.matchedAt < o.resenders.calmFrom || o.now-last.matchedAt >= repeaterMemory {
		*c = calmRounds{}
	}
	if c.producer.rounds != p.rounds {
		c.all, c.idle = c.all+1, c.idle+idleRoundsOf(r)
	}
	c.producer = *p
	return *c
}

// idleRoundsOf counts none after an epoch of many batches. Its producer was getting on, and those show a repeater for what it is.
func idleRoundsOf(r *producers.Recall) int {
	switch event, _ := r.Comparison.First(); {
	case r.Entry.Overflowed:
		return 0
	case event.Created%time.Second.Milliseconds() == 0:
		return coarseRounds
	}
	return 1
}

func (s *streak) add(r *producers.Recall, now time.Duration) {
	if now-s.matchedAt >= repeaterMemory {
		s.matches, s.repeats, s.wronged = nil, false, false
	}
	if s.since != r.Entry.Offset {
		s.since, s.last, s.batches = r.Entry.Offset, producers.BatchName{}, 0
	}
	// A producer that has stored a batch in the epoch of a match, or a later one, is done with that event. This is another like it.
	event, exact := r.Comparison.First()
	twice := exact && slices.ContainsFunc(s.matches, func(m match) bool { return m.event == event && m.epoch <= r.Entry.Epoch })
	if r.Batch != s.last && r.Batch.Epoch >= s.last.Epoch {
		s.last, s.batches = r.Batch, s.batches+1
		s.matches = append(s.matches[max(0, len(s.matches)+1-mostResent):], match{event, r.Batch.Epoch})
	}
	s.matchedAt, s.repeats, s.wronged = now, s.repeats || r.Comparison.Repeats, s.wronged || twice || s.batches > mostResent
}

// missedAnAck is for a producer that has retried a stored batch, or not waited for one. It has cause to send copies.
func (o *Owner) missedAnAck(a *Append) {
	if p := o.resenders.byID[a.Batch.ProducerID()]; p != nil {
		p.misses++
	}
}

// noteWait learns how long an append has waited for a put, or for room.
func (o *Owner) noteWait(took time.Duration) {
	if took >= troubledPut {
		o.resenders.calmFrom = o.now + troubleLasts
	}
}
