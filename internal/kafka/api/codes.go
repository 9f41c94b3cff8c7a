package api

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// CodeRetry answers for a partition after any fault. It is the one code on which every client
// refreshes its metadata and tries again with the same sequence, epoch and position.
var CodeRetry = kerr.NotLeaderForPartition.Code

// CodeInDoubt takes its place for a batch that may be stored all the same. Clients retry it too, if need be at the
// same node, which then passes the batch on or sends them elsewhere.
var CodeInDoubt = kerr.RequestTimedOut.Code

// codeUnsupported refuses what Driftlog does not have. An ACL failure is never given instead.
var codeUnsupported = kerr.UnsupportedVersion.Code

type errorCode struct {
	err  error
	code *kerr.Error
}

// partitionCodes leaves to CodeRetry all that a fault can cause in an append: a lost lane, a
// batch that overtakes another, a store that is slow or failing.
var partitionCodes = []errorCode{
	{lane.ErrNewLeaderEpoch, kerr.UnknownLeaderEpoch},
	{lane.ErrOutOfRange, kerr.OffsetOutOfRange},
	{lane.ErrOutOfOrder, kerr.OutOfOrderSequenceNumber},
	{lane.ErrDuplicate, kerr.RequestTimedOut}, // clients would take DUPLICATE_SEQUENCE_NUMBER for success
	{lane.ErrTooLate, kerr.InvalidRecord},
	{lane.ErrOldProducerEpoch, kerr.InvalidProducerEpoch},

	{batch.ErrCorrupt, kerr.CorruptMessage},
	{batch.ErrInvalid, kerr.InvalidRecord},
	{batch.ErrTimestamp, kerr.InvalidTimestamp},
	{batch.ErrOldFormat, kerr.UnsupportedForMessageFormat},
	{batch.ErrTooLarge, kerr.MessageTooLarge},
	{batch.ErrInflatesTooFar, kerr.MessageTooLarge},
	{format.ErrTooLarge, kerr.MessageTooLarge},
}

var adminCodes = []errorCode{
	{catalog.ErrTopicExists, kerr.TopicAlreadyExists},
	{catalog.ErrUnknownTopic, kerr.UnknownTopicOrPartition},
	{catalog.ErrBadName, kerr.InvalidTopicException},
	{catalog.ErrBadPartitions, kerr.InvalidPartitions},
	{catalog.ErrBadSetting, kerr.InvalidConfig},
	{catalog.ErrFull, kerr.PolicyViolation},
	{format.ErrTooLarge, kerr.PolicyViolation},
	{format.ErrNotRaised, kerr.InvalidConfig},
}

func codeIn(codes []errorCode, err error, otherwise int16) int16 {
	if err == nil {
		return 0
	}
	for _, known := range codes {
		if errors.Is(err, known.err) {
			return known.code.Code
		}
	}
	if refused, ok := errors.AsType[Refusal](err); ok {
		return refused.Code
	}
	return otherwise
}

// PartitionCode is for the outcome of an append, a read or a lookup.
func PartitionCode(err error) int16 { return codeIn(partitionCodes, err, CodeRetry) }

// maxMessageBytes keeps a message that quotes a client within every version's limit.
const maxMessageBytes = 1024

func messageOf(err error) string {
	if err == nil {
		return ""
	}
	message := err.Error()
	return message[:min(len(message), maxMessageBytes)]
}

// adminOutcome is the code and the message for the outcome of a change to the catalog.
func adminOutcome(err error) (int16, *string) {
	if err == nil {
		return 0, nil
	}
	return codeIn(adminCodes, err, kerr.RequestTimedOut.Code), new(messageOf(err))
}

// A Refusal is an error that arises in the protocol itself, and so knows its code.
type Refusal struct {
	Code    int16
	Message string
}

// Refuse returns an error that a client gets with this code.
func Refuse(code int16, message string) Refusal { return Refusal{code, message} }

func (r Refusal) Error() string { return r.Message }

// topicError turns what a topicFinder says into an error for adminOutcome.
func topicError(code int16) error {
	switch code {
	case CodeRetry:
		return ErrStoreSilent
	case codeTopicDenied:
		return errTopicDenied
	}
	return Refuse(code, catalog.ErrUnknownTopic.Error())
}

var ErrStoreSilent = errors.New("the store did not answer in time")
