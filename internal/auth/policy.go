// Package auth says who a client is and what it may do, by Kafka's rules.
//
// A [Policy] is the users, the ACLs, the quotas and what the cluster asks of its nodes: a pure fold over records
// in the catalog. A [Guard] turns a password, a token or a certificate into a [Session], whose answers always
// follow the newest policy that its node has. What no ACL allows is denied. No error from this
// package quotes what a client sent to log in, or shows whether a user exists.
package auth

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidwall/btree"

	"driftlog/internal/format"
	"driftlog/internal/quota"
)

// A Policy never changes. Its trees share nodes with those of the policy before it, so that
// a change costs the same however many users there are.
type Policy struct {
	credentials *btree.BTreeG[format.Credential]
	acls        *btree.BTreeG[format.ACL]
	security    format.Security
	quotas      *quota.Table
	bytes       int
	// These are worked out when they are first needed, which most policies never see.
	deniedSets func() map[string][]string
	shapes     func() []shape
}

// EmptyPolicy has no users and allows nothing.
var EmptyPolicy = withDerived(&Policy{
	credentials: btree.NewBTreeG(func(a, b format.Credential) bool {
		return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Mechanism, b.Mechanism)) < 0
	}),
	acls: btree.NewBTreeG(func(a, b format.ACL) bool {
		return cmp.Or(cmp.Compare(a.Principal, b.Principal), cmp.Compare(a.Resource, b.Resource),
			cmp.Compare(a.Pattern, b.Pattern), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Host, b.Host),
			cmp.Compare(a.Operation, b.Operation), cmp.Compare(a.Permission, b.Permission)) < 0
	}),
})

func withDerived(p *Policy) *Policy {
	p.deniedSets, p.shapes = sync.OnceValue(p.findDeniedSets), sync.OnceValue(p.findShapes)
	return p
}

// With returns the policy after a change. It refuses one that [Administer] would not have made.
func (p *Policy) With(change format.AccessChange) (*Policy, error) {
	quotas, err := p.quotas.With(change.Quotas)
	if err != nil {
		return nil, err
	}
	next := withDerived(&Policy{credentials: p.credentials.Copy(), acls: p.acls.Copy(), security: p.security, quotas: quotas, bytes: p.bytes})
	if change.Security != nil {
		next.security = *change.Security
	}
	for _, credential := range change.Forgotten {
		next.bytes -= credentialBytes(next.credentials.Delete(credential))
	}
	for _, credential := range change.Stored {
		if err := checkCredential(credential); err != nil {
			return nil, err
		}
		next.bytes += credentialBytes(credential, true) - credentialBytes(next.credentials.Set(credential))
	}
	for _, acl := range change.Revoked {
		next.bytes -= aclBytes(next.acls.Delete(acl))
	}
	for _, acl := range change.Granted {
		if err := checkACL(acl); err != nil {
			return nil, err
		}
		next.bytes += aclBytes(acl, true) - aclBytes(next.acls.Set(acl))
	}
	return next, nil
}

// Bytes is about the memory that the policy takes.
func (p *Policy) Bytes() int { return p.bytes + p.quotas.Bytes() }

func credentialBytes(c format.Credential, exists bool) int {
	if !exists {
		return 0
	}
	return int(unsafe.Sizeof(c)) + len(c.User) + len(c.Salt) + len(c.StoredKey) + len(c.ServerKey)
}

func aclBytes(acl format.ACL, exists bool) int {
	if !exists {
		return 0
	}
	return int(unsafe.Sizeof(acl)) + len(acl.Principal) + len(acl.Host) + len(acl.Name)
}

// AsChange is the change that makes the policy from [EmptyPolicy].
func (p *Policy) AsChange() format.AccessChange {
	change := format.AccessChange{Stored: p.credentials.Items(), Granted: p.acls.Items(), Quotas: slices.SortedFunc(p.quotas.Each, quota.Compare)}
	if p.recordsSecurity() {
		change.Security = &p.security
	}
	return change
}

func (p *Policy) credential(user string, mechanism int8) (format.Credential, bool) {
	return p.credentials.Get(format.Credential{User: user, Mechanism: mechanism})
}

func (p *Policy) credentialsOf(user string) (found []format.Credential) {
	for _, mechanism := range []int8{SHA256, SHA512} {
		if credential, ok := p.credential(user, mechanism); ok {
			found = append(found, credential)
		}
	}
	return found
}

// aclsOf yields those that bear on a client and a type of resource, and looks at no other principal's.
func (p *Policy) aclsOf(who identity, resource ResourceType) iter.Seq[format.ACL] {
	return p.bearingOn(who, func(principal string, visit func(format.ACL)) {
		p.acls.Ascend(format.ACL{Principal: principal, Resource: resource}, func(acl format.ACL) (more bool) {
			if more = acl.Principal == principal && acl.Resource == resource; more {
				visit(acl)
			}
			return more
		})
	})
}

// aclsOn yields those that bear on a client and one resource, and looks at none for other names.
func (p *Policy) aclsOn(who identity, r Resource) iter.Seq[format.ACL] {
	return p.bearingOn(who, func(principal string, visit func(format.ACL)) {
		for _, name := range []string{r.Name, Wildcard} {
			p.visitNamed(format.ACL{Principal: principal, Resource: r.Type, Pattern: literal, Name: name}, visit)
		}
		// Any shorter prefix that has ACLs sorts no later than the name before this one, and so begins that too.
		for prefix := r.Name; prefix != ""; {
			before, shared := p.visitNamed(format.ACL{Principal: principal, Resource: r.Type, Pattern: prefixed, Name: prefix}, visit), 0
			for shared < len(before) && before[shared] == prefix[shared] {
				shared++
			}
			prefix = prefix[:shared]
		}
	})
}

// visitNamed visits the ACLs with one's principal, type, pattern and name. It returns the name before that, if any has the other three.
func (p *Policy) visitNamed(like format.ACL, visit func(format.ACL)) (before string) {
	past := like
	past.Name += "\x00"
	p.acls.Descend(past, func(acl format.ACL) bool {
		switch {
		case acl.Principal != like.Principal || acl.Resource != like.Resource || acl.Pattern != like.Pattern:
			return false
		case acl.Name != like.Name:
			before = acl.Name
			return false
		}
		visit(acl)
		return true
	})
	return before
}

// bearingOn yields what a search finds for each of a client's principals, if it holds for that client.
func (p *Policy) bearingOn(who identity, search func(principal string, visit func(format.ACL))) iter.Seq[format.ACL] {
	return func(yield func(format.ACL) bool) {
		wanted, onlyDenials := true, false
		visit := func(acl format.ACL) {
			if wanted && who.isAt(acl) && (acl.Permission == deny || !onlyDenials) {
				wanted = yield(acl)
			}
		}
		for _, principal := range who.grantees(p) {
			search(principal, visit)
		}
		search(everyUser, visit)
		onlyDenials = true
		for _, principal := range who.alsoDeniedAs(p) {
			search(principal, visit)
		}
	}
}
