package compat

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// CodeRetry answers for a partition after any fault. It is the one code on which every client
// refreshes its metadata and tries again with the same sequence, epoch and position.
var CodeRetry = kerr.NotLeaderForPartition.Code

// CodeInDoubt takes its place for a batch that may be stored all the same. Clients retry it too, if need be at the
// same node, which then passes the batch on or sends them elsewhere.
var CodeInDoubt = kerr.RequestTimedOut.Code

// ErrStoreSilent is for any request that the store has kept waiting for too long.
var ErrStoreSilent = errors.New("the store did not answer in time")

// A Refusal is an error that arises in the protocol itself, and so knows its code.
type Refusal struct {
	Code    int16
	Message string
}

// Refuse returns an error that a client gets with this code.
func Refuse(code int16, message string) Refusal { return Refusal{code, message} }

func (r Refusal) Error() string { return r.Message }

// An ErrorCode is Kafka's code for one of Driftlog's errors.
type ErrorCode struct {
	Err  error
	Code *kerr.Error
}

// partitionCodes leaves to CodeRetry all that a fault can cause in an append: a lost lane, a
// batch that overtakes another, a store that is slow or failing.
var partitionCodes = []ErrorCode{
	{lane.ErrNewLeaderEpoch, kerr.UnknownLeaderEpoch},
	{lane.ErrOutOfRange, kerr.OffsetOutOfRange},
	{lane.ErrOutOfOrder, kerr.OutOfOrderSequenceNumber},
	{lane.ErrDuplicate, kerr.RequestTimedOut}, // clients would take DUPLICATE_SEQUENCE_NUMBER for success
	{lane.ErrResent, kerr.UnknownServerError}, // the one final error that does not say "not stored"
	{lane.ErrTooLate, kerr.InvalidRecord},
	{lane.ErrOldProducerEpoch, kerr.InvalidProducerEpoch},
	{lane.ErrNotAdded, kerr.InvalidTxnState},
	{lane.ErrPlainInPart, kerr.InvalidTxnState},

	{batch.ErrCorrupt, kerr.CorruptMessage},
	{batch.ErrInvalid, kerr.InvalidRecord},
	{batch.ErrTimestamp, kerr.InvalidTimestamp},
	{batch.ErrOldFormat, kerr.UnsupportedForMessageFormat},
	{batch.ErrTooLarge, kerr.MessageTooLarge},
	{batch.ErrInflatesTooFar, kerr.MessageTooLarge},
	{format.ErrTooLarge, kerr.MessageTooLarge},
}

// CodeIn is the code that a table or a [Refusal] gives an error.
func CodeIn(codes []ErrorCode, err error, otherwise int16) int16 {
	if err == nil {
		return 0
	}
	for _, known := range codes {
		if errors.Is(err, known.Err) {
			return known.Code.Code
		}
	}
	if refused, ok := errors.AsType[Refusal](err); ok {
		return refused.Code
	}
	return otherwise
}

// PartitionCode is for the outcome of an append, a read or a lookup.
func PartitionCode(err error) int16 { return CodeIn(partitionCodes, err, CodeRetry) }

// GroupCode is for the outcome of a request to the coordinator. Any other fault, such as a
// store that does not answer, makes the client find the coordinator again and retry.
func GroupCode(err error) int16 {
	if err == nil {
		return 0
	}
	if known, ok := errors.AsType[*kerr.Error](err); ok {
		return known.Code
	}
	return kerr.CoordinatorNotAvailable.Code
}
