package format

import (
	"math"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// An AccessChange is one change to the users, the ACLs and the quotas, which takes effect in the order of its fields.
type AccessChange struct {
	// Forgotten uses only User and Mechanism.
	Forgotten, Stored []Credential
	Revoked, Granted  []ACL
	// Security replaces the cluster's, unless it is nil. It is stored as a tagged field.
	Security *Security
	// Quotas are a tagged field too.
	Quotas []Quota
}

// Security is what a cluster asks of its nodes, or what one node's flags offer. The zero value asks nothing.
type Security struct {
	// These are the ways in which clients may log in. Tokens is a tagged field.
	Passwords, Certificates, Tokens bool
	// TLS is for Kafka's protocol.
	TLS bool
	// SuperUsers are the principals whom no ACL limits.
	SuperUsers []string
	// ExactSubjects says that no grant or super user names a certificate with its subject's parts in another order.
	// Only the catalog has it, as a tagged field.
	ExactSubjects bool
}

// Authenticates reports whether clients must log in.
func (s Security) Authenticates() bool { return s.Passwords || s.Certificates || s.Tokens }

// Fits returns an ErrNotRaised unless the write version has a place for all of it.
func (s Security) Fits(v Version) error {
	if err := v.Served(); err != nil || !s.Tokens {
		return err
	}
	return v.Allows(TokenLogins)
}

// A Credential is what SCRAM (RFC 5802) has a server keep of a password. It is not enough to
// log in with, but guesses at the password can be checked against it.
type Credential struct {
	User                       string
	Mechanism                  int8 // Kafka's number
	Iterations                 int32
	Salt, StoredKey, ServerKey []byte
}

// An ACL is Kafka's, and is stored with Kafka's numbers.
type ACL struct {
	Principal, Host string
	Resource        kmsg.ACLResourceType
	Pattern         kmsg.ACLResourcePatternType
	Name            string
	Operation       kmsg.ACLOperation
	Permission      kmsg.ACLPermissionType
}

// Empty reports whether the change changes nothing.
func (c AccessChange) Empty() bool {
	return c.Security == nil && len(c.Forgotten)+len(c.Stored)+len(c.Revoked)+len(c.Granted)+len(c.Quotas) == 0
}

func (e *Encoder) accessChange(c AccessChange) {
	EncodeList(e, c.Forgotten, (*Encoder).credential)
	EncodeList(e, c.Stored, (*Encoder).credential)
	EncodeList(e, c.Revoked, (*Encoder).acl)
	EncodeList(e, c.Granted, (*Encoder).acl)
}

func (d *Decoder) accessChange() AccessChange {
	return AccessChange{
		Forgotten: DecodeList(d, (*Decoder).credential), Stored: DecodeList(d, (*Decoder).credential),
		Revoked: DecodeList(d, (*Decoder).acl), Granted: DecodeList(d, (*Decoder).acl),
	}
}

func (e *Encoder) security(s *Security) {
	e.Bool(s.Passwords)
	e.Bool(s.Certificates)
	e.Bool(s.TLS)
	EncodeList(e, s.SuperUsers, (*Encoder).Text)
}

func (d *Decoder) security() *Security {
	return &Security{Passwords: d.Bool(), Certificates: d.Bool(), TLS: d.Bool(), SuperUsers: DecodeList(d, (*Decoder).Text)}
}

// taggedExactSubjects has a value for each change that sets the security, and comes after the field that does so.
// It is a hint: a build that skips it knows only the other way to match.
func taggedExactSubjects(changes func() []AccessChange) tagged {
	return taggedSecurityFlag(exactSubjectsTag, SecurityRecord, changes, func(s *Security) *bool { return &s.ExactSubjects })
}

// tokensTag is even: a build that skipped it could take the cluster for an open one.
const tokensTag = 24

func taggedTokens(changes func() []AccessChange) tagged {
	return taggedSecurityFlag(tokensTag, TokenLogins, changes, func(s *Security) *bool { return &s.Tokens })
}

func taggedSecurityFlag(tag uint64, feature Feature, changes func() []AccessChange, flag func(*Security) *bool) tagged {
	each := func(do func(*Security)) {
		for _, c := range changes() {
			if c.Security != nil {
				do(c.Security)
			}
		}
	}
	field := tagged{
		tag: tag, feature: feature,
		encode: func(e *Encoder) { each(func(s *Security) { e.Bool(*flag(s)) }) },
		decode: func(d *Decoder) { each(func(s *Security) { *flag(s) = d.Bool() }) },
	}
	each(func(s *Security) { field.set = field.set || *flag(s) })
	return field
}

func (e *Encoder) credential(c Credential) {
	e.Text(c.User)
	e.Uint(uint64(c.Mechanism))
	e.Uint(uint64(c.Iterations))
	e.Bytes(c.Salt)
	e.Bytes(c.StoredKey)
	e.Bytes(c.ServerKey)
}

func (d *Decoder) credential() Credential {
	return Credential{d.Text(), d.kafkaNumber(), d.Uint31(), d.Bytes(), d.Bytes(), d.Bytes()}
}

func (e *Encoder) acl(a ACL) {
	e.Text(a.Principal)
	e.Text(a.Host)
	e.Uint(uint64(a.Resource))
	e.Uint(uint64(a.Pattern))
	e.Text(a.Name)
	e.Uint(uint64(a.Operation))
	e.Uint(uint64(a.Permission))
}

func (d *Decoder) acl() ACL {
	return ACL{
		d.Text(), d.Text(), kmsg.ACLResourceType(d.kafkaNumber()), kmsg.ACLResourcePatternType(d.kafkaNumber()),
		d.Text(), kmsg.ACLOperation(d.kafkaNumber()), kmsg.ACLPermissionType(d.kafkaNumber()),
	}
}

func (d *Decoder) kafkaNumber() int8 { return int8(d.UintUpTo(math.MaxInt8)) }
