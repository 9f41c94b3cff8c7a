package api

import (
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

var (
	errHalfTransactional = Refuse(kerr.InvalidRecord.Code, "a batch must be transactional if its request has a transactional id, and only then")
	errLongID            = Refuse(kerr.InvalidRecord.Code, fmt.Sprintf("a transactional id may have %d bytes", part.MaxIDBytes))
	errUnackedPart       = Refuse(kerr.InvalidRequiredAcks.Code, "a transaction needs acks")
	errPartDenied        = Refuse(kerr.TransactionalIDAuthorizationFailed.Code, "no ACL allows writing with this transactional id")
)

// forbidden is why none of a transactional request's batches may be stored, if none may.
func (p *produce) forbidden() error {
	switch id := p.transactionalID; {
	case id == "":
	case len(id) > part.MaxIDBytes:
		return errLongID
	case !p.call.caller().Allows(auth.Write, auth.TransactionalID(id)):
		return errPartDenied
	case p.Acks == 0:
		return errUnackedPart
	}
	return nil
}

// abortable is for a batch that its producer's epoch can never have. It makes the client abort, and begin the next epoch.
//
// A client that aborts may give the sequence of a batch that was stored after all to its next transaction, and franz-go would take
// OUT_OF_ORDER_SEQUENCE_NUMBER for fatal. Java takes UNKNOWN_PRODUCER_ID for a log that has been cut, and sends the batch again until it times out.
// It gets what Kafka says after a timeout, and of a sequence. Kafka Streams recovers from those two, and shuts down at INVALID_TXN_STATE.
func (c *conn) abortable(a *lane.Append) error {
	switch {
	case !c.gets(compat.LateRetries):
		return Refuse(kerr.UnknownProducerID.Code, a.Err.Error())
	case errors.Is(a.Err, lane.ErrPartClosed):
		return Refuse(kerr.InvalidProducerEpoch.Code, a.Err.Error())
	}
	return a.Err
}
