package api

import (
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/kafka/compat"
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

// codeLoneAck is how idempotent librdkafka is told that a batch is stored. It reports success at the reply's offset, as it does with no error.
// But with no error it also reports each earlier batch that it still has, with offset -1, and takes those from a queue that may be another thread's.
// An ack can be lost or ignored without a node's knowing, so any batch may have such a one before it.
var codeLoneAck = kerr.DuplicateSequenceNumber.Code

// outcome is what is known of the batch so far.
func (partition *producePartition) outcome() (offset, start int64, err error) {
	switch a := partition.append; {
	case a == nil:
		return -1, -1, partition.refused
	case partition.deleted:
		return -1, -1, errTopicGone
	case !partition.decided.Load():
		return -1, -1, errUndecided
	case a.TransactionalID != "" && (errors.Is(a.Err, lane.ErrPartClosed) || errors.Is(a.Err, lane.ErrOutOfOrder)):
		return -1, -1, partition.produce.conn.abortable(a) // if it is stored, that is in a transaction that will not commit
	case a.InDoubt: // whatever the last owner's reason, it did not speak for those before
		return -1, -1, Refuse(CodeInDoubt, a.Err.Error())
	case errors.Is(a.Err, lane.ErrDuplicate) && partition.produce.conn.mayHaveStalled(a.Batch):
		return -1, -1, Refuse(kerr.OutOfOrderSequenceNumber.Code, a.Err.Error())
	case errors.Is(a.Err, lane.ErrNoRetry):
		return -1, -1, partition.refused
	case a.Err != nil:
		return -1, -1, a.Err
	case partition.behindFailure:
		return -1, -1, errBehindFailure
	default:
		return a.Offset, a.Start, nil
	}
}

// mayHaveStalled is true of a batch that one of librdkafka's threads may have held while any number of later ones were stored.
// It is looked for as Java's would be. But if it has been deleted the client must stop: left in doubt, it ends by storing other batches twice.
// Sequence 0 has [lane.Append.NoNewStart] instead, so that an owner still refuses it as it would any new start.
func (c *conn) mayHaveStalled(b batch.Batch) bool {
	return c.gets(compat.LoneAcks) && b.Idempotent() && (b.BaseSequence() > 0 || b.Transactional())
}

// code is for the batch's outcome. A refusal speaks for one attempt, and no node knows of the earlier ones. A client
// that would take it to cover those too is put in doubt first. It remembers that, whatever it is told later.
func (partition *producePartition) code(err error) int16 {
	code, p := PartitionCode(err), partition.produce
	if code == CodeRetry && !partition.doubted && (p.abortFreesSequences() || p.conn.gets(compat.DoubtFirst) && partition.mayLoseItsSequence()) {
		return CodeInDoubt
	}
	return code
}

// doubtsFirst is true if the request's idempotent batches are refused only once they are in doubt.
func (p *produce) doubtsFirst() bool {
	return p.abortFreesSequences() || p.transactionalID == "" && p.conn.gets(compat.DoubtFirst)
}

// abortFreesSequences is true of a transaction of franz-go's whose successor will have the same epoch.
func (p *produce) abortFreesSequences() bool {
	return p.transactionalID != "" && p.version < wire.ProduceRaisesEpochsVersion && p.conn.gets(compat.DoubtInTransactions)
}

// noteDeletedTopics keeps such a transaction's abort from waiting for a batch that was refused because its topic has just gone.
func (p *produce) noteDeletedTopics() {
	if !p.abortFreesSequences() {
		return
	}
	for ref, partitions := range p.eachTopic {
		for i := range partitions {
			if partition := &partitions[i]; partition.append != nil {
				_, _, err := partition.outcome()
				partition.deleted = PartitionCode(err) == CodeRetry && p.conn.server.cachedTopic(ref) == nil
			}
		}
	}
}

// mayLoseItsSequence reports whether franz-go, if it gave the batch up, would give its sequence to the next.
func (partition *producePartition) mayLoseItsSequence() bool {
	b := batch.First(partition.records) // nil if it was left out
	return partition.produce.transactionalID == "" && (b == nil || b.Idempotent())
}

func mentioned(partitions []producePartition) (count int) {
	for i := range partitions {
		if !partitions[i].withheld {
			count++
		}
	}
	return count
}

// settle comes before the reply is encoded.
func (partition *producePartition) settle() {
	if a, all := partition.answer, &partition.produce.conn.answers; a != nil {
		partition.behindFailure, partition.doubted = all.past(a)
		_, _, err := partition.outcome()
		all.give(a, partition.code(err))
	}
	if partition.produce.conn.gets(compat.NoRefusals) { // it keeps a batch only for as long as it hears nothing of it
		_, _, err := partition.outcome()
		code := PartitionCode(err)
		partition.withheld = (code == CodeRetry || code == CodeInDoubt) && partition.mayLoseItsSequence()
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
	awaited       *produce
	given, failed bool
	// doubted says that the client has been told, of this try or an earlier one, that the batch may be stored.
	doubted bool
}

var streamSeed = maphash.MakeSeed()

// expect is called for each request in the connection's order. It holds the reply back until those to the batches before are known.
func (all *answers) expect(p *produce) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.requests++; all.newest == nil {
		all.newest = map[uint64]*answer{}
	} else if all.requests%answerMemory == 0 {
		maps.DeleteFunc(all.newest, func(_ uint64, a *answer) bool { return a.given && all.requests-a.request > answerMemory })
	}
	for ref, partitions := range p.eachTopic {
		for i := range partitions {
			if b := batch.First(partitions[i].records); b != nil && b.Idempotent() {
				partitions[i].answer = all.add(p, ref, partitions[i].index, b)
			}
		}
	}
}

func streamOf(topic wire.TopicRef, index int32, b batch.Batch) uint64 {
	type name struct {
		topic    wire.TopicRef
		index    int32
		producer int64
		epoch    int16
	}
	return maphash.Comparable(streamSeed, name{topic, index, b.ProducerID(), b.ProducerEpoch()})
}

// doubts reports whether the client is known to doubt a batch that has yet to be expected.
func (all *answers) doubts(topic wire.TopicRef, partition *producePartition) bool {
	b := batch.First(partition.records)
	if b == nil {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	before := all.newest[streamOf(topic, partition.index, b)]
	return before != nil && before.sequence == b.BaseSequence() && before.doubted
}

func (all *answers) add(p *produce, topic wire.TopicRef, index int32, b batch.Batch) *answer {
	a := &answer{
		stream:  streamOf(topic, index, b),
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
			before.awaited = p
			p.undecided.Add(1)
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
	if p := a.awaited; p != nil && p.undecided.Add(-1) == 0 {
		go p.conclude() // the caller may have the connection's lock
	}
	a.before, a.awaited = nil, nil
}
