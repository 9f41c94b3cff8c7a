package lane

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/producers"
)

// maxPlaced bounds [cursor.placed]. Forgetting one costs another search.
const maxPlaced = 256

type producerOf struct {
	partition format.Partition
	id        int64
}

func (p producerOf) compare(q producerOf) int {
	return cmp.Or(p.partition.Compare(q.partition), cmp.Compare(p.id, q.id))
}

// recall makes an append wait for the store. The log is not searched for a batch whose place is known.
func (o *Owner) recall(c *cursor, a *Append, spill format.SpillRef, before int64) {
	r := &producers.Recall{Partition: a.Partition, Batch: producers.NameOf(a.Batch), Spill: spill, Before: before, LeaderEpoch: o.leaderEpochOf(a.Partition)}
	if offset, known := c.placeOf(r.Batch); known {
		r.Finding, r.Offset = producers.Original, offset
	}
	o.recalling[producerOf{a.Partition, a.Batch.ProducerID()}] = []*Append{a}
	o.recalls = append(o.recalls, r)
}

// placeOf gives the offset of a batch that a search has come across.
func (c *cursor) placeOf(name producers.BatchName) (offset int64, known bool) {
	if i := slices.IndexFunc(c.placed, func(b producers.PlacedBatch) bool { return b.Is(name) }); i >= 0 {
		return c.placed[i].Offset, true
	}
	return 0, false
}

func (o *Owner) leaderEpochOf(p format.Partition) int32 { return o.State().LeaderEpoch(p) }

// waitBehind reports whether an earlier append of the same producer waits, and then makes this one wait too.
// One that the producer's entry can judge does not: what waits may be a copy that its client has long forgotten.
func (o *Owner) waitBehind(a *Append, last *format.Producer, sequence format.Sequence) bool {
	if len(o.recalling) == 0 {
		return false
	}
	if verdict, _ := producers.Judge(last, sequence); last != nil && last.Epoch == sequence.Epoch && verdict != producers.OldRetry {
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
		found := r.Followers
		if r.Finding == producers.Original { // its client may have given up waiting, and be about to ask again
			found = append(found, producers.PlacedBatch{BatchName: r.Batch, Offset: r.Offset})
		}
		c.placed = append(c.placed[max(0, len(c.placed)+len(found)-maxPlaced):], found...)
	}
	for _, a := range waiting {
		a.recalled = r
	}
	o.parked = append(waiting, o.parked...)
	o.Throttle(o.throttled)
}
