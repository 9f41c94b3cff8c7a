package lane

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/order"
	"driftlog/internal/log/producers"
)

// A cursor is how far a partition has run ahead of the committed state.
type cursor struct {
	committed *fold.Partition
	end       int64
	drafted   []*Append
	// appendTime is the latest that a batch was given. It does not go back, even if the clock does.
	appendTime int64

	// spilling is an offset. Entries before it may have left the table by the time that a new batch is folded.
	spilling int64
	// found is what searches have lately shown.
	found []found
	past  order.Past

	// opened and markers are the draft's. arrived is a fence from when the partition came to this owner, or later.
	opened  []format.OpenPart
	markers []format.Marker
	arrived time.Duration
}

type uncommitted struct {
	format.Producer
	slot format.Slot // of its newest batch
}

// Append gives a batch the next offsets of its partition, unless it is a retry or out of order.
func (o *Owner) Append(a *Append) {
	if o.throttled && !o.Ended() {
		o.park(a)
		return
	}
	switch c := o.cursorFor(a); {
	case c == nil:
	case a.Sender.Client != 0:
		o.route(c, a)
	default:
		o.take(c, a)
	}
}

// cursorFor refuses the append, and returns nil, unless its partition takes it here.
func (o *Owner) cursorFor(a *Append) *cursor {
	c := o.cursor(a.Partition)
	// A partition in the trash still takes markers, so that its transactions end as they do elsewhere.
	if c == nil || o.trash.Has(a.Partition.Topic) || a.Forwarded && a.LeaderEpoch < o.heldSince(a.Partition) {
		o.turnAway(a, ErrNotOwner)
		return nil
	}
	return c
}

func (o *Owner) take(c *cursor, a *Append) {
	a.Start = c.committed.Start
	if c.end >= o.limits.Bounds.Offset {
		o.Answer(a.doubtful(ErrNoMoreOffsets))
		return
	}
	headBytes := format.BatchHeadBytes
	if a.TransactionalID != "" {
		if !o.mayJoin(c, a) {
			return
		}
		headBytes += format.RecalledHeadBytes + a.partHeadBytes()
	}
	// This comes first because it may move the draft to the next slot, which admit takes note of.
	if err := o.makeRoom(headBytes, len(a.Batch)); err != nil {
		o.Answer(a.outcome(err))
		return
	}
	if a.Batch.Idempotent() && !o.admit(c, a) {
		return
	}
	if a.Batch.Positioned() {
		if a.Batch.BaseOffset() != c.end {
			o.Answer(a.outcome(ErrMisplaced))
			return
		}
	} else if a.Batch.LogAppendTime() {
		c.appendTime = max(c.appendTime, a.ClockMillis)
		a.AppendTime = c.appendTime
	}
	if o.draftBatch(c, a); a.TransactionalID != "" {
		o.join(c, a)
	} else {
		o.Await(a.doubtful(nil))
	}
}

// draftBatch gives a batch the partition's next offsets. The draft has room for it.
func (o *Owner) draftBatch(c *cursor, a *Append) {
	a.Offset = c.end
	if c.end += int64(a.Batch.Count()); a.Batch.Positioned() {
		c.end = a.Batch.NextOffset() // it may have gaps
	}
	if len(c.drafted) == 0 {
		o.draft.cursors = append(o.draft.cursors, c)
	}
	c.drafted = append(c.drafted, a)
	o.draft.batches++
	o.draft.bytes += len(a.Batch)
	o.draft.headBytes += format.BatchHeadBytes
}

// Throttle makes appends wait, in order and unanswered, until it is switched off. It is for when
// puts are late, or packing has fallen behind. Their memory is their callers', whose own bound slows the clients.
func (o *Owner) Throttle(on bool) {
	if o.throttled = on; on {
		return
	}
	for _, a := range o.unpark() {
		o.Append(a)
	}
}

// Refuse gives every append an error until it is switched off, and so frees their callers' memory. It is for
// a store that does not answer, when no other owner would do better. What has been accepted stays on its way.
func (o *Owner) Refuse(on bool) {
	if o.refusing = on; !on || !o.Accepting() {
		return
	}
	if o.draft.batches > 0 {
		o.Cut()
	}
	o.Dismiss(ErrExpired, func(w chain.Waiter) bool { _, is := w.(*waitingAppend); return is })
	o.RefuseParked()
}

// RefuseParked gives an error to the appends that wait for room, and so frees their callers' memory. It is for when none is in sight.
func (o *Owner) RefuseParked() {
	for _, a := range o.parked {
		o.turnAway(a, ErrExpired)
	}
	o.parked = nil
}

// park makes an append wait for room. A retry of what is committed needs none, and is answered: in a queue
// that is longer than its client's timeout, no copy of it would ever be answered in time.
func (o *Owner) park(a *Append) {
	if c := o.cursor(a.Partition); c != nil && a.Batch.Idempotent() {
		sequence := producers.SequenceOf(a.Batch, a.Digest, c.end)
		if verdict, original := producers.Judge(c.committed.Producers.Find(sequence.Producer), sequence); verdict == producers.Retry {
			a.Start = c.committed.Start
			o.answerRetry(c, a, original)
			return
		}
	}
	o.parked = append(o.parked, a)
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
		c = &cursor{committed: committed, end: committed.End, arrived: order.FenceAfter(o.arrivedAt)}
		c.past = o.inherit(c)
		o.cursors[p] = c
	}
	return c
}

// admit reports whether an idempotent batch is its producer's next. If not, it sees to the answer.
func (o *Owner) admit(c *cursor, a *Append) bool {
	sequence := producers.SequenceOf(a.Batch, a.Digest, c.end)
	ahead, isAhead := o.uncommitted[a.producer()]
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
	switch {
	case a.OnlyRetry && verdict != producers.Retry && !verdict.NeedsLog():
		o.refuseForGood(a, ErrNoRetry)
		return false
	case a.TransactionalID == "" && o.parts.open[a.producer()] != nil && verdict != producers.Retry && !verdict.NeedsLog():
		o.refuseForGood(a, ErrPlainInPart)
		return false
	case verdict == producers.Midstream && a.Repeated:
		// Any partition may meet a producer in the middle of its sequences, as when its topic is made
		// again. The batch before may also have gone astray, but then the client would not start from this one.
		verdict = producers.InOrder
	case verdict == producers.InOrder && o.followsReuse(a):
		o.Answer(a.outcome(ErrOvertaking))
		return false
	}
	switch verdict {
	case producers.InOrder:
		if o.inquire(a) {
			return false
		}
		if last != nil && last.Epoch < sequence.Epoch && a.mayBeResent() && !o.beginsAfresh(c, a, last, spill) {
			return false
		}
		if last != nil && !isAhead && (!inTable || last.Offset < c.spilling) {
			o.carry(a, *last)
		}
		if a.recalled != nil {
			a.recalled.Overtaken = true
		}
		o.uncommitted[a.producer()] = uncommitted{producers.After(last, sequence), o.Drafting().Slot}
		return true
	case producers.Retry:
		o.answerRetry(c, a, original)
	case producers.Unproven, producers.OldRetry:
		o.placeOldRetry(c, a, last, spill)
	case producers.Midstream:
		o.Answer(a.outcome(ErrMidstream))
	case producers.Early:
		// The batch before may be on its way through another node, or about to be sent again. Calling that out of order
		// would make the client start a new epoch, and send stored batches again as new. Only the client can tell us that none is coming.
		if a.Insisted {
			o.refuseForGood(a, ErrOutOfOrder)
		} else {
			o.Answer(a.outcome(ErrOvertaking))
		}
	case producers.TooLate:
		o.refuseForGood(a, ErrTooLate)
	case producers.Overlapping:
		o.noteReuse(a)
		o.refuseForGood(a, ErrOutOfOrder)
	case producers.OldEpoch:
		o.refuseForGood(a, ErrOldProducerEpoch)
	}
	return false
}

// knowsSpilled reports whether the append has what the spill says of its producer. If not, it sees to the answer.
func (o *Owner) knowsSpilled(c *cursor, a *Append, spill format.SpillRef) bool {
	switch r := a.recalled; {
	case r == nil || !r.Holds(spill, o.leaderEpochOf(a.Partition)) || r.Lost && r.Batch != producers.NameOf(a.Batch, a.Digest):
		o.recall(c, a, spill, c.end)
	case r.Err != nil:
		o.Answer(a.doubtful(ErrUnrecalled))
	case r.Lost && r.Finding != producers.NoBatch:
		o.answerFromLog(c, a, nil, r.Finding, r.Offset)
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
	o.missedAnAck(a)
	if a.Offset = original; a.TransactionalID != "" {
		o.retryInPart(a)
	} else if original < c.committed.End {
		o.Answer(a.outcome(nil))
	} else {
		o.AwaitSlot(o.uncommitted[a.producer()].slot, a.doubtful(nil))
	}
}

// placeOldRetry answers a batch from before the five that an entry has. Java allows five in flight
// to each node, so it may store any number here before it retries one that an earlier owner stored.
func (o *Owner) placeOldRetry(c *cursor, a *Append, last *format.Producer, spill format.SpillRef) {
	name := producers.NameOf(a.Batch, a.Digest)
	if finding, offset := c.findingOf(name); finding != producers.NotSearched {
		o.answerFromLog(c, a, last, finding, offset)
		return
	}
	if last.Offset >= c.committed.End {
		// The log has only what is committed.
		last = c.committed.Producers.Find(name.Producer)
		if verdict, original := producers.Judge(last, name.Sequence); verdict == producers.Retry {
			o.answerRetry(c, a, original)
			return
		} else if !verdict.NeedsLog() {
			o.Answer(a.doubtful(ErrOvertaking))
			return
		}
	}
	switch r := a.recalled; {
	case r == nil || r.Batch != name || r.Finding == producers.NotSearched && r.Err == nil:
		verdict, _ := producers.Judge(last, name.Sequence)
		o.recall(c, a, spill, last.Offset+1).Old = verdict == producers.OldRetry
	case r.Err != nil:
		o.Answer(a.doubtful(ErrUnrecalled))
	default:
		o.answerFromLog(c, a, last, r.Finding, r.Offset)
	}
}

// answerFromLog answers a batch that is not its producer's next, by what a search has found.
func (o *Owner) answerFromLog(c *cursor, a *Append, last *format.Producer, finding producers.Finding, offset int64) {
	switch {
	case finding == producers.Original:
		o.answerRetry(c, a, offset)
	case finding != producers.OtherBatch && a.TransactionalID == "" && o.mayRetryDeleted(c, a, last):
		o.refuseForGood(a, ErrDuplicate)
	default:
		o.noteReuse(a)
		o.refuseForGood(a, ErrOutOfOrder)
	}
}

// mayRetryDeleted reports whether a batch that the log lacks could be a retry all the same. An entry of format 1 has no digest to tell by.
func (o *Owner) mayRetryDeleted(c *cursor, a *Append, last *format.Producer) bool {
	verdict, original := producers.Judge(last, producers.SequenceOf(a.Batch, a.Digest, 0))
	return verdict == producers.Unproven && original < o.firstAsSent(c) || a.RetriesLate && o.firstAsSent(c) > 0
}

// firstAsSent is the first offset from which the partition still has its producers' batches.
func (o *Owner) firstAsSent(c *cursor) int64 {
	return max(c.committed.Start, o.state.History().Root(c.committed.Partition).CleanTo())
}

// refuseForGood gives an error that the client will not retry, but only once the state that it
// rests on is committed and confirmed: a zombie's producers are out of date.
func (o *Owner) refuseForGood(a *Append, err error) {
	o.Await(a.outcome(err))
}

// retireCursors forgets what a commit has made the state's business.
func (o *Owner) retireCursors(segment *format.Segment) {
	for _, run := range segment.Runs {
		for _, s := range run.Sequences {
			if producer := (producerOf{run.Partition, s.Producer}); o.uncommitted[producer].Offset == s.Offset {
				delete(o.uncommitted, producer)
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
