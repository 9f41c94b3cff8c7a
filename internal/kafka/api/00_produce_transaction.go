package api

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

var (
	errHalfTransactional = compat.Refuse(kerr.InvalidRecord.Code, "a batch must be transactional if its request has a transactional id, and only then")
	errLongID            = compat.Refuse(kerr.InvalidRecord.Code, fmt.Sprintf("a transactional id may have %d bytes", part.MaxIDBytes))
	errUnackedPart       = compat.Refuse(kerr.InvalidRequiredAcks.Code, "a transaction needs acks")
	errPartDenied        = compat.Refuse(kerr.TransactionalIDAuthorizationFailed.Code, "no ACL allows writing with this transactional id")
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

func (p *produce) joinTransaction(a *lane.Append) {
	a.TransactionalID, a.RaisesEpochs = p.transactionalID, p.call.version >= wire.ProduceRaisesEpochsVersion
	if a.Sender.Connected = p.conn.transactingSince; p.client.ClosesAfterAbort() {
		p.conn.server.transactors.join(p.conn, a.Batch.ProducerID())
	}
}
