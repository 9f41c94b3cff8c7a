package remote

import (
	"context"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/store"
)

// A Token is an OAuth access token.
type Token struct {
	Text string
	// Expires is by this machine's clock, and zero if it never does.
	Expires time.Time
}

// A Chain looks for a cloud's credentials in the usual places, and gets a new token with them.
// Unless it is told that it may, it leaves out the machine's metadata service.
type Chain func(ctx context.Context, mayAskMachine bool) (Token, error)

// Options say how to reach a store that takes tokens. Each may be left out.
type Options struct {
	// Endpoint replaces the cloud's own.
	Endpoint string
	Chain    Chain
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Tokens gets a first token for an endpoint, and keeps it fresh. The advice says how to set credentials up.
func (o Options) Tokens(ctx context.Context, endpoint *url.URL, advice string) (*Renewer[Token], error) {
	local := IsLocal(endpoint)
	if o.Chain == nil {
		return nil, store.Misconfigured("no credentials: %s", advice)
	} else if err := KeepsSecret(endpoint, "a token"); err != nil {
		return nil, err
	}
	source := Source[Token]{
		Fetch: func(ctx context.Context) (Token, error) { return o.Chain(ctx, !local) },
		Describe: func(t Token) Grant {
			return Grant{Source: "the default chain", ID: t.Text, CanExpire: !t.Expires.IsZero(), Expires: t.Expires}
		},
		Now: time.Now,
	}
	ctx, cancel := context.WithTimeout(ctx, store.Patience)
	defer cancel()
	first, err := source.Fetch(ctx)
	if err != nil {
		return nil, store.Misconfigured("cannot get credentials (%.1500s): %s", strings.Join(strings.Fields(err.Error()), " "), advice)
	}
	return NewRenewer(first, source, o.Logger, o.Metrics), nil
}
