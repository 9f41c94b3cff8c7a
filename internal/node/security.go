package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
)

// Security is a node's flags for TLS and authentication. The zero value has neither.
type Security struct {
	TLS auth.CertificateFiles
	// HTTPTLS serves HTTP with the same certificates.
	HTTPTLS    bool
	Mechanisms []string
	SuperUsers []string
}

func (s Security) offered() format.Security {
	return format.Security{
		Passwords: len(s.Mechanisms) > 0, Certificates: s.TLS.ClientCA != "", TLS: s.TLS.Cert != "",
		SuperUsers: auth.Principals(s.SuperUsers),
	}
}

// ForCluster checks the flags, and returns what a cluster would record of them.
func (s Security) ForCluster() (format.Security, error) { return s.offered(), s.validate() }

func (s Security) authenticates() bool { return s.offered().Authenticates() }

func (s Security) validate() error {
	switch {
	case (s.TLS.Cert == "") != (s.TLS.Key == ""):
		return errors.New("--tls-cert and --tls-key go together")
	case s.TLS.Cert == "" && (s.TLS.ClientCA != "" || s.HTTPTLS):
		return errors.New("--tls-client-ca and --http-tls need --tls-cert and --tls-key")
	case len(s.SuperUsers) > 0 && !s.authenticates():
		return errors.New("--super-users needs --sasl or --tls-client-ca; without them anyone may do anything")
	}
	return nil
}

// secure puts TLS on the listeners and makes the guard, as far as the flags ask for them.
func (n *Node) secure(ctx context.Context) error {
	s, l := n.config.Security, &n.listeners
	if err := s.validate(); err != nil {
		return err
	}
	n.warnIfExposed("--listen", l.kafka, s.TLS.Cert != "", slices.Contains(s.Mechanisms, auth.Plain))
	n.warnIfExposed("--http", l.http, s.HTTPTLS, len(s.Mechanisms) > 0)
	if s.authenticates() {
		warnings := &rate.Sometimes{First: 10, Interval: time.Second}
		n.guard = auth.NewGuard(auth.Config{
			Mechanisms: s.Mechanisms,
			SuperUsers: s.offered().SuperUsers,
			Policy:     func() *auth.Policy { return n.catalog.Snapshot().Policy() },
			Secret:     func() []byte { return n.secret[:] },
			FailedOverHTTP: func(host string) {
				warnings.Do(func() { n.logger.Warn("a client failed to authenticate over HTTP", "client", host) })
			},
		})
	}
	if s.TLS.Cert == "" {
		return nil
	}
	certificates, err := auth.LoadCertificates(s.TLS)
	if err != nil {
		return fmt.Errorf("TLS: %w", err)
	}
	go certificates.Follow(ctx, n.logger)
	l.kafka = transport.WithTLS(l.bareKafka, certificates.ServerConfig(len(s.Mechanisms) == 0))
	if s.HTTPTLS && l.http != nil {
		l.http = tls.NewListener(l.http, certificates.ServerConfig(false)) // probes have no certificate
	}
	return nil
}

func (n *Node) warnIfExposed(flag string, listener net.Listener, encrypted, takesPasswords bool) {
	switch {
	case listener == nil || listener.Addr().(*net.TCPAddr).IP.IsLoopback():
	case !n.config.Security.authenticates():
		n.logger.Warn("NO AUTHENTICATION: ANYONE WHO CAN REACH THIS ADDRESS HAS FULL ACCESS; pass --sasl or --tls-client-ca",
			"flag", flag, "address", listener.Addr().String())
	case !encrypted:
		n.logger.Warn("NO ENCRYPTION: this address can be overheard; see --tls-cert and --http-tls",
			"flag", flag, "address", listener.Addr().String(), "passwords_in_clear", takesPasswords)
	}
}

// admit secures the cluster if this is its first node to authenticate, and refuses to go on if the
// node is too open for it. Nothing has been served so far, and the node has not joined.
func (n *Node) admit(ctx context.Context) error {
	if err := n.recordSecurity(ctx); err != nil {
		return err
	}
	offered, policy := n.config.Security.offered(), n.catalog.Snapshot().Policy()
	if err := n.catalog.Snapshot().Admits(offered); err != nil {
		return err
	}
	cluster := policy.Security()
	if len(offered.SuperUsers) > 0 && cluster.Authenticates() && !slices.Equal(offered.SuperUsers, cluster.SuperUsers) {
		n.logger.Warn(`--super-users is ignored, since the cluster has its own; change those with "driftlog security set"`, "super_users", cluster.SuperUsers)
	}
	if offered.TLS && cluster.Authenticates() && !cluster.TLS {
		n.logger.Warn(`nodes without TLS may still serve this cluster; once all have it, run "driftlog security set --require-tls"`)
	}
	if offered.Certificates && !cluster.ExactSubjects {
		n.logger.Warn(`a certificate also has the rights of a subject with the same parts in another order; see "driftlog security set --help"`)
	}
	n.admitted.Store(true)
	n.checkAdmission() // the catalog may have grown just now
	return nil
}

// recordSecurity makes the node's flags the cluster's, if that has none.
func (n *Node) recordSecurity(ctx context.Context) error {
	offered := n.config.Security.offered()
	offered.ExactSubjects = true
	for offered.Authenticates() && !n.catalog.Snapshot().Policy().Security().Authenticates() {
		err := n.catalog.ChangePolicy(ctx, func(p *auth.Policy) format.AccessChange { return p.SecuredBy(offered) })
		if ctx.Err() != nil || err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return cmp.Or(err, ctx.Err())
		}
		if err == nil {
			n.warnOfEarlierUsers()
		}
	}
	return nil
}

func (n *Node) warnOfEarlierUsers() {
	const maxNamed = 20
	policy := n.catalog.Snapshot().Policy()
	n.logger.Info("the cluster now requires authentication", "super_users", policy.Security().SuperUsers)
	if users := policy.Users(); len(users) > 0 || policy.ACLs() > 0 {
		n.logger.Warn("these users and ACLs are from before the cluster required authentication; if a node ever ran without it, "+
			`anyone could have set the passwords: set them again with "driftlog user set --store", and read "driftlog acl list"`,
			"users", len(users), "first_users", users[:min(len(users), maxNamed)], "acls", policy.ACLs())
	}
}

// checkAdmission shuts a running node out, for good, once the catalog no longer admits it.
func (n *Node) checkAdmission() {
	if err := n.catalog.Snapshot().Admits(n.config.Security.offered()); err != nil && n.admitted.Swap(false) {
		n.shutOut <- err
	}
}

// ChangePolicy implements [auth.Keeper]. It returns once the nodes enforce the change.
func (n *Node) ChangePolicy(ctx context.Context, plan func(*auth.Policy) format.AccessChange) error {
	err := n.catalog.ChangePolicy(ctx, plan)
	if err == nil {
		n.awaitPlacement(ctx)
	}
	return err
}
