package compat

import (
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// What a client concludes from an answer must be true, and some conclude more than the answer says.
// TestEveryAnswerToAnAppendClaimsOnlyWhatIsKnown has the table.

var (
	errUndecided     = Refuse(CodeInDoubt, ErrStoreSilent.Error())
	errBehindFailure = Refuse(CodeInDoubt, "the batch before this one got no offset: send both again")
	// errTopicGone is final, as UNKNOWN_TOPIC_OR_PARTITION is not. franz-go would keep a batch that it doubts until the topic came back.
	errTopicGone = Refuse(kerr.InvalidTopicException.Code, "the topic has been deleted")
)

// CodeLoneAck is how idempotent librdkafka is told that a batch is stored. It reports success at the reply's offset, as it does with no error.
// But with no error it also reports each earlier batch that it still has, with offset -1, and takes those from a queue that may be another thread's.
// An ack can be lost or ignored without a node's knowing, so any batch may have such a one before it.
var CodeLoneAck = kerr.DuplicateSequenceNumber.Code

// Answer is what the reply says of a batch. If err is nil the batch is stored, whatever the code.
func (p *Produce) Answer(try *Attempt) (code int16, offset, start int64, err error) {
	if offset, start, err = p.outcome(try); err == nil && try.lone {
		return CodeLoneAck, offset, start, nil
	}
	return p.code(try, err), offset, start, err
}

// outcome is what is known of the batch so far.
func (p *Produce) outcome(try *Attempt) (offset, start int64, err error) {
	switch a := try.Append; {
	case a == nil:
		return -1, -1, try.Refused
	case try.deleted.Load():
		return -1, -1, errTopicGone
	case !try.Decided.Load():
		return -1, -1, errUndecided
	case a.InDoubt: // whatever the last owner's reason, it did not speak for those before
		return -1, -1, Refuse(CodeInDoubt, a.Err.Error())
	case a.TransactionalID != "" && (errors.Is(a.Err, lane.ErrPartClosed) || errors.Is(a.Err, lane.ErrOutOfOrder)):
		return -1, -1, p.abortable(a)
	case errors.Is(a.Err, lane.ErrDuplicate) && p.mayHaveStalled(a.Batch):
		return -1, -1, Refuse(kerr.OutOfOrderSequenceNumber.Code, a.Err.Error())
	case errors.Is(a.Err, lane.ErrNoRetry):
		return -1, -1, try.Refused
	case a.Err != nil:
		return -1, -1, a.Err
	case try.behindFailure:
		return -1, -1, errBehindFailure
	default:
		return a.Offset, a.Start, nil
	}
}

// abortable is for a batch that its producer's epoch can never have. It makes the client abort, and begin the next epoch.
//
// A client that aborts may give the sequence of a batch that was stored after all to its next transaction, and franz-go would take
// OUT_OF_ORDER_SEQUENCE_NUMBER for fatal. Java takes UNKNOWN_PRODUCER_ID for a log that has been cut, and sends the batch again until it times out.
// It gets what Kafka says after a timeout, and of a sequence. Kafka Streams recovers from those two, and shuts down at INVALID_TXN_STATE.
func (c *Conn) abortable(a *lane.Append) error {
	switch {
	case !c.Gets(LateRetries):
		return Refuse(kerr.UnknownProducerID.Code, a.Err.Error())
	case errors.Is(a.Err, lane.ErrPartClosed):
		return Refuse(kerr.InvalidProducerEpoch.Code, a.Err.Error())
	}
	return a.Err
}

// mayHaveStalled is true of a batch that one of librdkafka's threads may have held while any number of later ones were stored.
// It is looked for as Java's would be. But if it has been deleted the client must stop: left in doubt, it ends by storing other batches twice.
// Sequence 0 has [lane.Append.NoNewStart] instead, so that an owner still refuses it as it would any new start.
func (c *Conn) mayHaveStalled(b batch.Batch) bool {
	return c.Gets(LoneAcks) && b.Idempotent() && (b.BaseSequence() > 0 || b.Transactional())
}

// code is for the batch's outcome. A refusal speaks for one attempt, and no node knows of the earlier ones. A client
// that would take it to cover those too is put in doubt first. It remembers that, whatever it is told later.
func (p *Produce) code(try *Attempt, err error) int16 {
	if p.dooms(try, err) && !p.doomed.Load() {
		return CodeInDoubt
	}
	code := PartitionCode(err)
	if code == CodeRetry && !try.doubted && (p.abortFreesSequences() || p.Gets(DoubtFirst) && p.mayLoseItsSequence(try)) {
		return CodeInDoubt
	}
	if p.Transactional && p.Gets(NoBumps) {
		return withoutBump(code)
	}
	return code
}

// withoutBump has a fatal code for each at which kafka-python would take a new epoch. It forgets its transaction then, and reports the commit as done.
func withoutBump(code int16) int16 {
	switch code {
	case kerr.InvalidProducerEpoch.Code:
		return kerr.ProducerFenced.Code
	case kerr.UnknownProducerID.Code, kerr.OutOfOrderSequenceNumber.Code:
		return kerr.InvalidTxnState.Code
	}
	return code
}

// doubtsFirst is true if the request's idempotent batches are refused only once they are in doubt.
func (p *Produce) doubtsFirst() bool {
	return p.abortFreesSequences() || !p.Transactional && p.Gets(DoubtFirst)
}

// OnlyPutsInDoubt reports whether a refusal of the batch would reach its client as REQUEST_TIMED_OUT, and so send it nowhere.
func (p *Produce) OnlyPutsInDoubt(try *Attempt) bool { return p.doubtsFirst() && !try.doubted }

// abortFreesSequences is true of a transaction of franz-go's whose successor will have the same epoch.
func (p *Produce) abortFreesSequences() bool {
	return p.Transactional && p.Version < wire.ProduceRaisesEpochsVersion && p.Gets(DoubtInTransactions)
}

// NoteDeletedTopics comes once, just before LostBatch. It keeps such a transaction's abort from waiting for a batch that was refused because its topic has just gone.
func (p *Produce) NoteDeletedTopics(exists func(wire.TopicRef) bool) {
	if !p.abortFreesSequences() {
		return
	}
	for try := range p.Attempts {
		if try.Append != nil {
			_, _, err := p.outcome(try)
			try.deleted.Store(PartitionCode(err) == CodeRetry && !exists(*try.Topic))
		}
	}
}

// mayLoseItsSequence reports whether franz-go, if it gave the batch up, would give its sequence to the next.
func (p *Produce) mayLoseItsSequence(try *Attempt) bool {
	b := batch.First(try.Records) // nil if it was left out
	return !p.Transactional && (b == nil || b.Idempotent())
}

func (p *Produce) settle(try *Attempt) {
	if try.answer != nil {
		try.behindFailure, try.doubted = p.answers.past(try.answer)
		_, _, err := p.outcome(try)
		p.answers.give(try.answer, p.code(try, err))
	}
	if p.Gets(NoRefusals) { // it keeps a batch only for as long as it hears nothing of it
		_, _, err := p.outcome(try)
		code := PartitionCode(err)
		try.withheld = (code == CodeRetry || code == CodeInDoubt) && p.mayLoseItsSequence(try)
	}
}

const (
	// maxAnswers bounds a connection's memory of them. librdkafka has one batch in a request, and franz-go is left in doubt of the rest.
	maxAnswers = 256
	// A failure is remembered for answerMemory requests. librdkafka has five in flight, and a few more that are ready to go.
	answerMemory = 64
)

// answers is what a connection's idempotent batches have lately been told. It keeps an ack from following an error in one run of
// sequences, since librdkafka would take that ack for the earlier batch's too, and report success with no offset.
// So a reply waits for the one before it in its run. Replies leave in order anyway.
type answers struct {
	mu sync.Mutex
	// newest has each stream's last batch on this connection, unless that was acknowledged.
	newest   map[uint64]*answer
	requests uint64
}

// An answer is to one batch. Its fields are guarded by [answers.mu].
type answer struct {
	stream, request        uint64
	sequence, nextSequence int32
	// before is to the batch that this one follows, and awaited is the request of the one that follows it.
	before        *answer
	awaited       Batches
	given, failed bool
	// doubted says that the client has been told, of this try or an earlier one, that the batch may be stored.
	doubted bool
}

var streamSeed = maphash.MakeSeed()

// expect is called for each request in the connection's order.
func (all *answers) expect(p *Produce) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.requests++; all.newest == nil {
		all.newest = map[uint64]*answer{}
	} else if all.requests%answerMemory == 0 {
		maps.DeleteFunc(all.newest, func(_ uint64, a *answer) bool { return a.given && all.requests-a.request > answerMemory })
	}
	for try := range p.Attempts {
		if b := batch.First(try.Records); b != nil && b.Idempotent() {
			try.answer = all.add(p.Batches, try, b)
		}
	}
}

func streamOf(try *Attempt, b batch.Batch) uint64 {
	type name struct {
		topic    wire.TopicRef
		index    int32
		producer int64
		epoch    int16
	}
	return maphash.Comparable(streamSeed, name{*try.Topic, try.Index, b.ProducerID(), b.ProducerEpoch()})
}

// doubts reports whether the client is known to doubt a batch that has yet to be expected.
func (all *answers) doubts(try *Attempt) bool {
	b := batch.First(try.Records)
	if b == nil {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	before := all.newest[streamOf(try, b)]
	return before != nil && before.sequence == b.BaseSequence() && before.doubted
}

func (all *answers) add(request Batches, try *Attempt, b batch.Batch) *answer {
	a := &answer{
		stream:  streamOf(try, b),
		request: all.requests, sequence: b.BaseSequence(), nextSequence: (b.BaseSequence() + b.Count()) & math.MaxInt32,
	}
	before := all.newest[a.stream]
	if before == nil && len(all.newest) >= maxAnswers {
		return nil
	}
	switch all.newest[a.stream] = a; {
	case before == nil:
	case before.sequence == a.sequence:
		a.doubted = before.doubted
	case before.nextSequence == a.sequence:
		if a.before = before; !before.given && before.request != a.request {
			before.awaited = request
			request.HoldReply()
		}
	}
	return a
}

// past reports whether the batch before got no ack, and whether the client is known to doubt this one.
func (all *answers) past(a *answer) (behindFailure, doubted bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	return a.behindFailure(), a.doubted
}

func (a *answer) behindFailure() bool { return a.before != nil && (!a.before.given || a.before.failed) }

// give notes a batch's code. Only the first call counts.
func (all *answers) give(a *answer, code int16) {
	if a == nil {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if a.given {
		return
	}
	// franz-go ignores the answers behind a failure.
	a.doubted = a.doubted || code == CodeInDoubt && !a.behindFailure()
	if a.given, a.failed = true, code != 0; !a.failed && all.newest[a.stream] == a {
		delete(all.newest, a.stream)
	}
	if a.awaited != nil {
		a.awaited.ReleaseReply()
	}
	a.before, a.awaited = nil, nil
}
