package demo

import "sync"

// Counts is how the demo stands.
type Counts struct {
	Acknowledged int64
	// Checked are those that every group has read, at the offset that was acknowledged.
	Checked int64
	// Lost counts offsets that a group skipped, or that were said to hold two different payments.
	Lost int64
}

type place struct {
	partition int32
	offset    int64
}

// A sighting is a payment that its producer or some group has yet to report. Any may come first.
type sighting struct {
	payment      string
	acknowledged bool
	reads        int
}

// A tally holds what producers were told against what groups read.
type tally struct {
	mu     sync.Mutex
	counts Counts
	open   map[place]*sighting
	// next is the offset that each group should read next in each partition.
	next [len(groups)]map[int32]int64
}

func newTally() *tally {
	t := &tally{open: map[place]*sighting{}}
	for group := range t.next {
		t.next[group] = map[int32]int64{}
	}
	return t
}

func (t *tally) acknowledged(at place, payment string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts.Acknowledged++
	if t.open[at] == nil && at.offset < t.next[0][at.partition] {
		t.counts.Lost++ // something else has been read there
		return
	}
	s := t.sight(at, payment)
	s.acknowledged = true
	t.settle(at, s)
}

// read takes an empty payment for an event that this demo did not send.
func (t *tally) read(group int, at place, payment string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next, begun := t.next[group][at.partition]
	if begun && at.offset < next {
		return // groups read at least once
	} else if begun {
		t.counts.Lost += at.offset - next
	}
	t.next[group][at.partition] = at.offset + 1
	if payment != "" || t.open[at] != nil {
		s := t.sight(at, payment)
		s.reads++
		t.settle(at, s)
	}
}

func (t *tally) sight(at place, payment string) *sighting {
	if s := t.open[at]; s == nil {
		t.open[at] = &sighting{payment: payment}
	} else if s.payment != payment {
		t.counts.Lost++
	}
	return t.open[at]
}

func (t *tally) settle(at place, s *sighting) {
	if s.acknowledged && s.reads == len(groups) {
		t.counts.Checked++
		delete(t.open, at)
	}
}
