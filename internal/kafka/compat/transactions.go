package compat

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
)

// codeAskForEpoch is how librdkafka is told that its abort is done. It asks for its next epoch, and then reports success.
// In the same epoch it could not go on: an abort frees the sequences of batches that may be stored, and skips those of requests that it has not sent.
// A node sees neither, so this is for every abort. It only ever replaces a success, so nothing rests on the client's asking.
var codeAskForEpoch = kerr.UnknownProducerID.Code

// AbortedCode is the code of a successful EndTxn that aborts a transaction, and does not raise the epoch.
func (c *Conn) AbortedCode() int16 {
	if c.Gets(EpochAfterAbort) {
		return codeAskForEpoch
	}
	return 0
}

// HidesLosses is true of a client whose commit goes ahead once a batch has expired.
func (c *Conn) HidesLosses() bool { return c.Gets(WholeTopics) }

// RenewalCode refuses a TxnOffsetCommit whose connection may be one that the client has left. It is 0 if that connection has to be closed,
// as it does unless the client is known to close one on which it has given a request up. Only a handler that runs in order may call it.
func (r Request) RenewalCode() int16 {
	switch {
	case r.NeedsItsConnection():
		return CodeRepeatOffsets
	case r.Gets(OffsetsInPlace):
		return kerr.NotCoordinator.Code
	}
	return 0
}

// NeedsItsConnection is for EndTxn and TxnOffsetCommit, neither of which KafkaJS repeats if its connection closes. Only a handler that runs in order may call it.
func (r Request) NeedsItsConnection() bool { return r.Version == 1 && !r.origin.traits.Named }

// SentOnce reports whether the client never repeats this EndTxn. Some releases of Sarama look like KafkaJS, and do repeat it.
// So this takes the name too, which is KafkaJS's default.
func (r Request) SentOnce() bool {
	return r.NeedsItsConnection() && strings.Contains(strings.ToLower(r.ClientID), "kafkajs")
}

// CodeRepeatOffsets is the only code at which KafkaJS repeats a TxnOffsetCommit. It looks for a coordinator's
// codes under other names than it gives them. Every other client retries this one too.
var CodeRepeatOffsets = kerr.UnknownTopicOrPartition.Code

// OffsetsCode is for the answer to a TxnOffsetCommit. KafkaJS may as well stay where it is, since any node serves any group.
func OffsetsCode(code int16, isKafkaJS bool) int16 {
	if isKafkaJS && (code == kerr.NotCoordinator.Code || code == kerr.CoordinatorNotAvailable.Code || code == kerr.CoordinatorLoadInProgress.Code) {
		return CodeRepeatOffsets
	}
	return code
}

// KeepsRefusedOffsets reports whether a refusal of TxnOffsetCommit would make the client abort, and send those offsets again with its next transaction.
// It forgets each that has no error, in the answer's order, and stops at the first that has one.
func (c *Conn) KeepsRefusedOffsets(code int16) bool {
	switch kerr.TypedErrorForCode(code) {
	case kerr.IllegalGeneration, kerr.UnknownMemberID, kerr.FencedInstanceID, kerr.GroupAuthorizationFailed:
		return c.Gets(RefusalLast)
	}
	return false
}

// MaySkipAbort is for AddOffsetsToTxn and TxnOffsetCommit. aiokafka forgets what its transaction has added once it is denied a group,
// and so aborts without an EndTxn. Its next commit would take those events in.
func (r Request) MaySkipAbort() bool { return r.Version == 0 && r.unnamed.Load() }

// ResetsByItself is true of a consumer that gives its commit up if that is before the earliest offset, though it has missed only markers.
func (c *Conn) ResetsByItself() bool { return c.Gets(StartBeforeMarkers) }

// MayHaveOwnEpochs is false for a franz-go whose version of ApiVersions shows that it is capped below KIP-890.
func (r Request) MayHaveOwnEpochs(greetingVersion int16) bool {
	const versionOfKafka4 = 4
	return greetingVersion >= versionOfKafka4 || !r.Gets(NoFeatureIfCapped)
}
