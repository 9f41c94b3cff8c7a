package auth

import (
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/format"
)

// ErrTooOpen is why a node may not serve a cluster: it would let in clients that the cluster does not.
var ErrTooOpen = errors.New("this node's flags are weaker than the cluster's security")

// Security is what the cluster asks of every node. The caller must not change it.
func (p *Policy) Security() format.Security { return p.security }

// Admits checks what a node's flags offer. A node may be stricter than the cluster, and its own
// list of super users counts for nothing.
func (p *Policy) Admits(node format.Security) error {
	var lack string
	switch cluster := p.security; {
	case !cluster.Authenticates():
		return nil
	case !node.Authenticates():
		lack = "the cluster requires authentication, so pass --sasl or --tls-client-ca as on its other nodes"
	case cluster.TLS && !node.TLS:
		lack = "the cluster requires TLS, so pass --tls-cert and --tls-key"
	case node.Passwords && !cluster.Passwords:
		lack = "the cluster takes no passwords, so leave out --sasl"
	case node.Tokens && !cluster.Tokens:
		lack = "the cluster takes no tokens, so leave oauthbearer out of --sasl"
	case node.Certificates && !cluster.Certificates:
		lack = "the cluster takes no client certificates, so leave out --tls-client-ca"
	default:
		return nil
	}
	return fmt.Errorf(`%w: %s, or see "driftlog security --help"`, ErrTooOpen, lack)
}

// SecuredBy is the change that a node makes before it serves: the first that authenticates sets the cluster's security.
// A cluster that has been secured before keeps its way of matching subjects.
func (p *Policy) SecuredBy(node format.Security) format.AccessChange {
	if p.security.Authenticates() || !node.Authenticates() {
		return format.AccessChange{}
	}
	node.ExactSubjects = p.security.ExactSubjects || node.ExactSubjects && !p.recordsSecurity()
	return format.AccessChange{Security: &node}
}

// Principals puts names in the form and order in which super users are kept.
func Principals(names []string) (principals []string) {
	for _, name := range names {
		principals = append(principals, Principal(name))
	}
	slices.Sort(principals)
	return slices.Compact(principals)
}

func (p *Policy) recordsSecurity() bool {
	return p.security.Authenticates() || len(p.security.SuperUsers) > 0
}

func (p *Policy) superUsers(unrecorded []string) []string {
	if p.recordsSecurity() {
		return p.security.SuperUsers
	}
	return unrecorded
}

// Users are those who have a password, in order.
func (p *Policy) Users() (users []string) {
	p.credentials.Scan(func(c format.Credential) bool {
		users = append(users, c.User)
		return true
	})
	return slices.Compact(users)
}

// ACLs is how many there are.
func (p *Policy) ACLs() int { return p.acls.Len() }
