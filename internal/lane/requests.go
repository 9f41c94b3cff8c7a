package lane

import (
	"errors"

	"driftlog/internal/batch"
	"driftlog/internal/chain"
	"driftlog/internal/format"
	"driftlog/internal/producers"
	"driftlog/internal/store"
)

// Errors that a client may retry.
var (
	// ErrNotOwner means that this node does not own the lane, or has just lost it. An append
	// that gets it may still have been stored; an idempotent retry finds out.
	ErrNotOwner = chain.ErrNotOwner
	// ErrOvertaking refuses a batch whose predecessor has not been accepted yet.
	ErrOvertaking = errors.New("an earlier batch of this producer is missing")
	// ErrMidstream refuses the first batch that a partition has of a producer, if its sequence is not 0.
	// It is accepted once it is [Append.Repeated].
	ErrMidstream = errors.New("the producer is new to this partition: send its oldest unanswered batch again")
	// ErrUnrecalled refuses a batch that may be a retry, because the store did not say whether it is.
	ErrUnrecalled = errors.New("the producer's earlier batches could not be read from the store")
	// ErrNoMoreOffsets refuses every batch once a partition has had 2⁶² events. One may be a retry,
	// so it must not say that nothing was stored.
	ErrNoMoreOffsets = errors.New("the partition has used all its offsets")
	// ErrNotServed means that the store keeps failing the request for what was to be read.
	ErrNotServed = store.ErrGivenUp
	// ErrOldLeaderEpoch and ErrNewLeaderEpoch say that the client's leader epoch is not ours.
	ErrOldLeaderEpoch = errors.New("the client's leader epoch is out of date")
	ErrNewLeaderEpoch = errors.New("the client's leader epoch is ahead of this node's")
)

// Errors that no fault can cause.
var (
	// ErrOutOfOrder refuses a batch whose sequence can never be accepted.
	ErrOutOfOrder = errors.New("sequence out of order")
	// ErrDuplicate says that a batch was committed, and has no offset because it has been deleted since.
	ErrDuplicate = errors.New("batch was stored, and has been deleted since")
	// ErrTooLate refuses a batch from before the one that a partition accepted as its producer's first.
	ErrTooLate = errors.New("later batches of this producer were stored first")
	// ErrOldProducerEpoch refuses a batch from an epoch that its producer has left.
	ErrOldProducerEpoch = errors.New("producer epoch is out of date")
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
	// Reconnected says that the batch before this one may have gone another way, and be about to come again: this
	// connection has had no ack for the partition yet, or the client can have sent that batch through another node.
	Reconnected bool
	// Repeated says that this connection was refused the batch with ErrMidstream, and has sent no earlier
	// one since. Clients retry from their oldest unanswered batch, so this is it.
	Repeated bool
	// RetriesLate says that the client may retry a batch after any number of later ones, as only Java does.
	// From any other, an old sequence 0 that is not in the log is a new start, such as franz-go makes after a purge.
	RetriesLate bool
	// Forwarded says that another node has sent the batch, to the owner in LeaderEpoch. In a later one it is
	// refused: that node has stopped waiting for it, and may have had later batches stored since.
	Forwarded   bool
	LeaderEpoch int32
	// ClockMillis is the owner's Unix time as it takes the batch. It is set only if that has LogAppendTime.
	ClockMillis int64
	Waiter      Waiter

	recalled *producers.Recall // the last that it waited for

	// The outcome, set before Waiter is called.
	Offset int64 // of the batch's first event
	Start  int64 // of the partition
	// AppendTime is what a batch with LogAppendTime was given. It is 0 for a retry, whose original has it.
	AppendTime int64
	Err        error
}

// outcome is an answer to the append, which takes no memory of its own.
func (a *Append) outcome(err error) chain.Outcome {
	return chain.Outcome{Waiter: (*waitingAppend)(a), Err: err}
}

type waitingAppend Append

func (a *waitingAppend) Answer(err error) {
	a.Err = err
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

	// Batches is appended to, so that its array can be used again. Each element is one or
	// more whole batches in shared memory that never changes.
	Batches [][]byte
	Bytes   int
	// Start and End are the partition's first offset and the one after its last.
	Start, End int64
	// Loading says that the data at Offset is on its way from the store.
	Loading bool
	Err     error

	// root is set by [Log.Read] if the data at Offset is only in a pack.
	root *format.Root
}

// Reset forgets the outcome, but for batches that have been appended.
func (r *Read) Reset() { r.Bytes, r.Loading, r.Err, r.root = 0, false, nil, nil }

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

// A Question is something to find out about a partition's offsets.
type Question uint8

const (
	Earliest   Question = iota // the first offset
	Latest                     // the offset after the last
	AtTime                     // the first event whose timestamp is at least Lookup.Argument
	NewestTime                 // the first event with the greatest timestamp
	EndOfEpoch                 // where the leader epoch in Lookup.Argument ended
	Size                       // how many bytes of batches are kept, in Lookup.Bytes
)

// A Lookup is a Question and its answer, which is never older than the Lookup.
type Lookup struct {
	Partition   format.Partition
	LeaderEpoch int32
	Question    Question
	Argument    int64

	Offset    int64 // -1 if there is no such event
	Timestamp int64 // -1 unless the question was about time
	Epoch     int32 // the leader epoch at Offset; for EndOfEpoch, the one that ended
	Bytes     int64
	Err       error
}
