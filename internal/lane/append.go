package lane

import (
	"maps"
	"slices"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/producers"
)

// A cursor is how far a partition has run ahead of the committed state.
type cursor struct {
	committed *fold.Partition
	end       int64
	drafted   []*Append
	// appendTime is the latest that a batch was given. It does not go back, even if the clock does.
	appendTime int64
	// producers are those that have a batch that is not committed yet.
	producers map[int64]uncommitted

	// spilling is an offset. Entries before it may have left the table by the time that a new batch is folded.
	spilling int64
	// placed are batches that searches have come across.
	placed []producers.PlacedBatch
	// turnedAway says that a batch was refused for a reason that has passed.
	turnedAway bool
}

type uncommitted struct {
	format.Producer
	slot format.Slot // of its newest batch
}

// Append gives a batch the next offsets of its partition, unless it is a retry or out of order.
func (o *Owner) Append(a *Append) {
	if o.throttled && !o.Ended() {
		o.parked = append(o.parked, a)
		return
	}
	c := o.cursor(a.Partition)
	if c == nil || a.Forwarded && a.LeaderEpoch < o.heldSince(a.Partition) {
		o.Answer(a.outcome(ErrNotOwner))
		return
	}
	a.Start = c.committed.Start
	if c.end >= o.limits.Bounds.Offset {
		o.Answer(a.outcome(ErrNoMoreOffsets))
		return
	}
	// This comes first because it may move the draft to the next slot, which admit takes note of.
	if err := o.makeRoom(format.BatchHeadBytes, len(a.Batch)); err != nil {
		o.Answer(a.outcome(err))
		return
	}
	if a.Batch.Idempotent() && !o.admit(c, a) {
		return
	}
	if a.Batch.LogAppendTime() {
		c.appendTime = max(c.appendTime, a.ClockMillis)
		a.AppendTime = c.appendTime
	}
	a.Offset = c.end
	c.end += int64(a.Batch.Count())
	if len(c.drafted) == 0 {
		o.draft.cursors = append(o.draft.cursors, c)
	}
	c.drafted = append(c.drafted, a)
	o.draft.batches++
	o.draft.bytes += len(a.Batch)
	o.draft.headBytes += format.BatchHeadBytes
	o.Await(a.outcome(nil))
}

// Throttle makes appends wait, in order and unanswered, until it is switched off. It is for when
// packing has fallen behind. Their memory is their callers', whose own bound slows the clients.
func (o *Owner) Throttle(on bool) {
	if o.throttled = on; on {
		return
	}
	for _, a := range o.unpark() {
		o.Append(a)
	}
}

// unpark ends a throttle, and returns the appends that are to be made again.
func (o *Owner) unpark() (parked []*Append) {
	parked, o.parked, o.throttled = o.parked, nil, false
	return parked
}

// cursor returns nil if the partition takes no appends here.
func (o *Owner) cursor(p format.Partition) *cursor {
	if !o.Accepting() || o.dropped[p.Topic] || o.frozen[p] {
		return nil
	}
	c := o.cursors[p]
	if c == nil {
		committed := o.state.Held(p)
		if committed == nil {
			return nil
		}
		c = &cursor{committed: committed, end: committed.End, producers: map[int64]uncommitted{}}
		o.cursors[p] = c
	}
	return c
}

// admit reports whether an idempotent batch is its producer's next. If not, it sees to the answer.
func (o *Owner) admit(c *cursor, a *Append) bool {
	sequence := producers.SequenceOf(a.Batch, c.end)
	ahead, isAhead := c.producers[sequence.Producer]
	last, inTable := &ahead.Producer, true
	if !isAhead {
		last = c.committed.Producers.Find(sequence.Producer)
	}
	if o.waitBehind(a, last, sequence) {
		return false
	}
	var spill format.SpillRef
	if last == nil {
		if spill, _ = c.committed.Spills.Find(sequence.Producer); spill.Producers > 0 {
			if !o.knowsSpilled(c, a, spill) {
				return false
			}
			last, inTable = a.recalled.Entry, false
		}
	}
	verdict, original := producers.Judge(last, sequence)
	// Any partition may meet a producer in the middle of its sequences, as when its topic is made
	// again. The batch before may also have gone astray, but then the client would not start from this one.
	if verdict == producers.Midstream && a.Repeated {
		verdict = producers.InOrder
	}
	// A batch can be missing because it went to an earlier owner, or down a connection that broke,
	// or was refused for a reason that has passed. Calling that out of order would make the
	// client start a new epoch, and send stored batches again as new.
	mayBeAstray := c.committed.PlacedIn != o.state.Next.Epoch || a.Reconnected || o.turnedAway || c.turnedAway
	switch verdict {
	case producers.InOrder:
		if last != nil && !isAhead && (!inTable || last.Offset < c.spilling) {
			o.carry(a, *last)
		}
		if a.recalled != nil {
			a.recalled.Overtaken = true
		}
		c.producers[sequence.Producer] = uncommitted{producers.After(last, sequence), o.Drafting().Slot}
		return true
	case producers.Retry:
		o.answerRetry(c, a, original)
	case producers.OldRetry:
		o.placeOldRetry(c, a, last, spill)
	case producers.Midstream:
		o.turnAway(c, a, ErrMidstream)
	case producers.Early:
		if mayBeAstray || last.Epoch != sequence.Epoch {
			o.Answer(a.outcome(ErrOvertaking))
		} else {
			o.refuseForGood(a, ErrOutOfOrder)
		}
	case producers.TooLate:
		o.refuseForGood(a, ErrTooLate)
	case producers.Overlapping:
		o.refuseForGood(a, ErrOutOfOrder)
	case producers.OldEpoch:
		o.refuseForGood(a, ErrOldProducerEpoch)
	}
	return false
}

// knowsSpilled reports whether the append has what the spill says of its producer. If not, it sees to the answer.
func (o *Owner) knowsSpilled(c *cursor, a *Append, spill format.SpillRef) bool {
	switch r := a.recalled; {
	case r == nil || !r.Holds(spill, o.leaderEpochOf(a.Partition)) || r.Lost && r.Batch != producers.NameOf(a.Batch):
		o.recall(c, a, spill, c.end)
	case r.Err != nil:
		o.turnAway(c, a, ErrUnrecalled)
	case r.Lost && r.Finding != producers.NoBatch:
		o.answerFromLog(c, a, r)
	default:
		return true
	}
	return false
}

// carry puts an entry into the segment, ahead of the batch that follows from it.
func (o *Owner) carry(a *Append, entry format.Producer) {
	_ = o.makeRoom(format.RecalledHeadBytes+format.BatchHeadBytes, len(a.Batch)) // any head has room for one of each
	o.draft.headBytes += format.RecalledHeadBytes
	o.draft.recalled = append(o.draft.recalled, format.RecalledProducer{Partition: a.Partition, Producer: entry})
}

func (o *Owner) answerRetry(c *cursor, a *Append, original int64) {
	if a.Offset = original; original < c.committed.End {
		o.Answer(a.outcome(nil))
	} else {
		o.AwaitSlot(c.producers[a.Batch.ProducerID()].slot, a.outcome(nil))
	}
}

// placeOldRetry answers a batch from before the five that an entry has. Java allows five in flight
// to each node, so it may store any number here before it retries one that an earlier owner stored.
func (o *Owner) placeOldRetry(c *cursor, a *Append, last *format.Producer, spill format.SpillRef) {
	name := producers.NameOf(a.Batch)
	if offset, known := c.placeOf(name); known {
		o.answerRetry(c, a, offset)
		return
	}
	if last.Offset >= c.committed.End {
		// The log has only what is committed.
		last = c.committed.Producers.Find(name.Producer)
		if verdict, original := producers.Judge(last, name.Sequence); verdict == producers.Retry {
			o.answerRetry(c, a, original)
			return
		} else if verdict != producers.OldRetry {
			o.Answer(a.outcome(ErrOvertaking))
			return
		}
	}
	switch r := a.recalled; {
	case r == nil || r.Batch != name || r.Finding == producers.NotSearched && r.Err == nil:
		o.recall(c, a, spill, last.Offset+1)
	case r.Err != nil:
		o.turnAway(c, a, ErrUnrecalled)
	default:
		o.answerFromLog(c, a, r)
	}
}

// answerFromLog answers a batch that is not its producer's next, by what a search has found.
func (o *Owner) answerFromLog(c *cursor, a *Append, r *producers.Recall) {
	switch {
	case r.Finding == producers.Original:
		o.answerRetry(c, a, r.Offset)
	case r.Finding == producers.OtherBatch || r.Batch.First == 0 && !a.RetriesLate:
		o.refuseForGood(a, ErrOutOfOrder) // the client has begun its sequences again
	case c.committed.Start > 0:
		o.refuseForGood(a, ErrDuplicate)
	default:
		o.refuseForGood(a, ErrOutOfOrder)
	}
}

// turnAway refuses a batch for a reason that will pass.
func (o *Owner) turnAway(c *cursor, a *Append, err error) {
	c.turnedAway = true
	o.Answer(a.outcome(err))
}

// refuseForGood gives an error that the client will not retry, but only once the state that it
// rests on is committed and confirmed: a zombie's producers are out of date.
func (o *Owner) refuseForGood(a *Append, err error) {
	o.Await(a.outcome(err))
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
