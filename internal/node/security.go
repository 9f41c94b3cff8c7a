package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"driftlog/internal/auth"
	"driftlog/internal/format"
)

// Security is a node's flags for TLS and authentication. The zero value has neither.
type Security struct {
	TLS auth.CertificateFiles
	// HTTPTLS serves HTTP with the same certificates.
	HTTPTLS    bool
	Mechanisms []string
	SuperUsers []string
}

func (s Security) authenticates() bool { return len(s.Mechanisms) > 0 || s.TLS.ClientCA != "" }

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

// maxConnections is 0 for no limit of ours. A TLS connection has a goroutine and buffers, even while idle.
func (c Config) maxConnections() int {
	const tlsConnectionBytes, heapPercent = 20 << 10, 20
	if c.Security.TLS.Cert == "" {
		return 0
	}
	return int(c.HeapBytes() * heapPercent / 100 / tlsConnectionBytes)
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
		n.guard = auth.NewGuard(auth.Config{
			Mechanisms: s.Mechanisms, SuperUsers: s.SuperUsers,
			Policy: func() *auth.Policy { return n.catalog.Snapshot().Policy() },
			Secret: func() []byte { return n.secret[:] },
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
	l.kafka = tls.NewListener(l.kafka, certificates.ServerConfig(len(s.Mechanisms) == 0))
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

// ChangePolicy implements [auth.Keeper]. It returns once the lanes' owners enforce the change.
func (n *Node) ChangePolicy(ctx context.Context, plan func(*auth.Policy) format.AccessChange) error {
	err := n.catalog.ChangePolicy(ctx, plan)
	if err == nil {
		n.awaitPlacement(ctx)
	}
	return err
}
