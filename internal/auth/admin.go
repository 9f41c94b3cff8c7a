package auth

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

// These bound what every node keeps in memory.
const maxCredentials, maxACLs = 200_000, 200_000

// A Keeper holds the policy.
type Keeper interface {
	// ChangePolicy commits what plan makes of the newest policy, and calls it again if it loses a
	// race. If the context ends first, plan may still be called and the change still be made.
	ChangePolicy(ctx context.Context, plan func(*Policy) format.AccessChange) error
}

// A Refusal is an error that knows its code in Kafka's protocol.
type Refusal struct {
	Code   *kerr.Error
	Reason string
}

func (r Refusal) Error() string { return r.Reason }

// outcome takes any other error to mean that the store did not answer.
func outcome(err error) (code int16, message *string) {
	if err == nil {
		return 0, nil
	}
	if refusal, ok := errors.AsType[Refusal](err); ok {
		return refusal.Code.Code, &refusal.Reason
	}
	if errors.Is(err, format.ErrTooLarge) {
		return kerr.PolicyViolation.Code, new(err.Error() + ": make it in several requests")
	}
	if errors.Is(err, format.ErrNotRaised) {
		return kerr.PolicyViolation.Code, new(err.Error())
	}
	if errors.Is(err, ErrTooOpen) {
		return errDenied.Code.Code, new(err.Error())
	}
	return kerr.RequestTimedOut.Code, new(err.Error())
}

var errDenied = Refusal{kerr.ClusterAuthorizationFailed, "no ACL allows this on the cluster"}

// Administer answers one of Kafka's requests about users, ACLs or quotas, for someone who holds the bucket.
func Administer(ctx context.Context, keeper Keeper, req kmsg.Request) kmsg.Response {
	return Unrestricted.Administer(ctx, keeper, Alter, req)
}

// Administer answers such a request if the client may do op to the cluster. That is asked again of each
// policy that the change is planned on, so nothing is committed by a right that has been taken away, even in the same slot.
func (s *Session) Administer(ctx context.Context, keeper Keeper, op Operation, req kmsg.Request) kmsg.Response {
	if !s.Authorize(op, Cluster) {
		return Refuse(req, errDenied)
	}
	var last atomic.Value
	err := keeper.ChangePolicy(ctx, func(p *Policy) format.AccessChange {
		if !s.allowedBy(p, op, Cluster) {
			last.Store(Refuse(req, errDenied))
			return format.AccessChange{}
		}
		d := draft{policy: p}
		last.Store(d.answer(req))
		return d.change
	})
	if err != nil {
		return Refuse(req, err)
	}
	return last.Load().(kmsg.Response)
}

// Refuse answers every part of such a request with one error.
func Refuse(req kmsg.Request, err error) kmsg.Response {
	d := draft{policy: EmptyPolicy, refusal: err}
	return d.answer(req)
}

// A draft is the change that one request makes to one policy.
type draft struct {
	policy  *Policy
	refusal error
	change  format.AccessChange
}

func (d *draft) answer(req kmsg.Request) kmsg.Response {
	switch req := req.(type) {
	case *kmsg.CreateACLsRequest:
		return d.createACLs(req)
	case *kmsg.DescribeACLsRequest:
		return d.describeACLs(req)
	case *kmsg.DeleteACLsRequest:
		return d.deleteACLs(req)
	case *kmsg.AlterUserSCRAMCredentialsRequest:
		return d.alterUsers(req)
	case *kmsg.DescribeUserSCRAMCredentialsRequest:
		return d.describeUsers(req)
	case *kmsg.AlterClientQuotasRequest:
		return d.alterQuotas(req)
	case *kmsg.DescribeClientQuotasRequest:
		return d.describeQuotas(req)
	}
	panic(fmt.Sprintf("auth: %T is not about users, ACLs or quotas", req))
}
