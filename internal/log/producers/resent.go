package producers

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// A producer that gives up on an event raises its own epoch, and sends the others that it has no ack for again, from sequence 0
// and perhaps in batches that are cut anew. Some of those may be stored. They come first, since the log takes a producer's events
// in order. So an epoch may begin in a partition only with an event that the epoch before has not stored there.
//
// A match may also be a new event with the same bytes and timestamp, so it is never acknowledged at the old offset. It is refused, and
// the client goes on to its next events. A transaction needs none of this: what it sends again was aborted. See journal/bugs/l19-new-epochs.md.

const (
	// maxReadsBack bounds the search before a producer's last five batches, which timestamps usually end sooner.
	maxReadsBack = 16
	// resentWithin is longer than any client's default delivery timeout, and clockSlack allows for a producer's clock that
	// is ahead of the store's. Both matter only if the log no longer has the batches to compare.
	resentWithin, clockSlack = 15 * time.Minute, time.Second
	// storedWithin is how soon after it was made an event is taken to have been stored. It also bounds the new events that can be refused for their time alone.
	storedWithin = 5 * time.Second
	// maxSampled bounds the search for identical events.
	maxSampled = 1 << 10
)

// A LaneClock is what it takes to date a partition's entries.
type LaneClock struct {
	Now   time.Duration
	Marks format.ClockMarks
	// AdoptedAt is the partition's. An entry from before that offset was stored by another lane, with another clock.
	AdoptedAt int64
}

// A Comparison asks whether the first batch of an epoch begins with an event that an earlier epoch has stored.
type Comparison struct {
	// Made says that [Recall.Entry]'s batches have been compared, and Resent that the event is or may be among them.
	Made, Resent bool
	// Repeats says that the producer has made two identical events, timestamps and all: in this batch, or in its last epoch.
	Repeats bool

	clock    LaneClock
	unopened batch.Batch
	first    batch.Fingerprint
	// opaque says that this node cannot read the batch's events, so first has only the time.
	opaque bool
}

// Compare copies the batch, whose memory goes back to its connection if the lane ends.
func Compare(b batch.Batch, clock LaneClock) *Comparison {
	return &Comparison{clock: clock, unopened: slices.Clone(b)}
}

// Open keeps only what is to be compared. It may wait for its turn to decompress.
func (c *Comparison) Open() {
	if b := c.unopened; b != nil {
		first, err := b.FirstEvent()
		if err != nil {
			first.Created = b.FirstTimestamp()
		}
		c.unopened, c.first, c.opaque = nil, first, err != nil
		c.Repeats = sample{}.repeatedIn(b)
	}
}

// A sample is some events of one epoch. No event is sent twice in one, so two that are alike were both made by the application.
type sample map[batch.Fingerprint]bool

// repeatedIn adds a batch's events, and reports whether one was there already.
func (s sample) repeatedIn(b batch.Batch) (repeated bool) {
	_ = b.Fingerprints(func(event batch.Fingerprint) bool { // one that cannot be read shows nothing
		repeated, s[event] = s[event], true
		return !repeated && len(s) < maxSampled
	})
	return repeated
}

// First returns the event that was compared, and whether more than its time is known.
func (c *Comparison) First() (batch.Fingerprint, bool) { return c.first, !c.opaque }

// Compares reports whether the recall has a comparison to make, and an entry to make it with.
func (r *Recall) Compares() bool {
	return r.Comparison != nil && r.Entry != nil && r.Entry.Epoch < r.Batch.Epoch
}

func (r *Recall) compare(ctx context.Context, current func() (Log, error)) {
	r.Comparison.Open()
	for range maxSearchAttempts {
		c := comparing{Recall: r, since: r.Comparison.first.Created, sample: sample{}, sampled: map[int64]bool{}}
		if r.Batch.maxTimestamp == anyTime {
			c.since = anyTime
		}
		if c.log, r.Err = current(); r.Err != nil {
			return
		}
		if r.Err = c.run(ctx); !errors.Is(r.Err, format.ErrDamaged) { // as an object is that has just been merged
			r.Comparison.Made, r.Comparison.Resent = r.Err == nil, c.found
			return
		}
	}
}

// comparing is one attempt at a [Comparison].
type comparing struct {
	*Recall
	log Log
	// since is the earliest time that the log's index can have for the event.
	since int64
	found bool
	// earlier and later say that it has met a batch of the producer's which was begun before the event was made, or after.
	earlier, later bool
	// read has, for each of the entry's batches, whether that is known not to hold the event.
	read [format.RetryWindow]bool
	// sampled has the offsets of the batches in the sample, since one may be read twice.
	sample  sample
	sampled map[int64]bool
}

func (c *comparing) run(ctx context.Context) error {
	first, batches := c.log.firstAsSent(), 0
	for ; batches < format.RetryWindow && c.Entry.Counts[batches].Events() > 0 && !c.found; batches++ {
		last := offsetOf(c.Entry, batches) + int64(c.Entry.Counts[batches].Events()) - 1
		if last < first || c.read[batches] {
			continue
		}
		if shown, err := c.log.showAt(ctx, last, c.since, sieve{producer: c.Entry.ID, look: c.look}); err != nil {
			return err
		} else if !shown {
			c.read[batches], c.earlier = true, true
		}
	}
	// Java may have any number of batches acknowledged while an earlier one waits at a node that has frozen.
	if c.Entry.Overflowed && c.later {
		if err := c.goBack(ctx, first, offsetOf(c.Entry, batches-1)); err != nil {
			return err
		}
	}
	c.found = c.found || !c.earlier && c.seemsAmongUnread()
	return nil
}

// goBack reads in ever longer strides, until it is before the time at which the event was made.
func (c *comparing) goBack(ctx context.Context, first, to int64) (err error) {
	reads := 0
	for stride := int64(firstStride); to > first && !c.found && !c.earlier; stride = min(stride, to) * strideGrowth {
		from := max(first, to-stride)
		for next := from; next < to && !c.found; {
			if err = c.pace(); err != nil || reads == maxReadsBack {
				return err
			}
			shown := 0
			if next, err = c.log.show(ctx, next, &to, c.since, sieve{producer: c.Entry.ID, look: func(data []byte) { shown = 1; c.look(data) }}); err != nil {
				return err
			}
			reads += shown
		}
		to = from
	}
	return nil
}

func (c *comparing) look(data []byte) {
	event := c.Comparison.first
	for b := batch.First(data); b != nil && !c.found; b = batch.First(data) {
		if data = data[len(b):]; b.ProducerID() != c.Entry.ID || b.ProducerEpoch() != c.Entry.Epoch || b.Control() {
			continue
		}
		c.earlier = c.earlier || b.FirstTimestamp() < event.Created || b.BaseSequence() == 0
		c.later = c.later || b.FirstTimestamp() > event.Created
		if b.MaxTimestamp() >= c.since {
			if !c.Comparison.Repeats && !c.sampled[b.BaseOffset()] && len(c.sample) < maxSampled {
				c.sampled[b.BaseOffset()], c.Comparison.Repeats = true, c.sample.repeatedIn(b)
			}
			var err error
			if c.found, err = b.Has(event); err != nil || c.Comparison.opaque {
				// A node with more memory has taken one of the two. That leaves only the time to go by.
				c.found = b.FirstTimestamp() <= event.Created && event.Created <= b.MaxTimestamp()
			}
		}
		for i := range c.read {
			c.read[i] = c.read[i] || offsetOf(c.Entry, i) == b.BaseOffset()
		}
	}
}

// seemsAmongUnread is for the producer's batches that have been deleted or cleaned. The entry's digests know a batch
// that is sent again whole. One that was cut anew is known only by having been made just before the last of them was stored.
func (c *comparing) seemsAmongUnread() bool {
	from, to := c.lastStored()
	created := time.UnixMilli(c.Comparison.first.Created)
	if c.log.Now.Sub(to) > resentWithin || created.Sub(to) > clockSlack {
		return false
	}
	unread := c.Entry.Overflowed && c.later
	for i, count := range c.Entry.Counts {
		if count.Events() == 0 || c.read[i] {
			continue
		}
		if unread = true; count.Events() == c.Batch.Count && cmp.Or(c.Entry.Digests[i], c.Batch.Digest) == c.Batch.Digest { // format 1 has none
			return true
		}
	}
	return unread && created.After(from.Add(-storedWithin))
}

// lastStored bounds the store's time of the entry's last batch.
func (c *comparing) lastStored() (from, to time.Time) {
	clock, seen := c.Comparison.clock, c.Entry.SeenSeconds
	moved := c.Entry.Offset < clock.AdoptedAt
	switch {
	case c.Spill.Producers > 0 && (moved || seen == 0 || len(clock.Marks) == 0): // an entry that was made anew from the log has no date
		return time.UnixMilli(c.Spill.Stamp), time.UnixMilli(c.Spill.Stamp)
	case len(clock.Marks) > 0:
		from, to = clock.Marks.Dates(seen)
	default:
		to = c.log.Now.Add(-max(0, clock.Now-time.Duration(seen+1)*time.Second))
		from = to
	}
	if moved { // it has the date of its adoption
		from = to.Add(-resentWithin)
	}
	return from, to
}

// showAt reads the chunk or run that holds an offset, unless all of that is older than a time.
func (l Log) showAt(ctx context.Context, offset, since int64, to sieve) (shown bool, err error) {
	if offset < l.Root.End() {
		chunk, err := l.Index.ChunkAt(ctx, l.Root, offset, since)
		to.show(chunk)
		return chunk != nil, cmp.Or(err, to.err)
	}
	runs := format.RunsFrom(l.Runs, offset)
	if len(runs) == 0 || runs[0].MaxTimestamp < since {
		return false, nil
	}
	err = l.Read(ctx, runs[:1], to.show)
	return true, cmp.Or(err, to.err)
}
