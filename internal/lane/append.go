package lane

import (
	"maps"
	"math"
	"slices"

	"driftlog/internal/format"
)

const (
	// maxDoubts bounds the memory of [Owner.doubt]. Forgetting one costs its producer another retry.
	maxDoubts = 1 << 16
	// maxInherited bounds [cursor.inherited]. Only busy producers need a place there, and they come first.
	maxInherited = 256
)

// A cursor is how far a partition has run ahead of the committed state.
type cursor struct {
	committed *partition
	end       int64
	drafted   []*Append
	// producers are those that have a batch that is not committed yet.
	producers map[int64]uncommitted

	// inheritedEnd is where the partition ended when it came to this owner, and inherited is how
	// its producers stood then. Java allows five batches in flight to each node, so it may
	// store five here before it retries one that an earlier owner stored and never answered.
	inheritedEnd int64
	inherited    []format.Producer
}

type uncommitted struct {
	format.Producer
	slot format.Slot // of its newest batch
}

type doubt struct {
	partition format.Partition
	producer  int64
}

// Append gives a batch the next offsets of its partition, unless it is a retry or out of order.
func (o *Owner) Append(a *Append) {
	if o.throttled && o.phase != ended {
		o.parked = append(o.parked, a)
		return
	}
	c := o.cursor(a.Partition)
	if c == nil {
		o.answer(Outcome{append: a, err: ErrNotOwner})
		return
	}
	a.Start = c.committed.Start
	if c.end >= o.limits.Bounds.Offset {
		o.answer(Outcome{append: a, err: ErrNoMoreOffsets})
		return
	}
	// This comes first because it may move the draft to the next slot, which admit takes note of.
	if err := o.makeRoom(format.BatchHeadBytes, len(a.Batch)); err != nil {
		o.answer(Outcome{append: a, err: err})
		return
	}
	if a.Batch.Idempotent() && !o.admit(c, a) {
		return
	}
	a.Offset = c.end
	c.end += int64(a.Batch.Count())
	if len(c.drafted) == 0 {
		o.draft.cursors = append(o.draft.cursors, c)
	}
	c.drafted = append(c.drafted, a)
	o.draft.bytes += len(a.Batch)
	o.draft.headBytes += format.BatchHeadBytes
	o.draft.wait(Outcome{append: a})
}

// Throttle makes appends wait, in order and unanswered, until it is switched off. It is for when
// packing has fallen behind. Their memory is their callers', whose own bound slows the clients.
func (o *Owner) Throttle(on bool) {
	if o.throttled = on; on {
		return
	}
	parked := o.parked
	o.parked = nil
	for _, a := range parked {
		o.Append(a)
	}
}

// cursor returns nil if the partition takes no appends here.
func (o *Owner) cursor(p format.Partition) *cursor {
	if o.phase != owning || o.dropped[p.Topic] || o.frozen[p] {
		return nil
	}
	c := o.cursors[p]
	if c == nil {
		committed := o.state.partitions[p]
		if committed == nil {
			return nil
		}
		c = &cursor{committed: committed, end: committed.End, inheritedEnd: committed.End, producers: map[int64]uncommitted{}}
		o.cursors[p] = c
	}
	return c
}

// admit reports whether an idempotent batch is its producer's next. If not, it sees to the answer.
func (o *Owner) admit(c *cursor, a *Append) bool {
	sequence := sequenceOf(a.Batch, c.end)
	ahead, isAhead := c.producers[sequence.Producer]
	last := &ahead.Producer
	if !isAhead {
		last = c.committed.producers.find(sequence.Producer)
	}
	if last == nil && len(c.committed.producers.entries)+len(c.producers) >= o.producerRoom {
		o.turnAway(a)
		return false
	}
	verdict, original := c.judge(last, sequence)
	// A batch can be missing because it went to an earlier owner, or down a connection that broke,
	// or was refused for a reason that has passed. Calling that out of order would make the
	// client start a new epoch, and send stored batches again as new.
	mayBeAstray := c.committed.PlacedIn != o.state.Next.Epoch || a.Reconnected || o.turnedAway
	if verdict == unknownPast && !(mayBeAstray && o.doubt(a.Partition, sequence)) {
		verdict = inOrder
	}

	switch verdict {
	case inOrder:
		if last != nil && last.Offset < c.inheritedEnd && len(c.inherited) < maxInherited {
			c.inherited = append(c.inherited, *last)
		}
		c.producers[sequence.Producer] = uncommitted{after(last, sequence), o.draft.at.Slot}
		return true
	case retry:
		a.Offset = original
		if original < c.committed.End {
			o.answer(Outcome{append: a})
		} else {
			o.waitForSlot(ahead.slot, Outcome{append: a})
		}
	case early, unknownPast:
		if mayBeAstray || last == nil || last.Epoch != sequence.Epoch {
			o.answer(Outcome{append: a, err: ErrOvertaking})
		} else {
			o.refuseForGood(a, ErrOutOfOrder)
		}
	case oldRetry:
		o.refuseForGood(a, ErrDuplicate)
	case overlapping:
		o.refuseForGood(a, ErrOutOfOrder)
	case oldEpoch:
		o.refuseForGood(a, ErrOldProducerEpoch)
	}
	return false
}

// judge is [producers.judge], which also knows the offsets of the last batches that earlier owners stored.
func (c *cursor) judge(last *format.Producer, s format.Sequence) (verdict, int64) {
	verdict, original := c.committed.producers.judge(last, s)
	if verdict != oldRetry {
		return verdict, original
	}
	for _, was := range c.inherited {
		// After so many events a sequence may have come round again.
		if was.ID == s.Producer && was.Epoch == s.Epoch && c.end-was.Offset < math.MaxInt32/2 {
			if verdict, original := judgeInEpoch(&was, s); verdict == retry {
				return retry, original
			}
		}
	}
	return oldRetry, 0
}

// LimitProducers refuses new producers on a partition that knows so many already. Forgetting the
// old ones early would let their retries be stored twice.
func (o *Owner) LimitProducers(room int) { o.producerRoom = room }

// turnAway writes a segment, since only those move the clock by which room is made.
func (o *Owner) turnAway(a *Append) {
	o.turnedAway = true
	if o.draft.upkeep == nil {
		o.draft.upkeep = &format.Upkeep{}
	}
	o.draft.wait(Outcome{append: a, err: ErrTooManyProducers})
}

// doubt reports whether to refuse, for now, the first batch seen from a producer that may have
// been forgotten. Its predecessor could have gone astray. Clients retry from their
// oldest unanswered batch, so the lowest sequence, when it comes a second time, has none.
func (o *Owner) doubt(p format.Partition, s format.Sequence) bool {
	key := doubt{p, s.Producer}
	lowest, seen := o.doubted[key]
	if seen && lowest == s.First {
		delete(o.doubted, key)
		return false
	}
	if len(o.doubted) >= maxDoubts {
		clear(o.doubted)
	}
	if !seen || s.First < lowest {
		o.doubted[key] = s.First
	}
	return true
}

// refuseForGood gives an error that the client will not retry, but only once the state that it
// rests on is committed and confirmed: a zombie's producers are out of date.
func (o *Owner) refuseForGood(a *Append, err error) {
	o.draft.wait(Outcome{append: a, err: err})
}

func (o *Owner) waitForSlot(slot format.Slot, outcome Outcome) {
	if slot == o.draft.at.Slot {
		o.draft.wait(outcome)
		return
	}
	f := o.flights[slot-o.state.Next.Slot]
	f.waiters = append(f.waiters, outcome)
}

// retireCursors forgets what a commit has made the state's business.
func (o *Owner) retireCursors(segment *format.Segment) {
	for _, run := range segment.Runs {
		producers := o.cursors[run.Partition].producers
		for _, s := range run.Sequences {
			if producers[s.Producer].Offset == s.Offset {
				delete(producers, s.Producer)
			}
		}
	}
	if dropped := segment.Placement.Dropped; len(dropped) > 0 {
		maps.DeleteFunc(o.cursors, func(p format.Partition, _ *cursor) bool { return slices.Contains(dropped, p.Topic) })
		for _, topic := range dropped {
			delete(o.dropped, topic)
		}
	}
}
