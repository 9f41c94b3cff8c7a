package lane

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

const (
	// maxFound bounds [cursor.found]. Forgetting one costs another search.
	maxFound = 256
	// maxSearchedBytes keeps the batches that wait for a lane's searches from taking the memory of other clients' requests.
	maxSearchedBytes = 2 << 20
)

// A recalling is a question to the store, and the appends of its producer that wait for the answer, in order.
//
// A search of the log can take minutes, and needs none of them. So they are left in doubt if they
// are too many or have waited too long. The search goes on, and a later try gets what it has found.
type recalling struct {
	*producers.Recall
	waiting []*Append
	// searching says that bytes, which is their size, counts against maxSearchedBytes. Once it is overdue, none waits.
	searching, overdue bool
	bytes              int
	// askedAt is when the batch in question last came.
	askedAt time.Duration
}

type producerOf struct {
	partition format.Partition
	id        int64
}

func (p producerOf) compare(q producerOf) int {
	return cmp.Or(p.partition.Compare(q.partition), cmp.Compare(p.id, q.id))
}

// recall makes an append wait for the store. The log is not searched for a batch that a search has told of.
func (o *Owner) recall(c *cursor, a *Append, spill format.SpillRef, before int64) *producers.Recall {
	r := &producers.Recall{Partition: a.Partition, Batch: producers.NameOf(a.Batch, a.Digest), Spill: spill, Before: before, LeaderEpoch: o.leaderEpochOf(a.Partition)}
	r.Finding, r.Offset = c.findingOf(r.Batch)
	r.RetriesLate, r.OpensPart = a.RetriesLate || a.NoNewStart, a.TransactionalID != "" && o.parts.open[a.producer()] == nil
	if a.mayBeResent() {
		r.Comparison = producers.Compare(a.Batch, producers.LaneClock{Now: o.Clock(o.now), Marks: o.state.ClockMarks, AdoptedAt: c.committed.AdoptedAt})
	}
	o.recalling[a.producer()] = &recalling{Recall: r, waiting: []*Append{a}, askedAt: o.now}
	o.recalls = append(o.recalls, r)
	return r
}

// recallingFor returns nil if the recall has been answered, or the epoch has ended.
func (o *Owner) recallingFor(r *producers.Recall) *recalling {
	if w := o.recalling[producerOf{r.Partition, r.Batch.Producer}]; w != nil && w.Recall == r {
		return w
	}
	return nil
}

// Searching says that a recall needs the log. It is not for one that lacks its spill, whose answer only those that wait can use.
func (o *Owner) Searching(r *producers.Recall) {
	if w := o.recallingFor(r); w != nil {
		w.searching = true
		o.waitAgain(w)
	}
}

// Overdue follows Searching, once the clients of the appends that wait have been told of a timeout.
func (o *Owner) Overdue(r *producers.Recall) {
	if w := o.recallingFor(r); w != nil {
		w.overdue = true
		o.waitAgain(w)
	}
}

// Wanted reports whether a recall's batch has come within so long.
func (o *Owner) Wanted(r *producers.Recall, within time.Duration) bool {
	w := o.recallingFor(r)
	return w != nil && o.now-w.askedAt < within
}

func (o *Owner) waitAgain(w *recalling) {
	waiting := w.waiting
	o.searchedBytes -= w.bytes
	w.waiting, w.bytes = nil, 0
	for _, a := range waiting {
		o.waitFor(w, a)
	}
}

func (o *Owner) waitFor(w *recalling, a *Append) {
	if w.searching {
		if w.overdue || o.searchedBytes+len(a.Batch) > maxSearchedBytes {
			o.Answer(a.doubtful(ErrUnrecalled))
			return
		}
		w.bytes, o.searchedBytes = w.bytes+len(a.Batch), o.searchedBytes+len(a.Batch)
	}
	w.waiting = append(w.waiting, a)
}

// A found batch is one that a search has come across, or has shown that the log does not have.
type found struct {
	producers.PlacedBatch
	finding producers.Finding
}

// findingOf gives the offset too, if the log has the batch.
func (c *cursor) findingOf(name producers.BatchName) (_ producers.Finding, offset int64) {
	if i := slices.IndexFunc(c.found, func(b found) bool { return b.Is(name) }); i >= 0 {
		return c.found[i].finding, c.found[i].Offset
	}
	return producers.NotSearched, 0
}

// remember keeps what a search has found, since the batch's client may have given up waiting, and be about to ask again.
func (c *cursor) remember(r *producers.Recall) {
	for _, follower := range r.Followers {
		c.found = append(c.found, found{follower, producers.Original})
	}
	switch asked := (producers.PlacedBatch{BatchName: r.Batch, Offset: r.Offset}); {
	case r.Finding == producers.Original:
		c.found = append(c.found, found{asked, r.Finding})
	case r.Finding == producers.NotSearched || r.Err != nil || r.Lost:
	case r.Finding == producers.OtherBatch:
		c.found = append(c.found, found{asked, r.Finding})
	default: // its producer's entry is past it, so it will never be new, even if that entry is lost
		c.found = append(c.found, found{asked, producers.LaterBatch})
	}
	c.found = c.found[max(0, len(c.found)-maxFound):]
}

func (o *Owner) leaderEpochOf(p format.Partition) int32 { return o.State().LeaderEpoch(p) }

// waitBehind reports whether an earlier append of the same producer waits, and then makes this one wait too.
// One that the producer's entry can judge does not: what waits may be a copy that its client has long forgotten.
func (o *Owner) waitBehind(a *Append, last *format.Producer, sequence format.Sequence) bool {
	if len(o.recalling) == 0 {
		return false
	}
	if verdict, _ := producers.Judge(last, sequence); last != nil && last.Epoch == sequence.Epoch && !verdict.NeedsLog() {
		return false
	}
	w := o.recalling[a.producer()]
	if w == nil {
		return false
	}
	if w.Batch.Is(producers.NameOf(a.Batch, a.Digest)) {
		w.askedAt = o.now
	}
	o.waitFor(w, a)
	return true
}

// Recalled takes an answer. The appends that waited for it go ahead of any that were parked since.
func (o *Owner) Recalled(r *producers.Recall) {
	var waiting []*Append
	if w := o.recallingFor(r); w != nil {
		waiting, o.searchedBytes = w.waiting, o.searchedBytes-w.bytes
		delete(o.recalling, producerOf{r.Partition, r.Batch.Producer})
	}
	if c := o.cursors[r.Partition]; c != nil {
		c.remember(r)
	}
	for _, a := range waiting {
		a.recalled = r
	}
	o.parked = append(waiting, o.parked...)
	o.Throttle(o.throttled)
}
