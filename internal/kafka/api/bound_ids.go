package api

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// Any reader of a topic sees its producers' ids, and a batch under one of those uses up that producer's next sequence.
// This file keeps other users from sending one, in a cluster that has [catalog.BindProducerIDs].

// BoundIDs are producer ids that have owners, as [catalog.ProducerIDs] describes. They are used only with that setting.
type BoundIDs interface {
	NewProducerIDFor(ctx context.Context, owner format.IDOwner) (int64, error)
	Owner(id int64) (_ format.IDOwner, known bool)
	LearnOwner(ctx context.Context, id int64)
}

var (
	// errForeignID has Kafka's code for a denied idempotent write. At any milder one, a client would go on with the same id.
	errForeignID    = compat.Refuse(kerr.ClusterAuthorizationFailed.Code, "the producer id was given to another user, and the cluster has "+catalog.BindProducerIDs+"=true: start the producer again")
	errOwnerUnknown = errors.New("the store does not say whose the producer id is")
)

// ownerOf does not tell transactional producers apart. The ACLs of their transactional ids do, and those let a producer change its user.
func ownerOf(caller *auth.Session, transactional bool) format.IDOwner {
	if transactional {
		return format.Transactors
	}
	return format.IDOwner(caller.Principal())
}

func (s *Server) bindsIDs() bool { return s.backend.Topics.ClusterSettings().BindsProducerIDs }

func (s *Server) newProducerID(ctx context.Context, owner format.IDOwner) (int64, error) {
	if s.bindsIDs() {
		return s.backend.BoundIDs.NewProducerIDFor(ctx, owner)
	}
	return s.backend.ProducerIDs.NewProducerID(ctx)
}

// unknownProducer is the first whose owner has to be read. Clients send one id in a request, so any others are left to its retry.
func (p *produce) unknownProducer(s *Server) (id int64, found bool) {
	if !s.bindsIDs() {
		return 0, false
	}
	for i := range p.partitions {
		if b := batch.First(p.partitions[i].Records); b != nil && b.Idempotent() {
			if _, known := s.backend.BoundIDs.Owner(b.ProducerID()); !known {
				return b.ProducerID(), true
			}
		}
	}
	return 0, false
}

func (p *produce) checkOwner(b batch.Batch) error {
	s := p.conn.server
	if !b.Idempotent() || !s.bindsIDs() {
		return nil
	}
	switch owner, known := s.backend.BoundIDs.Owner(b.ProducerID()); {
	case !known:
		return errOwnerUnknown
	case owner != format.Anybody && owner != ownerOf(p.call.caller(), b.Transactional()):
		return errForeignID
	}
	return nil
}
