package api

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// codeUnsupported refuses what Driftlog does not have. An ACL failure is never given instead.
var codeUnsupported = kerr.UnsupportedVersion.Code

var adminCodes = []compat.ErrorCode{
	{Err: catalog.ErrTopicExists, Code: kerr.TopicAlreadyExists},
	{Err: catalog.ErrUnknownTopic, Code: kerr.UnknownTopicOrPartition},
	{Err: catalog.ErrBadName, Code: kerr.InvalidTopicException},
	{Err: catalog.ErrBadPartitions, Code: kerr.InvalidPartitions},
	{Err: catalog.ErrBadSetting, Code: kerr.InvalidConfig},
	{Err: catalog.ErrNotInTrash, Code: kerr.UnknownTopicID},
	{Err: catalog.ErrProtected, Code: kerr.PolicyViolation},
	{Err: catalog.ErrFull, Code: kerr.PolicyViolation},
	{Err: catalog.ErrOverQuota, Code: kerr.PolicyViolation},
	{Err: format.ErrTooLarge, Code: kerr.PolicyViolation},
	{Err: format.ErrNotRaised, Code: kerr.InvalidConfig},
}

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
	return compat.CodeIn(adminCodes, err, kerr.RequestTimedOut.Code), new(messageOf(err))
}

// topicError turns what a topicFinder says into an error for adminOutcome.
func topicError(code int16) error {
	switch code {
	case compat.CodeRetry:
		return compat.ErrStoreSilent
	case codeTopicDenied:
		return errTopicDenied
	}
	return compat.Refuse(code, catalog.ErrUnknownTopic.Error())
}
