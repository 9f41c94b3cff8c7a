package lane

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/producers"
)

// maxFound bounds [cursor.found]. Forgetting one costs another search.
const maxFound = 256

type producerOf struct {
	partition format.Partition
	id        int64
}

func (p producerOf) compare(q producerOf) int {
	return cmp.Or(p.partition.Compare(q.partition), cmp.Compare(p.id, q.id))
}

// recall makes an append wait for the store. The log is not searched for a batch that a search has told of.
func (o *Owner) recall(c *cursor, a *Append, spill format.SpillRef, before int64) {
	r := &producers.Recall{Partition: a.Partition, Batch: producers.NameOf(a.Batch, a.Digest), Spill: spill, Before: before, LeaderEpoch: o.leaderEpochOf(a.Partition)}
	r.Finding, r.Offset = c.findingOf(r.Batch)
	o.recalling[producerOf{a.Partition, a.Batch.ProducerID()}] = []*Append{a}
	o.recalls = append(o.recalls, r)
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
	producer := producerOf{a.Partition, a.Batch.ProducerID()}
	waiting, waits := o.recalling[producer]
	if waits {
		o.recalling[producer] = append(waiting, a)
	}
	return waits
}

// Recalled takes an answer. The appends that waited for it go ahead of any that were parked since.
func (o *Owner) Recalled(r *producers.Recall) {
	producer := producerOf{r.Partition, r.Batch.Producer}
	waiting := o.recalling[producer]
	delete(o.recalling, producer)
	if c := o.cursors[r.Partition]; c != nil {
		c.remember(r)
	}
	for _, a := range waiting {
		a.recalled = r
	}
	o.parked = append(waiting, o.parked...)
	o.Throttle(o.throttled)
}
