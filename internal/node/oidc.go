package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/auth"
	"driftlog/internal/oidc"
)

// followProvider returns nil unless the node takes tokens. It does not wait for the provider, whose outage must not keep a node from its lanes.
func (n *Node) followProvider(ctx context.Context) (_ *oidc.Verifier, err error) {
	s, trust := n.config.Security, new(tls.Config)
	if !s.offered().Tokens {
		return nil, nil
	}
	if err := s.OIDC.Check(); err != nil {
		return nil, err
	}
	if s.OIDCCA != "" {
		if trust.RootCAs, err = auth.LoadCAs(s.OIDCCA); err != nil {
			return nil, fmt.Errorf("--oidc-ca: %w", err)
		}
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: n.machine.Dial, TLSClientConfig: trust, DisableKeepAlives: true}
	tokens := oidc.New(s.OIDC, transport, n.logger)
	go tokens.Run(ctx)
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_oidc_keys_age_seconds", Help: "Since the OIDC provider's keys were last read, or else since the node started.",
	}, func() float64 { return min(time.Since(tokens.ReadAt()), n.now()).Seconds() })
	return tokens, nil
}
