package lane

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/order"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// This file is a partition's half of a transaction. A part's first batch is drafted once the shard expects it (parts_inquiry.go), and the
// shard is asked to enlist the part meanwhile, so the two writes overlap. The shard's messages are in parts_messages.go.
//
//   - A batch is acknowledged only once it is committed, and its part is enlisted and open. So is a retry.
//   - A part has one producer epoch. Batches of a later one wait until it closes.
//   - So do all batches once its producer has asked to commit under KIP-890.
//   - An inherited part takes no batch until it is enlisted again. An earlier owner may have heard its outcome.
//   - Before KIP-890, only its connection tells a batch of an aborted transaction from one of the next.

const (
	// maxOpenParts is for one partition, and maxOpenPartBytes for a lane. A part takes openPartBytes and its id.
	maxOpenParts, maxOpenPartBytes, openPartBytes = 1 << 13, 16 << 20, 192
	// maxSweeps bounds the fences that are kept for single producers. Beyond it, one stands for them all.
	maxSweeps = 1 << 14
)

// parts is what an owner knows of transactions. It runs ahead of the committed state, by all that is drafted.
type parts struct {
	open   map[producerOf]*openPart
	counts map[format.Partition]int
	bytes  int
	// tended are those that are not enlisted, or have appends waiting, in the order in which they are due.
	tended []*openPart

	// inquiries are about parts that are yet to open. inquiriesDue has them in order, among some that have ended.
	inquiries    map[producerOf]*inquiry
	inquiriesDue []*inquiry
	lastInquiry  uint64

	// sweeps has a fence for each producer that has been swept, and swept is for those that it has forgotten.
	sweeps map[int64]sweep
	swept  time.Duration

	// messages are effects, and confirming are those that wait for a commit or a confirmation.
	messages   []part.Message
	confirming map[part.Message]bool
}

// A sweep holds for all the lane's partitions, so that a producer connects again once after an abort, and not once for each.
type sweep struct {
	nonce uint64
	fence time.Duration
}

type openPart struct {
	format.OpenPart
	partition format.Partition
	inherited bool
	needsAdd  bool
	enlisted  bool
	ending    bool
	closed    bool
	// unacked are in the part, and wait for it to be enlisted. held wait to be judged.
	unacked, held []waitingBatch
	// tended says that it is among the [parts.tended], until due.
	tended bool
	due    time.Duration
}

type waitingBatch struct {
	*Append
	since time.Duration
	// slot has the batch, unless it is a retry, or is held and so may be one.
	slot  format.Slot
	retry bool
}

func (a *Append) producer() producerOf { return producerOf{a.Partition, a.Batch.ProducerID()} }

func (p *openPart) name() part.Name {
	return part.Name{Place: part.Place{Partition: p.partition}, Opened: part.Term(p.LeaderEpoch), First: p.First}
}

// has reports whether a batch is of the part's transaction, as far as the batch itself can tell.
func (p *openPart) has(a *Append) bool {
	return p != nil && p.Epoch == a.Batch.ProducerEpoch() && p.ID == a.TransactionalID
}

// mayJoin reports whether a transactional batch can be judged now. If not, it sees to the answer.
func (o *Owner) mayJoin(c *cursor, a *Append) bool {
	fence := max(o.parts.sweeps[a.Batch.ProducerID()].fence, o.parts.swept)
	if !a.RaisesEpochs {
		fence = max(fence, c.arrived) // an earlier owner may have swept it
	}
	switch p, q := o.parts.open[a.producer()], o.parts.inquiries[a.producer()]; {
	case !order.Passes(a.Sender.Connected.Sub(o.clients.Began), fence):
		o.Answer(a.outcome(ErrOldRoute))
	case q != nil:
		q.waiting = append(q.waiting, a)
	case p == nil && (o.parts.counts[a.Partition] >= maxOpenParts || o.parts.bytes >= maxOpenPartBytes):
		o.Answer(a.outcome(ErrTooManyParts))
	case a.OnlyFirst && p.has(a):
		o.Answer(a.outcome(ErrNotFirst))
	case p != nil && (!p.has(a) || p.ending || p.inherited && !p.enlisted):
		if a.Batch.ProducerEpoch() < p.Epoch {
			o.refuseForGood(a, ErrOldProducerEpoch)
			break
		}
		p.held = append(p.held, waitingBatch{Append: a, since: o.now, retry: true})
		o.tend(p)
	default:
		return true
	}
	return false
}

// partHeadBytes is the most that a transactional batch adds to a head, beyond what any batch does.
func (a *Append) partHeadBytes() int { return format.OpenPartHeadBytes + len(a.TransactionalID) }

// join puts a batch that has just been drafted into its producer's part, which it opens if need be.
func (o *Owner) join(c *cursor, a *Append) {
	p := o.parts.open[a.producer()]
	if p == nil {
		// Not a leader epoch that a raise has yet to commit: a successor could have the same.
		opened := format.OpenPart{LeaderEpoch: o.heldSince(a.Partition), First: a.Offset, Producer: a.Batch.ProducerID(), Epoch: a.Batch.ProducerEpoch(), ID: a.TransactionalID}
		c.opened, o.draft.headBytes = append(c.opened, opened), o.draft.headBytes+a.partHeadBytes()
		p = o.openPart(&openPart{OpenPart: opened, partition: a.Partition, needsAdd: !a.RaisesEpochs})
	}
	o.ackInPart(p, waitingBatch{Append: a, since: o.now, slot: o.Drafting().Slot})
}

// retryInPart answers a retry only from a part that is still open. librdkafka gives the sequence of a batch that it has aborted to the next.
func (o *Owner) retryInPart(a *Append) {
	if p := o.parts.open[a.producer()]; p.has(a) && a.Offset >= p.First {
		o.ackInPart(p, waitingBatch{Append: a, since: o.now, retry: true})
	} else {
		o.refuseForGood(a, ErrPartClosed)
	}
}

func (o *Owner) ackInPart(p *openPart, b waitingBatch) {
	switch {
	case !p.enlisted:
		p.unacked = append(p.unacked, b)
	case b.retry: // to a zombie, a part that has been aborted is still open
		o.Await(b.doubtful(nil))
	case b.slot < o.state.Next.Slot:
		o.Answer(b.outcome(nil))
	default:
		o.AwaitSlot(b.slot, b.doubtful(nil))
	}
}

// openPart begins to keep a part, and asks for it to be enlisted.
func (o *Owner) openPart(p *openPart) *openPart {
	ps, partition := &o.parts, p.partition
	if ps.open == nil {
		ps.open, ps.counts = map[producerOf]*openPart{}, map[format.Partition]int{}
	}
	ps.open[producerOf{partition, p.Producer}] = p
	ps.counts[partition]++
	ps.bytes += openPartBytes + len(p.ID)
	o.enlist(p)
	return p
}

func (o *Owner) enlist(p *openPart) {
	producer := part.Producer{TransactionalID: p.ID, ID: p.Producer, Epoch: p.Epoch}
	o.say(part.Message{Kind: part.Enlist, Producer: producer, Part: p.name(), Term: o.term(p.partition), NeedsAdd: p.needsAdd})
	o.tend(p)
}

// inheritParts is for a partition that has come to this owner.
func (o *Owner) inheritParts(partition format.Partition) {
	if state := o.state.Partition(partition); state != nil && o.parts.counts[partition] == 0 {
		for _, opened := range state.Parts.Open {
			o.openPart(&openPart{OpenPart: opened, partition: partition}).inherited = true
		}
	}
}

// enlisted lets a part's batches go on.
func (o *Owner) enlisted(p *openPart) {
	unacked := p.unacked
	p.enlisted, p.unacked = true, nil
	for _, b := range unacked {
		o.ackInPart(p, b)
	}
	o.judgeHeld(p)
}

// closePart drafts a marker. Nothing holds one back, since it is what lets readers and the next transaction go on.
func (o *Owner) closePart(c *cursor, p *openPart, commit bool, refusal error) {
	const noTimestamp = -1 // or a seek by time would stop at the marker, ahead of events that are older than it asked for
	marker := &Append{Batch: batch.Marker(p.Producer, p.Epoch, commit, noTimestamp)}
	_ = o.makeRoom(format.BatchHeadBytes+format.MarkerHeadBytes, len(marker.Batch)) // the part's first batch took more
	o.draftBatch(c, marker)
	c.markers = append(c.markers, format.Marker{Producer: p.Producer, Offset: marker.Offset, Commit: commit})
	o.draft.headBytes += format.MarkerHeadBytes
	o.forgetPart(p, refusal)
	o.judgeHeld(p)
}

func (o *Owner) forgetPart(p *openPart, refusal error) {
	ps := &o.parts
	delete(ps.open, producerOf{p.partition, p.Producer})
	if ps.counts[p.partition]--; ps.counts[p.partition] == 0 {
		delete(ps.counts, p.partition)
	}
	ps.bytes -= openPartBytes + len(p.ID)
	p.closed, p.unacked = true, o.refuseWaiting(p.unacked, Never, refusal)
}

func (o *Owner) judgeHeld(p *openPart) {
	if len(p.held) == 0 {
		return
	}
	appends := make([]*Append, len(p.held))
	for i, b := range p.held {
		appends[i] = b.Append
	}
	p.held = nil
	o.judgeAgain(appends)
}

// judgeAgain puts appends that have waited ahead of any that were parked since.
func (o *Owner) judgeAgain(appends []*Append) {
	o.parked = append(appends, o.parked...)
	o.Throttle(o.throttled)
}

// refuseWaiting answers those that have waited since some time, and returns the rest. Even one that is held may be a retry.
func (o *Owner) refuseWaiting(waiting []waitingBatch, since time.Duration, err error) []waitingBatch {
	for len(waiting) > 0 && waiting[0].since <= since {
		if b := waiting[0]; !b.retry && b.slot == o.Drafting().Slot && !o.Ended() {
			o.Await(b.doubtful(err)) // an answer frees its memory, which the draft has yet to copy
		} else {
			o.Answer(b.doubtful(err))
		}
		waiting[0], waiting = waitingBatch{}, waiting[1:]
	}
	return waiting
}

// dropParts gives up those of the partitions that take no more appends here. Their next owner inherits them.
func (o *Owner) dropParts(gone func(format.Partition) bool) {
	o.dropInquiries(gone)
	for _, producer := range slices.SortedFunc(maps.Keys(o.parts.open), producerOf.compare) {
		if p := o.parts.open[producer]; gone(p.partition) {
			o.forgetPart(p, ErrNotOwner)
			p.held = o.refuseWaiting(p.held, Never, ErrNotOwner)
		}
	}
}

// followParts is for a commit that has changed which partitions the lane has.
func (o *Owner) followParts(segment *format.Segment) {
	if segment.Upkeep.Release != nil || len(segment.Placement.Dropped) > 0 {
		o.dropParts(func(p format.Partition) bool { return o.state.Held(p) == nil })
	}
	for _, adoption := range segment.Upkeep.Adoptions {
		for _, moved := range adoption.Parcel.Partitions {
			if name := moved.State.Partition; o.cursors[name] == nil { // or else the adoption is a repeat
				o.inheritParts(name)
			}
		}
	}
}

func (o *Owner) tend(p *openPart) {
	if !p.tended {
		p.tended, p.due = true, o.now+part.Retry
		o.parts.tended = append(o.parts.tended, p)
	}
}

// tendParts asks again for the enlistments that are overdue, and returns when the next will be. It also
// frees the appends whose clients have been told of a timeout, so a shard that is away takes no memory from others.
func (o *Owner) tendParts(now time.Duration) (next time.Duration) {
	for tended := &o.parts.tended; len(*tended) > 0; {
		p := (*tended)[0]
		needs := !p.closed && (!p.enlisted || len(p.held) > 0)
		if needs && p.due > now {
			return p.due
		}
		(*tended)[0], *tended, p.tended = nil, (*tended)[1:], false
		if !needs {
			continue
		}
		o.now = now
		p.unacked, p.held = o.refuseWaiting(p.unacked, now-timing.Request, ErrUnenlisted), o.refuseWaiting(p.held, now-timing.Request, ErrUnenlisted)
		if p.enlisted {
			o.tend(p)
		} else {
			o.enlist(p)
		}
	}
	return Never
}
