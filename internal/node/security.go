package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/oidc"
)

// Security is a node's flags for TLS and authentication. The zero value has neither.
type Security struct {
	TLS auth.CertificateFiles
	// HTTPTLS serves HTTP with the same certificates.
	HTTPTLS    bool
	Mechanisms []string
	SuperUsers []string
	// AllowOpen lets a node that authenticates nobody listen beyond loopback.
	AllowOpen bool
	// OIDC is for the mechanism OAUTHBEARER. OIDCCA is a file, and takes the place of the system's CAs for the provider.
	OIDC   oidc.Settings
	OIDCCA string
}

func (s Security) offered() format.Security {
	return format.Security{
		Passwords: auth.TakesPasswords(s.Mechanisms), Tokens: slices.Contains(s.Mechanisms, auth.OAuthBearer),
		Certificates: s.TLS.ClientCA != "", TLS: s.TLS.Cert != "", SuperUsers: auth.Principals(s.SuperUsers),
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
	case !s.offered().Tokens && (s.OIDC.Issuer+s.OIDC.UserClaim+s.OIDC.KeysURL+s.OIDCCA != "" || len(s.OIDC.Audiences) > 0):
		return errors.New("the --oidc flags need --sasl oauthbearer")
	}
	return nil
}

// secure puts TLS on the listeners and makes the guard, as far as the flags ask for them.
func (n *Node) secure(ctx context.Context) error {
	s, l := n.config.Security, &n.listeners
	if err := s.validate(); err != nil {
		return err
	}
	sendsSecrets := s.offered().Tokens || slices.Contains(s.Mechanisms, auth.Plain)
	if err := cmp.Or(
		n.checkExposed("--listen", l.kafka, s.TLS.Cert != "", sendsSecrets),
		n.checkExposed("--door-listen", l.door, s.TLS.Cert != "", sendsSecrets),
		n.checkExposed("--http", l.http, s.HTTPTLS, len(s.Mechanisms) > 0),
	); err != nil {
		return err
	}
	var certificates *auth.Certificates
	if s.TLS.Cert != "" {
		var err error
		if certificates, err = auth.LoadCertificates(s.TLS); err != nil {
			return fmt.Errorf("TLS: %w", err)
		}
	}
	tokens, err := n.followProvider(ctx)
	if err != nil {
		return err
	}
	if s.authenticates() {
		warnings := &rate.Sometimes{First: 10, Interval: time.Second}
		n.guard = auth.NewGuard(auth.Config{
			Mechanisms: s.Mechanisms,
			Tokens:     tokens,
			Audit:      n.audit,
			SuperUsers: s.offered().SuperUsers,
			Policy:     func() *auth.Policy { return n.catalog.Snapshot().Policy() },
			Secret:     func() []byte { return n.secret.Load()[:] },
			Trusts:     certificates.Trusts,
			FailedOverHTTP: func(host string) {
				warnings.Do(func() { n.logger.Warn("a client failed to authenticate over HTTP", "client", host) })
			},
		})
	}
	if certificates == nil {
		return nil
	}
	go certificates.Follow(ctx, n.logger)
	l.kafka = transport.WithTLS(l.bareKafka, certificates.ServerConfig(len(s.Mechanisms) == 0))
	if l.door != nil {
		l.door = transport.WithSameTLS(l.door, l.kafka)
	}
	if s.HTTPTLS && l.http != nil {
		l.http = tls.NewListener(l.http, certificates.ServerConfig(false)) // probes have no certificate
	}
	return nil
}

// useSecret is for a cluster whose record has been replaced.
func (n *Node) useSecret(secret [32]byte) error {
	n.secret.Store(&secret)
	return n.cluster.Mesh.UseSecret(secret)
}

func (n *Node) checkExposed(flag string, listener net.Listener, encrypted, takesPasswords bool) error {
	switch {
	case listener == nil || listener.Addr().(*net.TCPAddr).IP.IsLoopback():
	case !n.config.Security.authenticates() && !n.config.Security.AllowOpen:
		return fmt.Errorf("%s %s is beyond loopback, and nobody would have to log in: pass --sasl or --tls-client-ca, or --allow-open if all who can reach it may have full access", flag, listener.Addr())
	case !n.config.Security.authenticates():
		n.logger.Warn("NO AUTHENTICATION: ANYONE WHO CAN REACH THIS ADDRESS HAS FULL ACCESS; pass --sasl or --tls-client-ca",
			"flag", flag, "address", listener.Addr().String())
	case !encrypted:
		n.logger.Warn("NO ENCRYPTION: this address can be overheard; see --tls-cert and --http-tls",
			"flag", flag, "address", listener.Addr().String(), "passwords_in_clear", takesPasswords)
	}
	return nil
}

// noteRefusedCertificate adds to an [http.Server.ConnState]. A handshake that has failed gives its error again.
func (n *Node) noteRefusedCertificate(next func(net.Conn, http.ConnState)) func(net.Conn, http.ConnState) {
	return func(conn net.Conn, state http.ConnState) {
		if secured, isTLS := conn.(*tls.Conn); isTLS && state == http.StateClosed && auth.RefusedCertificate(secured.Handshake()) {
			host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
			n.audit.Note(context.Background(), audit.FailedLogin(audit.Actor{Host: host, Via: audit.ViaHTTP}, auth.ReasonCertificate))
		}
		next(conn, state)
	}
}
