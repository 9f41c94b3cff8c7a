package auth

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestAPasswordThatIsChangedForOneMechanismOpensNothingElse(t *testing.T) {
	replace := func(mechanism int8) kmsg.Request {
		req, _ := SetPassword("ann", "new")
		req.Upsertions = req.Upsertions[mechanism-1:][:1]
		return req
	}
	remove := func(mechanism int8) kmsg.Request {
		return &kmsg.AlterUserSCRAMCredentialsRequest{Deletions: []kmsg.AlterUserSCRAMCredentialsRequestDeletion{{Name: "ann", Mechanism: mechanism}}}
	}
	for name, c := range map[string]struct {
		offered  []string
		change   kmsg.Request
		old, new bool
	}{
		"replaced":                  {[]string{ScramSHA512, Plain}, replace(SHA512), false, true},
		"the weaker is on offer":    {[]string{ScramSHA256}, replace(SHA256), false, true},
		"deleted":                   {[]string{ScramSHA512}, remove(SHA512), false, false},
		"one of two on offer":       {[]string{ScramSHA256, ScramSHA512}, replace(SHA512), false, false},
		"only PLAIN is on offer":    {[]string{Plain}, replace(SHA256), false, false},
		"an unused one is replaced": {[]string{ScramSHA512}, replace(SHA256), true, false},
		"an unused one is deleted":  {[]string{ScramSHA512}, remove(SHA256), true, false},
	} {
		r := newRig(t)
		r.config.Mechanisms = c.offered
		session := r.ann()
		r.ask(c.change)
		_, oldErr := r.ByPassword(t.Context(), "ann", password, host)
		_, newErr := r.ByPassword(t.Context(), "ann", "new", host)
		if ended := session.Ended(time.Now()); (oldErr == nil) != c.old || (newErr == nil) != c.new || ended == c.old {
			t.Errorf("%s: the old password gets %v, and the new one %v; the session has ended: %t", name, oldErr, newErr, ended)
		}
	}
}

func TestOnlyWhatTakesARightAwayCountsAsALoss(t *testing.T) {
	read := format.ACL{Principal: "User:ann", Host: "*", Resource: kmsg.ACLResourceTypeTopic, Pattern: literal, Name: "a", Operation: Read, Permission: allow}
	for name, c := range map[string]struct {
		change func(*rig)
		lost   bool
	}{
		"another's password": {func(r *rig) { r.setPassword("bob", "new") }, false},
		"another's denial":   {func(r *rig) { r.grant("deny User:bob * read literal a") }, false},
		"a grant":            {func(r *rig) { r.grant("allow User:ann * read literal b") }, false},
		"the password":       {func(r *rig) { r.setPassword("ann", "new") }, true},
		"a denial for all":   {func(r *rig) { r.grant("deny User:* * read literal a") }, true},
		"a revocation":       {func(r *rig) { r.apply(format.AccessChange{Revoked: []format.ACL{read}}) }, true},
	} {
		r := newRig(t)
		r.apply(format.AccessChange{Granted: []format.ACL{read}})
		session, earlier := r.ann(), r.policy.Load()
		if c.change(r); session.HasLostRights(earlier) != c.lost {
			t.Errorf("%s: want %t", name, c.lost)
		}
	}
}

func (r *rig) apply(change format.AccessChange) {
	r.ChangePolicy(context.Background(), func(*Policy) format.AccessChange { return change })
}

// An aheadKeeper plans on a policy with the earlier changes of the same slot, which the node does not have yet.
type aheadKeeper struct {
	policy  *Policy
	planned format.AccessChange
}

func (k *aheadKeeper) ChangePolicy(_ context.Context, plan func(*Policy) format.AccessChange) error {
	k.planned = plan(k.policy)
	return nil
}

func TestAnAdministratorCannotUndoItsDeletionInTheSameSlot(t *testing.T) {
	r := newRig(t)
	r.apply(format.AccessChange{Security: &format.Security{Passwords: true, SuperUsers: []string{"User:ann"}}})
	deleted, _ := r.policy.Load().With(format.AccessChange{Forgotten: r.policy.Load().credentialsOf("ann")})
	keeper := &aheadKeeper{policy: deleted}
	req, _ := SetPassword("ann", password)
	if r.ann().Administer(t.Context(), keeper, Alter, req); !keeper.planned.Empty() {
		t.Error("the user is back")
	}
}
