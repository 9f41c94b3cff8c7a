package compat

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// producerState is what a connection's Produce requests have shown.
type producerState struct {
	// produced says that there has been one, and plain that a batch had no idempotence.
	produced, plain atomic.Bool
	origin          origin
	// These are guarded by the lock of the registry's [senders].
	joined      *namesakes
	leftSenders bool

	pipeline pipeline
	gaps     gaps
	runs     runs
	answers  answers
	// These belong to the request whose reply is being encoded.
	spacing spacing
	span    span
	held    heldWatch
}

// HasProduced reports whether the connection has had a Produce request.
func (c *Conn) HasProduced() bool { return c.produced.Load() }

// LacksIdempotence reports whether it has sent a batch without idempotence to the log.
func (c *Conn) LacksIdempotence() bool { return c.plain.Load() }

// Fragile reports whether closing the connection could lose or reorder this producer's batches. first is the header of the
// request's first batch, or nil. A client that gives no name, though a flexible version allows that, is none of the stock ones, and is taken to retry.
func (c *Conn) Fragile(flexible bool, first batch.Batch) bool {
	if !c.origin.traits.Named {
		return !flexible
	}
	return first == nil || !first.Idempotent() || !c.Gets(NudgeProducer)
}

// An Attempt is one batch of a Produce request. Its client may have sent the same batch before, to any node.
type Attempt struct {
	Topic *wire.TopicRef
	Index int32
	// Partition is set once the topic has been found.
	Partition format.Partition
	Records   []byte
	// LeftOut is nil unless there was no memory for the records.
	LeftOut *wire.LeftOutBatch

	// Refused is why the batch did not reach the log, or why the log may take it only for a retry.
	Refused error
	// Append is nil unless it did. Its outcome may be read once Decided is set.
	Append  *lane.Append
	Decided atomic.Bool
	// Leader is where the reply sends the client, if anywhere.
	Leader wire.LeaderHint

	// outOfRun is what the connection's [runs] have against it.
	outOfRun error
	// gapSince is for [gaps.refused].
	gapSince instant
	// answer is nil unless the connection keeps its [answers]. behindFailure and doubted are what those have said.
	answer                 *answer
	behindFailure, doubted bool
	// piped says that it is in its connection's [pipeline], and inRun that its [runs] have let it in.
	piped, inRun bool
	// deleted says that its topic has gone since it reached the log.
	deleted atomic.Bool
	// withheld says that the reply does not mention it, and lone that its ack is [CodeLoneAck].
	withheld, lone bool
}

// Mentioned reports whether the reply is to have the batch's partition. It may be asked after [Produce.Settle].
func (try *Attempt) Mentioned() bool { return !try.withheld }

// Batches are the server's side of a Produce request.
type Batches interface {
	Len() int
	At(i int) *Attempt
	// HoldReply keeps the reply back until a ReleaseReply, which may be called with the connection's lock held.
	HoldReply()
	ReleaseReply()
}

// A Produce decides what one Produce request's client is told. The connection's reader calls, in order:
//
//	Begin
//	for each batch: Admit, CheckSequence and Annotate, as far as it gets. If it is refused, NoteRefusal or TopicMissing.
//	Expect, just before the log has the batches, and LookBehind just after.
//
// The reply is made by Settle, and then Answer for each batch. Finish comes last, even if there was no reply.
type Produce struct {
	Request
	Acks          int16
	Transactional bool
	Batches       Batches

	// ordinal is its place among its connection's Produce requests: see [Socket.BulkBegun].
	ordinal uint32
	// piped says that it counts in its connection's [pipeline].
	piped bool
	// endsApart says that its connection may end only [EndGap] after its reply.
	endsApart bool
	// abandoned says that its client had hung up when it was read, and followed that another request had come. Only a piped one is looked at.
	abandoned, followed bool
	// surplus says that some of its batches were not decoded, and plainSurplus that one of those has no idempotence.
	surplus, plainSurplus bool
	// doomed is for [Produce.NoteDoomed].
	doomed atomic.Bool
}

// Attempts yields the request's batches in order.
func (p *Produce) Attempts(yield func(*Attempt) bool) {
	for i := range p.Batches.Len() {
		if !yield(p.Batches.At(i)) {
			return
		}
	}
}

// Begin comes before any batch is looked at.
func (p *Produce) Begin() {
	if !p.produced.Load() {
		p.recallGreeter()
		p.suspectFranzGo()
		p.suspectLibrdkafka()
		p.produced.Store(true)
	}
	if p.doubtsFirst() {
		for try := range p.Attempts {
			try.doubted = p.answers.doubts(try)
		}
	}
}

// TopicMissing takes the error for a batch whose partition was not found, and returns the one to give.
func (p *Produce) TopicMissing(try *Attempt, err error) error {
	if code := PartitionCode(err); code == CodeRetry {
		p.pipeUnnamed(try)
	} else if p.abortFreesSequences() && code != kerr.TopicAuthorizationFailed.Code {
		return errTopicGone // another connection may have put the batch in doubt
	}
	return err
}

// Admit gives a valid batch its place in the connection's order. It returns an error if storing the batch could break that order.
func (p *Produce) Admit(try *Attempt, b batch.Batch) error {
	if !b.Idempotent() {
		if p.pipe(try); p.abandoned {
			return errAbandoned
		} else if p.pipeline.fenced.Load() {
			return ErrFenced
		}
	} else if p.Gets(NoImpliedAcks) {
		try.outOfRun = p.checkRun(try.Partition, b)
		try.inRun = try.outOfRun == nil || b.Transactional()
	}
	return nil
}

// CheckSequence refuses a batch that may have overtaken another inside its client. It comes after the refusals that send a client elsewhere.
func (p *Produce) CheckSequence(try *Attempt) error {
	if p.Transactional {
		return nil
	}
	return try.outOfRun
}

// Annotate tells the log what it needs to know of the client that sent b. wallClock is called only to judge the timestamps of two producers with one name.
func (p *Produce) Annotate(try *Attempt, b batch.Batch, wallClock func() time.Time) {
	a := try.Append
	a.RetriesLate = p.Gets(LateRetries) || p.mayHaveStalled(b)
	a.OnlyFirst = try.outOfRun == errBehindRefusal
	if b.Idempotent() {
		try.lone = p.Gets(LoneAcks)
		a.NoNewStart = try.lone && !a.RetriesLate
		try.gapSince, a.Repeated = p.gaps.repeats(try.Partition, b)
		a.Insisted = a.Repeated && p.Arrived-try.gapSince >= GapPatience
		if lane.BeginsOwnEpoch(b) {
			a.Sender.Connection = p.connection()
		}
		return
	}
	a.Sender = p.sender(b, wallClock)
	if a.Lingers = p.Reverses(); try.piped {
		a.Refusals = &p.pipeline.refusals
	}
}

// NoteRefusal is for a batch of a known partition that does not reach the log. keepsPlace says that the fault is the node's
// and will pass, so no later batch without idempotence may get ahead of this one.
func (p *Produce) NoteRefusal(try *Attempt, keepsPlace bool) {
	if keepsPlace && try.lacksIdempotence() {
		p.pipe(try).Add(try.Partition)
	}
	if try.Refused != errBehindRefusal {
		p.gaps.forget(try.Partition)
	}
}

// NoteSurplus keeps later batches from passing those that were not decoded. If one of those is plain, which means without idempotence,
// the connection stores no more such, and this reply is its last.
func (p *Produce) NoteSurplus(plain bool) {
	p.surplus, p.plainSurplus = true, plain
	p.pipeline.adrift = p.pipeline.adrift || plain
}

// NoteSurplusIn is told the partition of each.
func (p *Produce) NoteSurplusIn(name format.Partition) { p.gaps.forget(name) }

// MentionsSurplus is false for a client that keeps a batch only for as long as it hears nothing of it.
func (p *Produce) MentionsSurplus() bool { return !p.Gets(NoRefusals) }

// ClosesAfterAbort reports whether a transactional producer's connection is to be closed once it has aborted.
func (p *Produce) ClosesAfterAbort() bool {
	return p.Version < wire.ProduceRaisesEpochsVersion && p.Gets(EarlyHangUp)
}

// Pauses is true of a producer without idempotence that a stopping node must pause before it refuses anything.
func (p *Produce) Pauses() bool { return p.piped && p.origin.gets.Has(Hush) }

// Reverses is true of Java and kafka-python without idempotence, which send refused batches again in reverse. A client with [FenceMark] does not retry.
func (p *Produce) Reverses() bool { return p.Pauses() && p.origin.gets.Has(NoFence) }

// IgnoresPause is true of librdkafka without idempotence.
func (p *Produce) IgnoresPause() bool { return p.piped && p.Gets(EarlyRefusals) }

// IsAlone reports whether no other request without idempotence is unanswered on the connection.
func (p *Produce) IsAlone() bool { return p.pipeline.unanswered.Load() <= 1 }

var errDroppedSend = errors.New("a Produce with no batches: KafkaJS has mixed its brokers up and dropped a send, so make a new producer")

// CheckEmptyProduce returns an error if a Produce with no batches must close its connection, since no reply to it can have one.
// KafkaJS would take any reply for the success of the events that it left out (journal/bugs/kafkajs-empty-send.md).
func (r Request) CheckEmptyProduce() error {
	if r.LooksLikeKafkaJS() {
		return errDroppedSend
	}
	return nil
}

// RepeatsWhole reports whether the client may be KafkaJS, and will send again what is refused. Its batches show more than its
// versions do: Java and franz-go leave the leader epoch at -1, and Sarama without idempotence is known by its traits.
func (p *Produce) RepeatsWhole(appends []lane.Append) bool {
	if p.Acks == 0 || !p.LooksLikeKafkaJS() || p.origin.gets.Has(NumberedByTime) {
		return false
	}
	return !slices.ContainsFunc(appends, func(a lane.Append) bool { return a.Batch.LeaderEpoch() == -1 })
}

// Expect holds the reply back, if need be, until the answers to the batches before are known.
func (p *Produce) Expect() {
	p.endsApart = p.piped && p.origin.gets.Has(StayPaused) // which only the reader may ask
	if p.Gets(NoImpliedAcks) || p.Gets(DoubtFirst) || p.abortFreesSequences() {
		p.answers.expect(p)
	}
}

// A Verdict is what a reply to Produce means for its connection.
type Verdict struct {
	// Failed says that some batch gets no offset, and Last that the connection ends behind the reply.
	Failed, Last bool
	// Throttle is the least that the client must be asked to wait (KIP-219).
	Throttle time.Duration
	// CloseAfter, unless it is 0, is for how much longer the connection reads requests.
	CloseAfter time.Duration
	// CloseGap, unless it is 0, must pass between the connection's last reply and its end.
	CloseGap time.Duration
}

// Settle fixes the answers, with the outcomes so far. takes reports whether the node would take a partition's next batch.
// refused is told the code of each batch that has failed.
func (p *Produce) Settle(now instant, takes func(format.Partition) bool, refused func(code int16)) (v Verdict) {
	for try := range p.Attempts {
		p.settle(try)
		_, _, err := p.outcome(try)
		if err == nil {
			p.gaps.forget(try.Partition)
			continue
		}
		if v.Failed = true; errors.Is(err, lane.ErrOldRoute) {
			p.fence(try.Append, &v)
		}
		p.noteFailure(try, err, now)
		refused(p.code(try, err))
	}
	v.Last = p.unpipe(takes) || v.Last || p.plainSurplus
	v.Failed = v.Failed || p.surplus
	if p.pipeline.fenced.Load() {
		v.Throttle = fenceThrottle
	}
	if p.endsApart {
		if v.CloseGap = EndGap; v.Last {
			v.Throttle = max(v.Throttle, 2*EndGap)
		}
	}
	return v
}

func (p *Produce) noteFailure(try *Attempt, err error, now instant) {
	if try.inRun {
		p.runs.failed(try.Partition, batch.First(try.Records))
	}
	switch a, gaps := try.Append, &p.gaps; {
	case a == nil || errors.Is(err, lane.ErrNotFirst): // which may be behind a batch that the client insists on
	case errors.Is(err, lane.ErrMidstream) || errors.Is(err, lane.ErrOvertaking):
		gaps.refused(a.Partition, a.Batch, try.gapSince, now)
	default:
		gaps.forget(a.Partition)
	}
}

// Finish lets later replies go on. If the connection has closed, this one was never settled.
func (p *Produce) Finish() {
	for try := range p.Attempts {
		p.answers.give(try.answer, CodeRetry)
	}
}
