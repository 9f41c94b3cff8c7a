package lane

import (
	"errors"
	"sync/atomic"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// Errors that a client may retry.
var (
	// ErrNotOwner means that this node does not own the lane, or has just lost it. [Append.InDoubt]
	// says whether the batch may be stored all the same.
	ErrNotOwner = chain.ErrNotOwner
	// ErrOvertaking refuses a batch whose predecessor has not been accepted yet.
	ErrOvertaking = errors.New("an earlier batch of this producer is missing")
	// ErrMidstream refuses the first batch that a partition has of a producer, if its sequence is not 0.
	// It is accepted once it is [Append.Repeated].
	ErrMidstream = errors.New("the producer is new to this partition: send its oldest unanswered batch again")
	// ErrOldRoute refuses a batch without idempotence that a later one may have overtaken, by way of another node,
	// and a transactional one that may be of a transaction that was aborted.
	// Its connection is to be closed, since a new one has nothing older on its way.
	ErrOldRoute = errors.New("this client has appended through another node since it connected")
	// ErrExpired refuses a batch that has waited too long for room, or for the store. Another owner would do no better, so a member passes it on.
	ErrExpired = errors.New("the lane could not store the batch in time")
	// ErrUnrecalled refuses a batch that may be a retry, because the store did not say whether it is.
	ErrUnrecalled = errors.New("the producer's earlier batches could not be read from the store")
	// ErrUnenlisted refuses a transactional batch that has waited too long for its transaction's shard.
	ErrUnenlisted = errors.New("the transaction's coordinator did not answer in time")
	// ErrNotFirst refuses an [Append.OnlyFirst] whose part has begun.
	ErrNotFirst = errors.New("this batch follows none that its connection has stored: send it again")
	// ErrTooManyParts refuses a transaction's first batch until others have ended.
	ErrTooManyParts = errors.New("the partition or its lane has too many open transactions")
	// ErrMisplaced refuses a positioned batch that does not begin at its partition's end. Its importer asks where that is, and goes on from there.
	ErrMisplaced = errors.New("the imported batch does not begin at the partition's end")
	// ErrNoMoreOffsets refuses every batch once a partition has had 2⁶² events. One may be a retry.
	ErrNoMoreOffsets = errors.New("the partition has used all its offsets")
	// ErrNotServed means that the store keeps failing the request for what was to be read.
	ErrNotServed = store.ErrGivenUp
	// ErrNewLeaderEpoch says that the client's leader epoch is ahead of ours.
	ErrNewLeaderEpoch = errors.New("the client's leader epoch is ahead of this node's")
)

// Errors that no fault can cause.
var (
	// ErrOutOfOrder refuses a batch whose sequence can never be accepted.
	ErrOutOfOrder = errors.New("sequence out of order")
	// ErrDuplicate says that a batch's sequence has been used, and that nothing is left to compare it with. That
	// is no proof that it was stored, since any writer can use a producer's id. So its client is left in doubt.
	ErrDuplicate = errors.New("the batch may have been stored, and deleted since")
	// ErrResent refuses the first batch of an epoch, if it begins with an event that seems to be stored. Its client is to give it up, and cannot say whether it is.
	ErrResent = errors.New("these events may be stored already: the producer gave up on another event, and then sent them again in a new epoch")
	// ErrTooLate refuses a batch from before the one that a partition accepted as its producer's first.
	ErrTooLate = errors.New("later batches of this producer were stored first")
	// ErrOldProducerEpoch refuses a batch from an epoch that its producer has left.
	ErrOldProducerEpoch = errors.New("producer epoch is out of date")
	// ErrPartClosed refuses a batch whose transaction has ended, or was refused by its shard. Its producer must abort.
	ErrPartClosed = errors.New("the batch's transaction is not open")
	// ErrNotAdded refuses a batch of the protocol before KIP-890 whose producer has not added the partition to its transaction.
	ErrNotAdded = errors.New("the partition has not been added to the transaction")
	// ErrPlainInPart refuses a batch that would outlive the abort of its producer's open transaction.
	ErrPlainInPart = errors.New("the producer has a transaction open in this partition, and the batch is not transactional")
	// ErrNoRetry answers an [Append.OnlyRetry] that has no original.
	ErrNoRetry = errors.New("the batch has not been stored before")
	// ErrOutOfRange refuses a read before a partition's start or after its end.
	ErrOutOfRange = errors.New("offset out of range")
)

// AnyLeaderEpoch is what a client sends if it does not want its leader epoch checked.
const AnyLeaderEpoch = -1

// An Append is one batch on its way into a partition.
type Append struct {
	Partition format.Partition
	// Batch has been validated. The lane borrows it until it calls Waiter.
	Batch batch.Batch
	// Digest is the [batch.Batch.Digest].
	Digest uint32
	// Sender is set for a batch without idempotence. A transactional one has only its Connected, and one that [BeginsOwnEpoch] only its Connection.
	Sender Sender
	// Refusals are those of its connection, if it has no idempotence and wants an ack. They stay at that connection's node.
	Refusals *Refusals
	// Follows says that an earlier batch of its connection and partition was unanswered when its node sent this one to the owner.
	Follows bool
	// TransactionalID is set if the batch is transactional. RaisesEpochs says that each of its transactions has an epoch of its own (KIP-890).
	TransactionalID string
	RaisesEpochs    bool
	// OnlyFirst says that a transactional batch may have overtaken an earlier one of its transaction, inside its client. It is taken only if there is none.
	OnlyFirst bool
	// OnlyRetry says that the topic's settings forbid the batch, of which only the header is here. Earlier ones may have let it in.
	OnlyRetry bool
	// Repeated says that this connection was refused the batch with ErrMidstream or ErrOvertaking, and has sent no earlier
	// one since. Clients retry from their oldest unanswered batch, so this is it. Insisted says that this has gone on for a while.
	Repeated, Insisted bool
	// RetriesLate says that the client may retry a batch after any number of later ones, as Java does by design, and librdkafka if a thread stalls.
	// It never gives a sequence to two batches either, so one whose original has been deleted may well be a retry. From any other it is not.
	RetriesLate bool
	// NoNewStart has the batch looked for just as far, since its client never begins again within an epoch. It changes no refusal, and is not for a transaction.
	NoNewStart bool
	// Lingers says that a refusal would reorder it or make it late, so a node that is leaving takes it to its owner for a while longer.
	Lingers bool
	// AwaitedOwner is nil unless a refusal would send its client nowhere better. Its node sets it if the batch has to wait for a lane
	// with no owner, and then holds it for longer. A request's batches share one.
	AwaitedOwner *atomic.Bool
	// NewConnection says that a door's client has had no ack on its connection, so a refusal would keep it at this node. A node with no way
	// to the owner holds such a batch all the same, and sets Unreached. The connection may be reset once that hold is over.
	NewConnection, Unreached bool
	// Forwarded says that another node has sent the batch, to the owner in LeaderEpoch. In a later one it is
	// refused: that node has stopped waiting for it, and may have had later batches stored since.
	Forwarded   bool
	LeaderEpoch int32
	// ClockMillis is the owner's Unix time as it takes the batch. It is set only if that has LogAppendTime.
	ClockMillis int64
	Waiter      Waiter

	recalled *producers.Recall // the last that it waited for
	cameAt   time.Duration     // on the owner's clock
	inquired bool              // it has waited for its transaction's shard, and may open a part

	// The outcome, set before Waiter is called.
	Offset int64 // of the batch's first event
	Start  int64 // of the partition
	// AppendTime is what a batch with LogAppendTime was given. It is 0 for a retry, whose original has it.
	AppendTime int64
	Err        error
	// InDoubt goes with an error, and says that the batch may be stored all the same, now or later. A client that
	// is not told so may give its sequence to another batch.
	InDoubt bool
}

// Renew undoes all that a lane has done to the append, which can then be given to another.
func (a *Append) Renew() {
	a.ClockMillis, a.recalled, a.cameAt, a.inquired = 0, nil, 0, false
	a.Offset, a.Start, a.AppendTime, a.Err, a.InDoubt = 0, 0, 0, nil, false
}

// outcome is an answer to the append, which takes no memory of its own.
func (a *Append) outcome(err error) chain.Outcome {
	return chain.Outcome{Waiter: (*waitingAppend)(a), Err: err}
}

// doubtful is an outcome for a batch that is, or may be, on its way into the log.
func (a *Append) doubtful(err error) chain.Outcome {
	a.InDoubt = true
	return a.outcome(err)
}

type waitingAppend Append

func (a *waitingAppend) Answer(err error) {
	a.Err, a.InDoubt = err, a.InDoubt && err != nil
	a.Waiter.Done()
}

// A Waiter is told once that something has its outcome. It is called with no lock held,
// possibly before the call that registered it returns, and must not block.
type Waiter interface{ Done() }

// A Read asks for one partition's committed batches, from the one that holds Offset.
type Read struct {
	Partition   format.Partition
	LeaderEpoch int32
	Offset      int64
	MaxBytes    int
	// Consumer is the same in all the reads that come over one connection.
	Consumer uint64
	// Waited is how long ago its reader asked.
	Waited time.Duration
	// MaxAge, unless it is zero or Never, is how recently the log must have been current for its events to be served.
	MaxAge time.Duration
	// Committed is the isolation level read_committed: the batches stop at [Read.Stable], and come with their Aborts.
	Committed bool

	// Batches is appended to, so that its array can be used again. Each element is one or
	// more whole batches as clients get them, in shared memory that never changes.
	Batches [][]byte
	Bytes   int
	// Start and End are the partition's first offset and the one after its last.
	Start, End int64
	// Unstable is how many offsets there are from the first of an open transaction up to End.
	Unstable int64
	Aborts   []format.Abort
	// Loading says that the data at Offset is on its way from the store.
	Loading bool
	// Undecided is for a read that is Loading with an End of -1. Its replica is sound, and only the owner's undecided puts may have more.
	Undecided bool
	// ByOwner says that the outcome is that of the lane's owner, so that no other lane's replica can change it.
	ByOwner bool
	Err     error
	// Sent is as in [archive.Read].
	Sent func()

	// root is set by [Log.Read] if the data at Offset is only in a pack.
	root *format.Root
	// parts are of the same moment as that root, if the read is Committed and there have been aborts.
	parts *format.Parts
}

// Reset forgets the outcome, but for batches that have been appended.
func (r *Read) Reset() {
	r.Bytes, r.Unstable, r.Aborts, r.Loading, r.Undecided, r.Err, r.root, r.parts = 0, 0, nil, false, false, nil, nil, nil
	r.ByOwner = false
}

// Withhold takes back the outcome, batches and all, and leaves an error or none.
func (r *Read) Withhold(err error) {
	r.Reset()
	clear(r.Batches)
	r.Batches, r.Err = r.Batches[:0], err
}

// HasMaxAge reports whether a log can be too old for the read.
func (r *Read) HasMaxAge() bool { return r.MaxAge != 0 && r.MaxAge != Never }

// SetRange tells the read of its partition's offsets.
func (r *Read) SetRange(p *format.PartitionState) {
	r.Start, r.End, r.Unstable = p.Start, p.End, p.End-p.Stable()
}

// Stable is the partition's last stable offset.
func (r *Read) Stable() int64 { return r.End - r.Unstable }

// Limit is the offset before which its reader may see events.
func (r *Read) Limit() int64 {
	if r.Committed {
		return r.Stable()
	}
	return r.End
}

// Packs is the root that a cold read has been left to.
func (r *Read) Packs() *format.Root { return r.root }

// Cold reports whether r has been left to packs.
func (r *Read) Cold() bool { return r.root != nil }

// A Deletion gives up a partition's events before an offset.
type Deletion struct {
	Partition format.Partition
	Before    int64 // or AllEvents

	Start int64 // of the partition, afterwards
	Err   error
}

// AllEvents stands for a partition's end.
const AllEvents = -1

// Within is the offset before which events are to go, in a partition with this end.
func (d *Deletion) Within(end int64) (before int64, err error) {
	switch {
	case d.Before == AllEvents:
		return end, nil
	case d.Before < 0 || d.Before > end:
		return d.Before, ErrOutOfRange
	}
	return d.Before, nil
}

// A Question is something to find out about a partition's offsets.
type Question uint8

const (
	Earliest   Question = iota // the first offset
	Latest                     // the offset after the last
	AtTime                     // the first event whose timestamp is at least Lookup.Argument
	NewestTime                 // the first event with the greatest timestamp
	EndOfEpoch                 // where the leader epoch in Lookup.Argument ended
	Size                       // how many bytes of batches are kept, in Lookup.Bytes
	Readable                   // the least offset from which a fetch is in range, which may be before the first
)

// A Lookup is a Question and its answer, which is never older than the Lookup.
type Lookup struct {
	Partition   format.Partition
	LeaderEpoch int32
	Question    Question
	Argument    int64
	// Committed is the isolation level read_committed, for which the log ends at its last stable offset.
	Committed bool

	Offset    int64 // -1 if there is no such event
	Timestamp int64 // -1 unless the question was about time
	Epoch     int32 // the leader epoch at Offset; for EndOfEpoch, the one that ended
	Bytes     int64
	Err       error
}
