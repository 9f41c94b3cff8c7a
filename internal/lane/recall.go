package lane

import (
	"cmp"
	"context"
	"errors"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// A partition's table has only the producers that are busy, and their last five batches. What it
// cannot say of a batch, the store can: an idle producer is in a spill, and any batch is in the
// log. The append waits for that, with its producer's later ones behind it. Nothing is guessed.

// maxPlaced bounds [cursor.placed]. Forgetting one costs another search.
const maxPlaced = 256

// A Recall is a question about a batch, which an Owner has only the store to answer. Its driver
// passes it to [Chores.Recall], then to [Chores.Search] if need be, and back to [Owner.Recalled].
type Recall struct {
	partition format.Partition
	batch     batchName
	// spill is the one that would have the producer. It is zero if the table has.
	spill format.SpillRef
	// before is an offset after the producer's last batch.
	before int64

	// entry is what the spill has. If that is or may have been lost, the log stands in for it.
	entry  *format.Producer
	lost   bool
	damage error
	// finding is what the log has, and offset where.
	finding   finding
	offset    int64
	followers []placedBatch
	err       error
}

// A batchName tells a batch from any other that its producer could send with the same sequence.
type batchName struct {
	format.Sequence // with no offset
	maxTimestamp    int64
}

type placedBatch struct {
	batchName
	offset int64
}

func nameOf(b batch.Batch) batchName { return batchName{sequenceOf(b, 0), b.MaxTimestamp()} }

type finding uint8

const (
	notSearched finding = iota
	original            // the batch itself
	otherBatch          // another one in its place
	laterBatch          // one that follows it, and was made no earlier
	noBatch             // none of these
)

type producerOf struct {
	partition format.Partition
	id        int64
}

func (p producerOf) compare(q producerOf) int {
	return cmp.Or(p.partition.Compare(q.partition), cmp.Compare(p.id, q.id))
}

// recall makes an append wait for the store.
func (o *Owner) recall(a *Append, spill format.SpillRef, before int64) {
	o.recalling[producerOf{a.Partition, a.Batch.ProducerID()}] = []*Append{a}
	o.effects.Recalls = append(o.effects.Recalls, &Recall{partition: a.Partition, batch: nameOf(a.Batch), spill: spill, before: before})
}

// waitBehind reports whether an earlier append of the same producer waits, and then makes this one wait too.
func (o *Owner) waitBehind(a *Append) bool {
	if len(o.recalling) == 0 {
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
func (o *Owner) Recalled(r *Recall) {
	producer := producerOf{r.partition, r.batch.Producer}
	waiting := o.recalling[producer]
	delete(o.recalling, producer)
	if c := o.cursors[r.partition]; c != nil {
		c.placed = append(c.placed[max(0, len(c.placed)+len(r.followers)-maxPlaced):], r.followers...)
	}
	for _, a := range waiting {
		a.recalled = r
	}
	o.parked = append(waiting, o.parked...)
	o.Throttle(o.throttled)
}

// Recall looks for the producer in its spill, and reports whether the log must be searched too.
func (c *Chores) Recall(ctx context.Context, r *Recall) (search bool) {
	if r.spill.Producers == 0 {
		return true
	}
	spill, err := c.host.Spill(ctx, r.partition, r.spill)
	switch {
	case errors.Is(err, format.ErrDamaged):
		r.lost, r.damage = true, err
		return true
	case err != nil:
		r.err = err
		return false
	}
	r.entry = spill.Find(r.batch.Producer)
	r.lost = r.entry == nil && r.spill.Partial
	verdict, _ := judge(r.entry, r.batch.Sequence)
	return r.lost || verdict == oldRetry
}
